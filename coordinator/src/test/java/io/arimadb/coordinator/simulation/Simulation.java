package io.arimadb.coordinator.simulation;

import static io.arimadb.coordinator.simulation.SimulatedCluster.REPLICATION_FACTOR;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.OpenTransaction;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.simulation.SimulatedSearch.Status;
import io.arimadb.rpc.proto.CatalogCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;

/**
 * One seeded run. Writes, searches and faults arrive at random. Then the faults end, except that one worker may be gone
 * for good, and the cluster must finish its searches, restore its replicas, cluster the table and become idle.
 */
final class Simulation {
    private static final Duration SHORT_FAULT_PERIOD = Duration.ofSeconds(30);
    /** Lets repair replace a worker that then returns with surplus copies. */
    private static final Duration LONG_FAULT_PERIOD = Duration.ofMinutes(5);

    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration IDLE_PERIOD = Duration.ofSeconds(30);
    private static final Duration MAX_QUEUE_DELAY = Duration.ofSeconds(30);
    private static final Duration LONG_WAIT_TIMEOUT = Duration.ofMinutes(30);

    private final Random random;
    private final SimulatedCluster cluster;
    private final EventLoop loop;
    private final SimulatedTable table;
    private final RandomWrites writes;
    private final StorageChecker checker;
    private final boolean areDisksSmall;
    private final Duration faultPeriod;
    private final int treeMergeWorkerCount;
    private final List<SimulatedSearch> searches = new ArrayList<>();
    private final Set<SimulatedSearch> shortTimeoutSearches = new HashSet<>();
    private SimulatedLeader leader;

    private CatalogState previousState;
    private long lastCompactionNanos;
    private int diskLossCount;
    private boolean areFaultsOver;

    record Outcome(long traceDigest, int workerCount, Set<Situation> situations) {}

    private Simulation(long seed, PlantedFault plantedFault) {
        random = new Random(new Random(seed).nextLong() ^ seed);
        int workerCount = seed % 200 == 199 ? 1000 : seed % 20 == 19 ? random.nextInt(20, 101) : random.nextInt(3, 11);
        cluster = new SimulatedCluster(
                random, workerCount, List.of(1, 1 << 11, 1 << 15).get(random.nextInt(3)), plantedFault);
        loop = cluster.loop;
        table = new SimulatedTable(cluster);
        writes = new RandomWrites(
                random,
                random.nextInt(1, 2 * workerCount * SimulatedCluster.CHUNK_CAPACITY),
                random.nextLong(-1000, 1000));
        checker = new StorageChecker(cluster, table);
        areDisksSmall = seed % 8 == 5;
        for (SimulatedWorker worker : cluster.workers) {
            // Passes of this length are measured, and the workers' speeds then move chunks.
            if (seed % 3 == 1) {
                worker.passNanosPerChunk = random.nextLong(10_000_000, 40_000_000);
            }
            if (seed % 7 == 5) {
                worker.chunks.chunkCapacity = random.nextInt(1, 4);
            }
        }
        faultPeriod = seed % 4 == 2 ? LONG_FAULT_PERIOD : SHORT_FAULT_PERIOD;
        treeMergeWorkerCount = random.nextInt(3) == 0 ? 2 : Integer.MAX_VALUE;
    }

    /** Throws an {@link AssertionError} that names the first violated invariant. */
    static Outcome runSeed(long seed, PlantedFault plantedFault) {
        Simulation simulation = new Simulation(seed, plantedFault);
        try (EventLoop _ = simulation.loop) {
            return simulation.run();
        }
    }

    private Outcome run() {
        table.runTransaction(List.of(writes.drawLoad(random.nextInt(4) > 0)));
        if (areDisksSmall) {
            cluster.workers.forEach(this::shrinkDisk);
        }
        previousState = cluster.catalog.read();
        var _ = cluster.catalog.addChangeListener(this::observeState);
        cluster.catalog.commandListener = this::observeCommand;
        startLeader();
        runPeriodicTasks();
        cluster.messageFaultRate = List.of(0.0, 0.01, 0.1).get(random.nextInt(3));
        scheduleAtRandom(random.nextInt(random.nextInt(4) == 0 ? 40 : 8), this::writeRows);
        scheduleAtRandom(random.nextInt(1, 6), this::submitSearch);
        scheduleAtRandom(random.nextInt(6 + cluster.workers.size() / 10), this::injectFault);
        scheduleAtRandom(random.nextInt(3), this::replaceLeader);
        loop.runFor(faultPeriod);
        Set<Integer> lostWorkerIds = endFaults();
        checkSearchesEnd();
        checkMaintenanceEnds(lostWorkerIds);
        return new Outcome(loop.getTraceDigest(), cluster.workers.size(), cluster.situations);
    }

