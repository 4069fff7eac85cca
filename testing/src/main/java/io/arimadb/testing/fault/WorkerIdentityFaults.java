package io.arimadb.testing.fault;

import static io.arimadb.testing.fault.FaultTarget.REPLICATION_FACTOR;
import static io.arimadb.testing.fault.FaultTarget.killNodes;

import com.google.common.base.Verify;
import io.arimadb.cli.client.Client;
import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.LaunchSettings;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.cli.cluster.Role;
import io.arimadb.common.Blocking;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.TestLaunchSettings;
import io.arimadb.testing.history.ScriptedClient;
import io.arimadb.testing.history.WorkloadTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Faults in which a worker starts with a data directory that is not its own. */
record WorkerIdentityFaults(FaultTarget target, ScriptedClient client, RandomGenerator random) {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerIdentityFaults.class);
    /** Long enough for a worker to start and to be admitted, if it ever is. */
    private static final Duration REGISTRATION_DELAY = Duration.ofSeconds(10);

    private static final int FOREIGN_TABLE_COUNT = 30;

    /**
     * Gives two workers the disk of another cluster's worker, with an intact, corrupt or missing identity file.
     *
     * @param earlyTables written by this cluster's first transactions, whose numbers the other cluster uses too
     */
    void startForeignWorkers(List<WorkloadTable> earlyTables) throws IOException, SQLException {
        List<ProcessNode> workers = Choices.shuffleElements(random, target.getFirstReplicaGroup())
                .subList(0, FaultTarget.UNRELIABLE_WORKER_COUNT);
        try (ProcessCluster foreign = ProcessCluster.start(new ClusterOptions(0, 1, 1, 2, 1), target.plainSettings())) {
            writeForeignTables(foreign);
            killNodes(workers);
            foreign.getWorkers().getFirst().kill();
            for (ProcessNode worker : workers) {
                DiskFaults.copyDisk(foreign.getWorkers().getFirst(), worker);
                damageIdentityFile(worker);
            }
        }
        workers.forEach(ProcessNode::restart);
        Blocking.sleep(REGISTRATION_DELAY);
        earlyTables.forEach(client::scanAndSearch);
        FaultTarget.destroyNodes(workers);
    }

    /** Starts copies of a replica group's disks at other addresses, and restarts the coordinators while all of them run. */
    void startCopiedWorkers() throws IOException, SQLException {
        WorkloadTable table = client.createTable();
        List<ProcessNode> originals = target.getFirstReplicaGroup();
        ClusterOptions options =
                new ClusterOptions(0, target.cluster().getCoordinators().size(), REPLICATION_FACTOR, 2, null);
        try (ProcessCluster copies = ProcessCluster.configure(options, createCopySettings(), _ -> {})) {
            killNodes(originals);
            for (int index = 0; index < originals.size(); index++) {
                DiskFaults.copyDisk(originals.get(index), copies.getWorkers().get(index));
            }
            target.cluster().startStoppedNodes();
            client.commitChanges(table, 6);
            List<String> addresses = target.listWorkerColumn("address", String.class);
            LOG.info("START copies of {}", originals);
            copies.getWorkers().forEach(ProcessNode::restart);
            Blocking.sleep(REGISTRATION_DELAY);
            // The delay of the originals' messages lets the copies reach the restarted coordinators first.
            target.network().setFault(new NetworkFault(NetworkFault.NONE.blocked(), false, 1500, 0));
            killNodes(target.cluster().getCoordinators());
            target.cluster().getCoordinators().forEach(ProcessNode::restart);
            Blocking.sleep(REGISTRATION_DELAY);
            target.network().setFault(NetworkFault.NONE);
            client.commitChanges(table, 6);
            client.scanAndSearch(table);
            List<String> newAddresses = target.listWorkerColumn("address", String.class);
            Verify.verify(
                    newAddresses.equals(addresses),
                    "copies of running workers were admitted: the addresses %s became %s",
                    addresses,
                    newAddresses);
        }
        client.scanAndSearch(table);
    }

    private static void writeForeignTables(ProcessCluster foreign) throws SQLException {
        try (Client foreignClient = new Client(foreign.connect())) {
            for (int index = 0; index < FOREIGN_TABLE_COUNT; index++) {
                foreignClient.executeUpdate(
                        "CREATE TABLE foreign_%d AS SELECT i::bigint AS ts, sin(i) AS value FROM generate_series(-1, 1999) AS s(i)"
                                .formatted(index));
            }
        }
    }

    private void damageIdentityFile(ProcessNode worker) throws IOException {
        Path file = worker.getDataDirectory().resolve("identity");
        int choice = random.nextInt(4);
        LOG.info(
                "FOREIGN_DISK {}, with the identity file {}",
                worker,
                List.of("intact", "deleted", "corrupt", "corrupt").get(choice));
        if (choice == 1) {
            Files.delete(file);
        } else if (choice > 1) {
            DiskFaults.flipBit(file, (int) Files.size(file) / 2, random);
        }
    }

    /** The copies form a cluster whose coordinators never start, and whose workers use the target's instead. */
    private LaunchSettings createCopySettings() {
        return new TestLaunchSettings() {
            @Override
            public String getClassPath(NodeSpec node) {
                return target.plainSettings().getClassPath(node);
            }

            @Override
            public int getAdvertisedPort(@Nullable NodeSpec source, NodeSpec node, int boundPort) {
                return node.role() == Role.COORDINATOR
                        ? target.cluster()
                                .getCoordinators()
                                .get(node.index())
                                .getSpec()
                                .rpcPort()
                        : boundPort;
            }
        };
    }
}
