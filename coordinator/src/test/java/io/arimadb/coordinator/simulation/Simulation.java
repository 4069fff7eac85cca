package io.arimadb.coordinator.simulation;

import static io.arimadb.coordinator.simulation.SimulatedCluster.REPLICATION_FACTOR;

import io.arimadb.coordinator.simulation.SimulatedSearch.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * One seeded run. Writes, searches and faults arrive at random. Then the faults end, except that one worker may be gone
 * for good, and the cluster must finish its searches and restore its replicas.
 */
final class Simulation {
    private static final Duration SHORT_FAULT_PERIOD = Duration.ofSeconds(30);
    /** Lets repair replace a worker that then returns with surplus copies. */
    private static final Duration LONG_FAULT_PERIOD = Duration.ofMinutes(5);

    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration LONG_WAIT_TIMEOUT = Duration.ofMinutes(30);

    private final Random random;
    private final SimulatedCluster cluster;
    private final EventLoop loop;
    private final SimulatedTable table;
    private final Duration faultPeriod;
    private final int treeMergeWorkerCount;
    private final List<SimulatedSearch> searches = new ArrayList<>();
    private final Set<SimulatedSearch> shortTimeoutSearches = new HashSet<>();
    private SimulatedLeader leader;
    private int diskLossCount;
    private boolean areFaultsOver;

    /** What a run did, for checks that the seeds reach each situation. */
    record Outcome(long traceDigest, int workerCount, long completeSearchCount, long timedOutSearchCount) {}

    private Simulation(long seed, PlantedFault plantedFault) {
        random = new Random(new Random(seed).nextLong() ^ seed);
        int workerCount = seed % 200 == 199 ? 1000 : seed % 20 == 19 ? random.nextInt(20, 101) : random.nextInt(3, 11);
        cluster = new SimulatedCluster(random, workerCount, plantedFault);
        loop = cluster.loop;
        table = new SimulatedTable(cluster, random.nextInt(1, 3 * workerCount + 1));
        faultPeriod = seed % 4 == 2 ? LONG_FAULT_PERIOD : SHORT_FAULT_PERIOD;
        treeMergeWorkerCount = random.nextInt(3) == 0 ? 2 : Integer.MAX_VALUE;
    }

    /** Throws an {@link AssertionError} that names the first violated invariant. */
    static Outcome runSeed(long seed, PlantedFault plantedFault) {
        return new Simulation(seed, plantedFault).run();
    }

    private Outcome run() {
        for (int count = random.nextInt(1, 7); count > 0; count--) {
            table.writeRows(0, table.intervals.size() - 1);
        }
        startLeader();
        checkDurabilityPeriodically();
        cluster.messageFaultRate = List.of(0.0, 0.01, 0.1).get(random.nextInt(3));
        scheduleAtRandom(random.nextInt(8), this::writeRows);
        scheduleAtRandom(random.nextInt(1, 6), this::startSearchUnderFault);
        scheduleAtRandom(random.nextInt(6 + cluster.workers.size() / 10), this::injectFault);
        scheduleAtRandom(random.nextInt(3), this::replaceLeader);
        loop.runFor(faultPeriod);
        checkRecovery(endFaults());
        return new Outcome(
                loop.getTraceDigest(),
                cluster.workers.size(),
                countSearches(Status.COMPLETE),
                countSearches(Status.TIMED_OUT));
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
        SimulatedLeader deposed = leader;
        cluster.catalog.startNewEpoch();
        startLeader();
        searches.stream()
                .filter(search -> search.getStatus() == Status.RUNNING)
                .forEach(search -> search.startOn(leader));
        deposed.depose();
    }

    private void writeRows() {
        int firstIndex = random.nextInt(table.intervals.size());
        table.writeRows(firstIndex, random.nextBoolean() ? firstIndex : table.intervals.size() - 1);
    }

    private SimulatedSearch startSearch(Duration waitTimeout) {
        SimulatedSearch search = new SimulatedSearch(cluster, table, waitTimeout, random.nextInt(3));
        searches.add(search);
        search.startOn(leader);
        return search;
    }

    /** A search is short, so faults at uniform times would rarely meet one. */
    private void startSearchUnderFault() {
        if (random.nextInt(4) == 0) {
            shortTimeoutSearches.add(startSearch(Duration.ofSeconds(1)));
        } else {
            startSearch(LONG_WAIT_TIMEOUT);
        }
        loop.schedule(loop.drawNanos(Duration.ofMillis(300)), this::injectFault);
    }

    private void injectFault() {
        if (areFaultsOver) {
            return;
        }
        SimulatedWorker worker = cluster.drawWorker();
        List<SimulatedWorker> affected = List.of(worker);
        switch (random.nextInt(7)) {
            case 0 -> worker.crash();
            case 1 -> worker.pause();
            case 2 -> worker.stall();
            case 3 -> worker.slowdownFactor = random.nextInt(2, 200);
            case 4 -> worker.chunks.evictChunks();
            case 5 -> loseDisk(worker);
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
                recovering.recover();
            }
        }));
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
        cluster.workers.forEach(SimulatedWorker::recover);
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

    private void checkRecovery(Set<Integer> lostWorkerIds) {
        startSearch(LONG_WAIT_TIMEOUT);
        loop.check(
                loop.runUntil(() -> countSearches(Status.RUNNING) == 0, RECOVERY_TIMEOUT),
                "progress",
                "searches are still running, in the phases %s",
                searches.stream().map(SimulatedSearch::getPhase).toList());
        loop.check(
                searches.stream()
                        .allMatch(search ->
                                search.getStatus() != Status.TIMED_OUT || shortTimeoutSearches.contains(search)),
                "P5",
                "a search failed before its timeout");
        leader.chunkMaintenance.close();
        loop.check(
                runUntilReplicasConverge(lostWorkerIds),
                "progress",
                "blocks remain under-replicated: %s, with workers %s not running",
                table.describeReplicas(),
                cluster.workers.stream()
                        .filter(worker -> !worker.isRunning())
                        .map(worker -> worker.id)
                        .toList());
        loop.throwFirstViolation();
    }

    /** The replicas must stay complete for some time, during which delayed requests arrive and garbage is collected. */
    private boolean runUntilReplicasConverge(Set<Integer> lostWorkerIds) {
        long endNanos = loop.getNanos() + RECOVERY_TIMEOUT.toNanos();
        while (loop.getNanos() < endNanos
                && loop.runUntil(
                        () -> table.isFullyReplicated(lostWorkerIds), Duration.ofNanos(endNanos - loop.getNanos()))) {
            if (!loop.runUntil(() -> !table.isFullyReplicated(lostWorkerIds), Duration.ofSeconds(30))) {
                return true;
            }
        }
        return false;
    }

    private void checkDurabilityPeriodically() {
        table.checkDurability();
        loop.schedule(Duration.ofMillis(500).toNanos(), this::checkDurabilityPeriodically);
    }

    private long countSearches(Status status) {
        return searches.stream().filter(search -> search.getStatus() == status).count();
    }
}