    /** The simulated catalog has no latency, so a deletion could not otherwise overtake a compaction's command. */
    private void observeCommand(CatalogCommand command) {
        checker.checkAddedBlocks(command.getReplaceBlocks().getAddedBlocksList());
        boolean isCompactionCommand = command.getBeginTransaction().getIsCompaction() || command.hasReplaceBlocks();
        if (isCompactionCommand && !areFaultsOver && random.nextInt(16) == 0) {
            table.runTransaction(List.of(writes.drawDeletion()));
        }
    }

    /** A compaction is short, so events at uniform times would rarely meet one. */
    private void observeState(CatalogState state) {
        // The writer updates the model within its current event.
        loop.schedule(0, checker::checkDurability);
        CatalogState previous = previousState;
        previousState = state;
        if (isCompacting(state) && !isCompacting(previous)) {
            lastCompactionNanos = loop.getNanos();
            for (int count = random.nextInt(3); count > 0; count--) {
                loop.schedule(loop.drawNanos(Duration.ofSeconds(1)), this::disturbCompaction);
            }
        }
        for (TableSnapshot before : previous.getTables()) {
            TableSnapshot after = state.findTable(before.name()).orElse(null);
            if (!isCompacting(previous) || before.equals(after)) {
                continue;
            }
            if (after == null) {
                cluster.situations.add(Situation.DROP_DURING_COMPACTION);
            } else if (after.version() > before.version()) {
                cluster.situations.add(
                        after.getBlocks().stream()
                                        .anyMatch(block -> before.blocksById().containsKey(block.id()))
                                ? Situation.WRITE_DURING_COMPACTION
                                : Situation.TRUNCATE_DURING_COMPACTION);
            }
        }
    }

    private static boolean isCompacting(CatalogState state) {
        return state.getOpenTransactions().stream().anyMatch(OpenTransaction::isCompaction);
    }

    private void disturbCompaction() {
        if (!areFaultsOver) {
            switch (random.nextInt(8)) {
                case 0 -> replaceLeader();
                case 1, 2 -> submitSearch();
                case 3, 4 -> injectFault();
                default -> writeRows();
            }
        }
    }

    private void scheduleAtRandom(int count, Runnable action) {
        for (int i = 0; i < count; i++) {
            loop.schedule(random.nextLong(faultPeriod.toNanos()), action);
        }
    }

    private void startLeader() {
        leader = new SimulatedLeader(cluster, treeMergeWorkerCount);
        if (cluster.plantedFault != PlantedFault.NO_REPAIR) {
            leader.startBlockMaintenance();
        }
    }

    private void replaceLeader() {
        cluster.recordSituation(Situation.FAILOVER_DURING_COMPACTION, isCompacting(cluster.catalog.read()));
        SimulatedLeader deposed = leader;
        cluster.catalog.startNewEpoch();
        startLeader();
        searches.stream()
                .filter(search -> search.getStatus() == Status.RUNNING)
                .forEach(search -> search.startOn(leader));
        deposed.depose();
    }

    private void writeRows() {
        if (random.nextInt(24) == 0) {
            table.recreate();
            table.runTransaction(List.of(writes.drawLoad(true)));
        } else {
            table.runTransaction(writes.drawTransaction());
        }
    }

    private SimulatedSearch createSearch(Duration waitTimeout) {
        searches.add(new SimulatedSearch(cluster, table, waitTimeout, random.nextInt(3)));
        return searches.getLast();
    }

    /** A search is short, so faults at uniform times would rarely meet one. One that queues outlasts its blocks' retirement. */
    private void submitSearch() {
        boolean hasShortTimeout = random.nextInt(4) == 0;
        SimulatedSearch search = createSearch(hasShortTimeout ? Duration.ofSeconds(1) : LONG_WAIT_TIMEOUT);
        if (hasShortTimeout) {
            shortTimeoutSearches.add(search);
        }
        loop.schedule(random.nextInt(3) == 0 ? random.nextLong(MAX_QUEUE_DELAY.toNanos()) : 0, () -> {
            cluster.recordSituation(
                    Situation.SEARCH_OF_RETIRED_BLOCKS,
                    !table.getSnapshot()
                            .blocksById()
                            .keySet()
                            .containsAll(search.getSnapshot().blocksById().keySet()));
            search.startOn(leader);
            loop.schedule(loop.drawNanos(Duration.ofMillis(300)), this::injectFault);
        });
    }

    private void injectFault() {
        if (areFaultsOver) {
            return;
        }
        SimulatedWorker worker = cluster.drawWorker();
        List<SimulatedWorker> affected = List.of(worker);
        switch (random.nextInt(8)) {
            case 0 -> worker.crash();
            case 1 -> worker.pause();
            case 2 -> worker.stall();
            case 3 -> worker.slowdownFactor = random.nextInt(2, 200);
            case 4 -> worker.chunks.evictChunks();
            case 5 -> loseDisk(worker);
            case 6 -> shrinkDisk(worker);
            default -> {
                affected = cluster.workers.stream()
                        .filter(_ -> random.nextInt(4) > 0)
                        .toList();
                affected.forEach(SimulatedWorker::crash);
            }
        }
        long durationNanos = faultPeriod.equals(LONG_FAULT_PERIOD)
                ? random.nextLong(faultPeriod.toNanos() / 2)
                : loop.drawNanos(Duration.ofSeconds(100));
        affected.forEach(recovering -> loop.schedule(durationNanos, () -> {
            if (!areFaultsOver) {
                recoverWorker(recovering);
            }
        }));
    }

