package io.arimadb.testing.fault;

import com.google.common.base.Stopwatch;
import com.google.common.base.Verify;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.arimadb.cli.client.Client;
import io.arimadb.common.Blocking;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects faults in rounds. A round starts a process fault, a network fault or both, waits, and ends them. The next round
 * usually starts during the recovery. The seed determines the sequence of rounds, but not which coordinator leads.
 *
 * <p>Disk faults stay within P7. Only the same two workers ever have one, so each block keeps a replica whether or not
 * repair is running. A coordinator has one only while all others are admitted, and is admitted before the next round.
 */
final class FaultSchedule {
    private static final Logger LOG = LoggerFactory.getLogger(FaultSchedule.class);
    private static final int UNRELIABLE_WORKER_COUNT = 2;
    private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(4);

    private enum ProcessFault {
        NONE,
        KILL,
        TERMINATE,
        PAUSE,
        EMPTY_DISK,
        OLD_DISK,
        CORRUPT_DISK;

        boolean damagesDisk() {
            return compareTo(EMPTY_DISK) >= 0;
        }
    }

    private final ProcessCluster cluster;
    private final Network network;
    private final SplittableRandom seeds;
    private final List<ProcessNode> coordinators;
    private final List<ProcessNode> workers;
    private final List<ProcessNode> nodes;
    private RandomGenerator random;

    FaultSchedule(ProcessCluster cluster, Network network, long seed) {
        this.cluster = cluster;
        this.network = network;
        seeds = new SplittableRandom(~seed);
        random = seeds.split();
        coordinators = cluster.getCoordinators();
        workers = cluster.getWorkers();
        nodes = ImmutableList.copyOf(Iterables.concat(coordinators, workers));
    }

