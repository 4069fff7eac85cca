package io.arimadb.testing.hook;

import java.io.File;
import java.io.IOException;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs inside a server's {@code java.base} module, before each write and each fsync of a file channel. It may therefore
 * use only that module, and must be the only class of its package.
 *
 * <p>The system property {@link #CONTROL_PROPERTY} is a path that ends with the node's name. A fault is active while the
 * file {@code PATH.FAULT} exists, and affects the files under a directory of that name.
 */
public final class FileChannelHook {
    public static final String CONTROL_PROPERTY = "arimadb.diskControlPath";
    public static final String FULL = "FULL";
    public static final String STALLED = "STALLED";
    /** A full disk that still accepts overwrites and the preallocated log. It refuses the temporary files that replace others. */
    public static final String NO_NEW_FILES = "NO_NEW_FILES";

    private static final long POLL_INTERVAL_NANOS = 20_000_000;

    private FileChannelHook() {}

    public static void interceptWrite(@Nullable String path) throws IOException {
        if (isActive(FULL, path) || (path != null && path.endsWith(".tmp") && isActive(NO_NEW_FILES, path))) {
            throw new IOException("No space left on device");
        }
    }

    /** Like a real fsync, this does not end when its thread is interrupted. */
    public static void interceptForce(@Nullable String path) {
        boolean wasInterrupted = false;
        while (isActive(STALLED, path)) {
            wasInterrupted |= Thread.interrupted();
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
        if (wasInterrupted) {
            Thread.currentThread().interrupt();
        }
    }

    private static boolean isActive(String fault, @Nullable String path) {
        String controlPath = System.getProperty(CONTROL_PROPERTY);
        return path != null
                && new File(controlPath + "." + fault).exists()
                && (path + "/").contains("/" + new File(controlPath).getName() + "/");
    }
}