    private void recoverWorker(SimulatedWorker worker) {
        worker.recover();
        if (!areDisksSmall) {
            restoreDisk(worker);
        }
    }

    /** Leaves room for at most half as much again. */
    private void shrinkDisk(SimulatedWorker worker) {
        worker.blocks.diskBudgetBytes = (long) (worker.blocks.getUsedBytes() * random.nextDouble(1, 1.5));
    }

    private static void restoreDisk(SimulatedWorker worker) {
        worker.blocks.diskBudgetBytes = SimulatedBlockService.DEFAULT_DISK_BUDGET_BYTES;
    }

    private void loseDisk(SimulatedWorker worker) {
        worker.crash();
        if (diskLossCount < REPLICATION_FACTOR - 1) {
            diskLossCount++;
            worker.blocks.loseAllBlocks();
        }
    }

    /** Returns the ids of the workers that never answer again. */
    private Set<Integer> endFaults() {
        areFaultsOver = true;
        cluster.messageFaultRate = 0;
        cluster.workers.forEach(this::recoverWorker);
        if (cluster.workers.size() <= REPLICATION_FACTOR || diskLossCount == REPLICATION_FACTOR - 1) {
            return Set.of();
        }
        SimulatedWorker worker = cluster.drawWorker();
        switch (random.nextInt(4)) {
            case 0 -> worker.crash();
            case 1 -> worker.pause();
            case 2 -> worker.stall();
            default -> {
                return Set.of();
            }
        }
        return Set.of(worker.id);
    }

    private void checkSearchesEnd() {
        createSearch(LONG_WAIT_TIMEOUT).startOn(leader);
        loop.check(
                loop.pollUntil(() -> searches.stream().allMatch(SimulatedSearch::isFinished), RECOVERY_TIMEOUT),
                "progress",
                "searches are still running, in the phases %s",
                searches.stream().map(SimulatedSearch::getPhase).toList());
        loop.check(
                searches.stream()
                        .allMatch(search ->
                                search.getStatus() != Status.TIMED_OUT || shortTimeoutSearches.contains(search)),
                "P5",
                "a search failed before its timeout");
        loop.throwFirstViolation();
        searches.forEach(search -> cluster.situations.add(
                search.getStatus() == Status.COMPLETE ? Situation.SEARCH_COMPLETED : Situation.SEARCH_TIMED_OUT));
        cluster.recordSituation(
                Situation.SEARCH_WITHOUT_ROOM_TO_CLUSTER,
                areDisksSmall
                        && cluster.catalog.getClusteringCount() == 0
                        && table.getAcknowledgedRows().listChunkIntervals().size() > 1);
    }

    /** The cluster must stay idle for some time, during which delayed requests arrive. */
    private void checkMaintenanceEnds(Set<Integer> lostWorkerIds) {
        leader.chunkMaintenance.close();
        cluster.workers.forEach(Simulation::restoreDisk);
        if (cluster.workers.size() - lostWorkerIds.size() > REPLICATION_FACTOR && random.nextInt(4) == 0) {
            shrinkDisk(cluster.drawWorker());
        }
        long endNanos = loop.getNanos() + RECOVERY_TIMEOUT.toNanos();
        Optional<String> unfinishedWork;
        boolean wasIdle = false;
        do {
            loop.runFor(IDLE_PERIOD);
            unfinishedWork = loop.getNanos() - lastCompactionNanos < IDLE_PERIOD.toNanos()
                    ? Optional.of("compactions still start")
                    : checker.findUnfinishedWork(lostWorkerIds);
            if (wasIdle && unfinishedWork.isEmpty()) {
                break;
            }
            wasIdle = unfinishedWork.isEmpty();
        } while (loop.getNanos() < endNanos);
        loop.check(unfinishedWork.isEmpty(), "progress", "%s", unfinishedWork.orElse(""));
        loop.throwFirstViolation();
        cluster.recordSituation(Situation.RANGES_CLUSTERED, cluster.catalog.getClusteringCount() > 0);
        cluster.recordSituation(Situation.BLOCKS_MERGED, cluster.catalog.getMergeCount() > 0);
    }

    private void runPeriodicTasks() {
        cluster.workers.forEach(SimulatedWorker::sendHeartbeat);
        checker.checkDurability();
        searches.stream()
                .filter(search -> !search.isFinished())
                .forEach(search -> checker.checkReplicas(search.getSnapshot().getBlocks(), "P4"));
        loop.schedule(Duration.ofMillis(500).toNanos(), this::runPeriodicTasks);
    }
}