    /** Runs rounds for {@code duration}, and returns with no fault active. */
    void injectFaults(Duration duration) throws IOException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (stopwatch.elapsed().compareTo(duration) < 0) {
            random = seeds.split();
            Blocking.sleep(Duration.ofMillis(random.nextInt(500, 4000)));
            runRound();
        }
        network.setFault(NetworkFault.NONE);
        LOG.info("All faults have ended");
    }

    /**
     * Replaces the disks of the unreliable workers and waits for repair. Then kills all nodes at once, and restarts them
     * with two other disks empty, so that some blocks survive only as repaired replicas.
     */
    void replaceDisksAndRestart() throws IOException, SQLException {
        checkNodesAreRunning();
        List<ProcessNode> unreliableWorkers = workers.subList(0, UNRELIABLE_WORKER_COUNT);
        restartNodes(unreliableWorkers, unreliableWorkers);
        waitForRepair();
        restartNodes(nodes, workers.subList(UNRELIABLE_WORKER_COUNT, 2 * UNRELIABLE_WORKER_COUNT));
    }

    private void restartNodes(List<ProcessNode> targets, List<ProcessNode> erasedNodes) throws IOException {
        LOG.info("KILL {}, with EMPTY_DISK {}", targets, erasedNodes);
        targets.parallelStream().forEach(ProcessNode::kill);
        for (ProcessNode node : erasedNodes) {
            DiskFaults.eraseDisk(node);
        }
        cluster.startStoppedNodes();
    }

    private void waitForRepair() throws SQLException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        try (Client client = new Client(cluster.connect())) {
            while (!client.executeQuery("SELECT * FROM arimadb_replication WHERE under_replicated_block_count > 0")
                    .rows()
                    .isEmpty()) {
                Verify.verify(
                        stopwatch.elapsed().compareTo(REPAIR_TIMEOUT) < 0,
                        "blocks are still under-replicated after %s",
                        stopwatch);
                Blocking.sleep(Duration.ofMillis(200));
            }
        }
    }

    private void runRound() throws IOException {
        checkNodesAreRunning();
        ProcessFault fault = chooseElement(
                random.nextBoolean()
                        ? List.of(ProcessFault.NONE, ProcessFault.KILL, ProcessFault.PAUSE)
                        : List.of(ProcessFault.values()));
        boolean damagesCoordinator = fault.damagesDisk() && random.nextBoolean();
        if (damagesCoordinator || random.nextBoolean()) {
            cluster.startStoppedNodes();
            Blocking.sleep(Duration.ofMillis(random.nextInt(2000)));
        }
        List<ProcessNode> targets = damagesCoordinator
                ? List.of(random.nextBoolean() ? findLeader() : chooseElement(coordinators))
                : fault.damagesDisk() ? chooseSubset(workers.subList(0, UNRELIABLE_WORKER_COUNT)) : chooseNodes();
        network.setFault(
                createNetworkFault(fault == ProcessFault.NONE || (!damagesCoordinator && random.nextInt(4) == 0)));
        Blocking.sleep(Duration.ofMillis(random.nextInt(1500)));
        Duration faultDuration = Duration.ofMillis(random.nextInt(random.nextInt(8) == 0 ? 25_000 : 5000));
        if (fault != ProcessFault.NONE) {
            LOG.info("{} {} for {} ms", fault, targets, faultDuration.toMillis());
        }
        injectProcessFault(fault, targets, faultDuration);
        network.setFault(createNetworkFault(false));
        if (damagesCoordinator) {
            cluster.startStoppedNodes();
        }
    }

    private void injectProcessFault(ProcessFault fault, List<ProcessNode> targets, Duration duration)
            throws IOException {
        switch (fault) {
            case NONE -> Blocking.sleep(duration);
            case PAUSE -> {
                targets.forEach(ProcessNode::pause);
                Blocking.sleep(duration);
                targets.forEach(ProcessNode::resume);
            }
            default -> {
                if (fault == ProcessFault.OLD_DISK && !targets.stream().allMatch(DiskFaults::hasBackup)) {
                    injectProcessFault(ProcessFault.KILL, targets, Duration.ZERO);
                    network.setFault(createNetworkFault(false));
                    cluster.startStoppedNodes();
                    Blocking.sleep(Duration.ofSeconds(3));
                }
                targets.parallelStream()
                        .forEach(fault == ProcessFault.TERMINATE ? ProcessNode::stop : ProcessNode::kill);
                for (ProcessNode node : targets) {
                    changeDisk(fault, node);
                }
                Blocking.sleep(duration);
                targets.forEach(ProcessNode::restart);
            }
        }
    }

    private void changeDisk(ProcessFault fault, ProcessNode node) throws IOException {
        switch (fault) {
            case EMPTY_DISK -> DiskFaults.eraseDisk(node);
            case OLD_DISK -> DiskFaults.restoreBackup(node);
            case CORRUPT_DISK -> DiskFaults.corruptFiles(node, new SplittableRandom(random.nextLong()));
            default -> DiskFaults.saveBackup(node);
        }
    }

    private NetworkFault createNetworkFault(boolean partitioned) {
        boolean failsCalls = random.nextBoolean();
        return new NetworkFault(
                partitioned ? createPartition(failsCalls) : NetworkFault.NONE.blocked(),
                failsCalls,
                chooseElement(List.of(0, 0, 100, 1500)),
                chooseElement(List.of(0.02, 0.3)));
    }

    private BiPredicate<String, String> createPartition(boolean failsCalls) {
        List<ProcessNode> chosen = chooseNodes();
        Set<String> side = getNames(chosen.size() < nodes.size() ? chosen : List.of(findLeader()));
        // A partial partition leaves some nodes connected to both sides.
        List<ProcessNode> others =
                nodes.stream().filter(node -> !side.contains(node.toString())).toList();
        Set<String> otherSide = getNames(random.nextInt(3) == 0 ? chooseSubset(others) : others);
        int blockedConnectionPercent = chooseElement(List.of(30, 100));
        BiPredicate<String, String> outbound = (sender, receiver) -> side.contains(sender)
                && (otherSide.contains(receiver)
                        || (receiver.startsWith(NetworkFault.UNKNOWN_NODE)
                                && Math.floorMod(receiver.hashCode(), 100) < blockedConnectionPercent));
        BiPredicate<String, String> inbound = (first, second) -> outbound.test(second, first);
        int direction = random.nextInt(3);
        LOG.info(
                "{} messages {} {} {}",
                failsCalls ? "DROP" : "HOLD",
                side,
                List.of("->", "<-", "<->").get(direction),
                otherSide);
        return List.of(outbound, inbound, outbound.or(inbound)).get(direction);
    }

    private List<ProcessNode> chooseNodes() {
        return switch (random.nextInt(10)) {
            case 0, 1, 2 -> List.of(findLeader());
            case 3 -> List.of(findLeader(), chooseElement(workers));
            case 4 -> chooseSubset(coordinators);
            case 5 -> List.of(chooseElement(workers));
            case 6, 7 -> chooseSubset(workers);
            case 8 -> chooseSubset(nodes);
            default -> nodes;
        };
    }

    /** Returns the first coordinator if no leader is known. */
    private ProcessNode findLeader() {
        try (Client client = new Client(cluster.connect())) {
            client.connection().setNetworkTimeout(Runnable::run, 2000);
            List<Number> leaderIds = client.executeQuery(
                            "SELECT coordinator_id FROM arimadb_coordinators WHERE role = 'leader'")
                    .getColumn("coordinator_id", Number.class);
            return coordinators.get(
                    leaderIds.isEmpty() ? 0 : leaderIds.getFirst().intValue());
        } catch (SQLException e) {
            return coordinators.getFirst();
        }
    }

    private void checkNodesAreRunning() {
        for (ProcessNode node : nodes) {
            Verify.verify(node.isRunning(), "%s exited by itself; its log is %s", node, node.getLogFile());
        }
    }

    private <T> T chooseElement(List<T> candidates) {
        return candidates.get(random.nextInt(candidates.size()));
    }

    private List<ProcessNode> chooseSubset(List<ProcessNode> candidates) {
        List<ProcessNode> shuffled = new ArrayList<>(candidates);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, 1 + random.nextInt(shuffled.size()));
    }

    private static Set<String> getNames(List<ProcessNode> group) {
        return new TreeSet<>(group.stream().map(ProcessNode::toString).toList());
    }
}
