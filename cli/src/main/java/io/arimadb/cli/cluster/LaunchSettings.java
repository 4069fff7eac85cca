package io.arimadb.cli.cluster;

import io.arimadb.cli.server.Machine;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
     * Returns the port at which {@code source} reaches {@code node}'s RPC or Raft port, such as that of a proxy. It is
     * called at each launch, and must return the same port every time.
     *
     * @param source null if {@code node} is a worker, which advertises one address to all nodes
     */
    default int getAdvertisedPort(@Nullable NodeSpec source, NodeSpec node, int boundPort) {
        return boundPort;
    }

    /** Returns whether the processes use mutual TLS between them. A proxy that reads their calls needs plaintext. */
    default boolean authenticatesNodes() {
        return true;
    }

    /** Returns the class path of the next launch of {@code node}, which may be that of another installation. */
    default String getClassPath(NodeSpec node) {
        return System.getProperty("java.class.path");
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
