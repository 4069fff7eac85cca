package io.arimadb.cli.server;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The resources of this machine. */
public final class Machine {
    private Machine() {}

    /** Returns the physical memory, or the container's limit. */
    public static long getMemoryBytes() {
        return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
    }

    /** Returns the part of a worker's memory that holds off-heap chunks. The heap's part is set in jvm.options. */
    public static long getChunkBudgetBytes(long memoryBytes) {
        return memoryBytes / 100 * 40;
    }
}
