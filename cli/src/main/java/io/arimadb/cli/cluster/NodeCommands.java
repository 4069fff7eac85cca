package io.arimadb.cli.cluster;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.arimadb.cli.Main;
import io.arimadb.cli.server.Machine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Builds the command lines of a local cluster's processes.
 *
 * @param temporary whether the processes exit when this process does
 */
record NodeCommands(
        ClusterSpec cluster, LaunchSettings settings, Path passwordFile, Path tlsDirectory, boolean temporary) {
    private static final long MIN_PROCESS_MEMORY_BYTES = 1L << 30;

    List<String> buildCommand(NodeSpec node) throws IOException {
        List<String> command = JavaCommand.create();
        if (node.role() == Role.WORKER) {
            command.addAll(JavaCommand.readOptions("worker.options"));
        }
        command.addAll(getJavaOptions(node));
        command.add(Main.class.getName());
        command.add(node.role().getName());
        command.add("--bind=" + LocalCluster.HOST);
        command.add("--rpc-port=" + node.rpcPort());
        command.add("--http-port=" + node.httpPort());
        command.add("--coordinators=" + getCoordinatorAddresses(node, NodeSpec::rpcPort));
        command.addAll(node.role() == Role.COORDINATOR ? getCoordinatorOptions(node) : getWorkerOptions(node));
        if (settings.authenticatesNodes()) {
            command.addAll(List.of("--tls-dir=" + tlsDirectory, "--plaintext-clients"));
        }
        if (temporary) {
            command.add("--parent-pid=" + ProcessHandle.current().pid());
        }
        command.addAll(settings.getCommandOptions(node));
        return command;
    }

    private List<String> getJavaOptions(NodeSpec node) {
        List<String> options = new ArrayList<>();
        int coreShareCount =
                node.role() == Role.WORKER ? cluster.getNodes(Role.WORKER).size() : 1;
        options.add("-XX:ActiveProcessorCount=" + Math.ceilDiv(settings.getCoreCount(), coreShareCount));
        options.add("-XX:MaxRAM=" + getProcessMemoryBytes());
        options.addAll(Splitter.on(' ')
                .omitEmptyStrings()
                .splitToList(System.getenv().getOrDefault("ARIMADB_JAVA_OPTIONS", "")));
        options.addAll(settings.getJavaOptions(node));
        return options;
    }

    private List<String> getCoordinatorOptions(NodeSpec node) {
        List<String> options = Lists.newArrayList(
                "--index=" + node.index(),
                "--port=" + node.sqlPort(),
                "--raft-port=" + node.raftPort(),
                "--raft-addresses=" + getCoordinatorAddresses(node, NodeSpec::raftPort),
                "--replication-factor=" + cluster.replicationFactor(),
                "--password-file=" + passwordFile);
        if (cluster.chunkRows() != null) {
            options.add("--chunk-rows=" + cluster.chunkRows());
        }
        return options;
    }

    private List<String> getWorkerOptions(NodeSpec node) {
        List<String> options = Lists.newArrayList(
                "--advertise=" + getAdvertisedAddress(null, node, node.rpcPort()),
                "--segments=" + cluster.segmentsPerWorker(),
                "--memory-budget=" + Machine.getChunkBudgetBytes(getProcessMemoryBytes()));
        cluster.findZone(node).ifPresent(zone -> options.add("--zone=" + zone));
        return options;
    }

    private long getProcessMemoryBytes() {
        return Math.max(
                MIN_PROCESS_MEMORY_BYTES,
                settings.getMemoryBytes() / cluster.nodes().size());
    }

    private String getCoordinatorAddresses(NodeSpec source, ToIntFunction<NodeSpec> port) {
        return cluster.listConfiguredCoordinators(source).stream()
                .map(node -> getAdvertisedAddress(source, node, port.applyAsInt(node)))
                .collect(joining(","));
    }

    private String getAdvertisedAddress(@Nullable NodeSpec source, NodeSpec node, int boundPort) {
        return LocalCluster.HOST + ":" + settings.getAdvertisedPort(source, node, boundPort);
    }
}
