package io.arimadb.testing.fault;

import static io.arimadb.testing.fault.Choices.chooseElement;
import static io.arimadb.testing.fault.Choices.chooseSubset;

import io.arimadb.common.Blocking;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A round of {@link FaultKind#CRASH}. It starts a process fault, a network fault or both, waits, and ends them, usually
 * without waiting for the recovery.
 *
 * <p>Disk faults stay within P7. Only the same two workers ever have one, so each block keeps a replica whether or not
 * repair is running. A coordinator has one only while all others are admitted, and is admitted before the next round.
 */
final class CrashFaults {
    private static final Logger LOG = LoggerFactory.getLogger(CrashFaults.class);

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

    private final FaultTarget target;
    private final ProcessCluster cluster;
    private final Network network;
    private final List<ProcessNode> coordinators;
    private final List<ProcessNode> workers;
    private final List<ProcessNode> nodes;
    private final RandomGenerator random;

    CrashFaults(FaultTarget target, RandomGenerator random) {
        this.target = target;
        this.random = random;
        cluster = target.cluster();
        network = target.network();
        coordinators = cluster.getCoordinators();
        workers = cluster.getWorkers();
        nodes = target.getNodes();
    }

    void runRound() throws IOException {
        Blocking.sleep(Duration.ofMillis(random.nextInt(500, 4000)));
        target.checkNodesAreRunning();
        ProcessFault fault = chooseElement(
                random,
                random.nextBoolean()
                        ? List.of(ProcessFault.NONE, ProcessFault.KILL, ProcessFault.PAUSE)
                        : List.of(ProcessFault.values()));
        boolean damagesCoordinator = fault.damagesDisk() && random.nextBoolean();
        if (damagesCoordinator || random.nextBoolean()) {
            cluster.startStoppedNodes();
            Blocking.sleep(Duration.ofMillis(random.nextInt(2000)));
        }
        List<ProcessNode> targets = damagesCoordinator
                ? List.of(random.nextBoolean() ? target.findLeader() : chooseElement(random, coordinators))
                : fault.damagesDisk()
                        ? chooseSubset(random, workers.subList(0, FaultTarget.UNRELIABLE_WORKER_COUNT))
                        : chooseNodes();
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
                chooseElement(random, List.of(0, 0, 100, 1500)),
                chooseElement(random, List.of(0.02, 0.3)));
    }

    private BiPredicate<String, String> createPartition(boolean failsCalls) {
        List<ProcessNode> chosen = chooseNodes();
        Set<String> side = getNames(chosen.size() < nodes.size() ? chosen : List.of(target.findLeader()));
        // A partial partition leaves some nodes connected to both sides.
        List<ProcessNode> others =
                nodes.stream().filter(node -> !side.contains(node.toString())).toList();
        Set<String> otherSide = getNames(random.nextInt(3) == 0 ? chooseSubset(random, others) : others);
        int blockedConnectionPercent = chooseElement(random, List.of(30, 100));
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
            case 0, 1, 2 -> List.of(target.findLeader());
            case 3 -> List.of(target.findLeader(), chooseElement(random, workers));
            case 4 -> chooseSubset(random, coordinators);
            case 5 -> List.of(chooseElement(random, workers));
            case 6, 7 -> chooseSubset(random, workers);
            case 8 -> chooseSubset(random, nodes);
            default -> nodes;
        };
    }

    private static Set<String> getNames(List<ProcessNode> group) {
        return new TreeSet<>(group.stream().map(ProcessNode::toString).toList());
    }
}
