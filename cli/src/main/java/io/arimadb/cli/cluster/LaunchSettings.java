package io.arimadb.cli.cluster;

import io.arimadb.cli.server.Machine;
import java.util.List;

/** How the processes of a local cluster are launched. The defaults use the whole machine. */
public interface LaunchSettings {
    LaunchSettings DEFAULT = new LaunchSettings() {};

    /** Returns the memory that the processes share equally. */
    default long getMemoryBytes() {
        return Machine.getMemoryBytes();
    }

    /** Returns the number of cores that the workers share. A coordinator is busy at other times, and uses them all. */
    default int getCoreCount() {
        return Runtime.getRuntime().availableProcessors();
    }

    /**
     * Returns the port at which other nodes reach {@code node}'s RPC or Raft port, such as that of a proxy. It is called
     * at each launch of any node, and must return the same port every time.
     */
    default int getAdvertisedPort(NodeSpec node, int boundPort) {
        return boundPort;
    }

    /** Returns JVM options that override all others at the next launch of {@code node}. */
    default List<String> getJavaOptions(NodeSpec node) {
        return List.of();
    }

    /** Returns options of {@code node}'s command that override the launcher's, such as {@code --disk-budget=64M}. */
    default List<String> getCommandOptions(NodeSpec node) {
        return List.of();
    }
}
