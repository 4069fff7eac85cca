package io.arimadb.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The physical memory of a process. */
public final class ResidentSize {
    private static final Pattern RESIDENT_KIB = Pattern.compile("VmRSS:\\s*(\\d+)");

    private ResidentSize() {}

    /** Returns nothing if the process has exited, and on other systems than Linux. */
    public static OptionalLong readMib(long pid) {
        try {
            Matcher matcher = RESIDENT_KIB.matcher(Files.readString(Path.of("/proc/" + pid + "/status")));
            return matcher.find() ? OptionalLong.of(Long.parseLong(matcher.group(1)) >> 10) : OptionalLong.empty();
        } catch (IOException _) {
            return OptionalLong.empty();
        }
    }
}
