package io.arimadb.coordinator.simulation;

import io.arimadb.coordinator.catalog.BlockEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One seeded run of a cluster with three to five zones of unequal sizes. Rows are written while single workers fail. Then
 * one zone is destroyed or cut off together with the leader, and later it returns. The invariant is P8.
 */
final class ZoneSimulation {
    private static final Duration FAULT_PERIOD = Duration.ofSeconds(40);
    private static final Duration MAX_PAUSE = Duration.ofSeconds(10);
    private static final Duration REPAIR_PERIOD = Duration.ofMinutes(3);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(10);

    private final Random random;
    private final SimulatedCluster cluster;
    private final EventLoop loop;
    private final SimulatedTable table;
    private final RandomWrites writes;
    private final StorageChecker checker;
    private SimulatedLeader leader;

    /** Whether every block must be on the disks of two zones, so that any one zone may be destroyed. */
    private boolean isZoneLossTolerated = true;

    private ZoneSimulation(long seed, PlantedFault plantedFault) {
        random = new Random(new Random(seed).nextLong() ^ seed);
        int zoneCount = random.nextInt(4) == 0 ? random.nextInt(4, 6) : 3;
        int workerCount = seed % 200 == 199 ? 1000 : seed % 20 == 19 ? random.nextInt(20, 101) : random.nextInt(6, 14);
        List<String> zones = IntStream.range(0, workerCount)
                .mapToObj(index -> "zone-" + (index < 6 ? index % zoneCount : random.nextInt(zoneCount)))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(zones, random);
        cluster = new SimulatedCluster(random, zones, 1 << 11, plantedFault);
        loop = cluster.loop;
        table = new SimulatedTable(cluster);
        writes = new RandomWrites(random, random.nextInt(1, 3 * workerCount * SimulatedCluster.CHUNK_CAPACITY), 0);
        checker = new StorageChecker(cluster, table);
    }

    /** Throws an {@link AssertionError} that names the first violated invariant. */
    static void runSeed(long seed, PlantedFault plantedFault) {
        ZoneSimulation simulation = new ZoneSimulation(seed, plantedFault);
        try (EventLoop _ = simulation.loop) {
            simulation.run();
        }
    }

    private void run() {
        table.runTransaction(List.of(writes.drawLoad(random.nextBoolean())));
        startLeader();
        var _ = cluster.catalog.addChangeListener(_ -> loop.schedule(0, this::checkStorage));
        runPeriodicTasks();
        writeDuringFaults();
        String zone = cluster.drawWorker().zone;
        List<SimulatedWorker> zoneWorkers = cluster.workers.stream()
                .filter(worker -> worker.zone.equals(zone))
                .toList();
        loseZone(zoneWorkers);
        checkRequestsContinue();
        checkRepair(zoneWorkers);
        zoneWorkers.forEach(worker -> loop.schedule(random.nextLong(FAULT_PERIOD.toNanos()), worker::recover));
        loop.runFor(FAULT_PERIOD);
        checkBlocksSpanZonesAgain();
    }

    /** Delayed messages and slow workers make writes use spares, which must not put a block in a single zone. */
    private void writeDuringFaults() {
        cluster.messageFaultRate = List.of(0.0, 0.1, 0.3).get(random.nextInt(3));
        for (int count = random.nextInt(4, 20); count > 0; count--) {
            loop.schedule(
                    random.nextLong(FAULT_PERIOD.toNanos()), () -> table.runTransaction(writes.drawTransaction()));
        }
        SimulatedWorker worker = cluster.drawWorker();
        loop.schedule(random.nextLong(FAULT_PERIOD.toNanos()), random.nextBoolean() ? worker::crash : worker::pause);
        loop.runFor(FAULT_PERIOD);
        cluster.messageFaultRate = 0;
        worker.recover();
        // The last delayed messages and the penalties of their workers end.
        loop.runFor(random.nextBoolean() ? FAULT_PERIOD : REPAIR_PERIOD);
    }

    private void loseZone(List<SimulatedWorker> zoneWorkers) {
        if (random.nextBoolean()) {
            isZoneLossTolerated = false;
            zoneWorkers.forEach(SimulatedWorker::crash);
            zoneWorkers.forEach(worker -> worker.blocks.loseAllBlocks());
        } else {
            zoneWorkers.forEach(SimulatedWorker::pause);
        }
        SimulatedLeader deposed = leader;
        cluster.catalog.startNewEpoch();
        startLeader();
        deposed.depose();
    }

    private void checkRequestsContinue() {
        long version = table.getSnapshot().version();
        loop.execute(() -> table.runTransaction(List.of(writes.drawAppend())));
        SimulatedSearch search = new SimulatedSearch(cluster, table, RECOVERY_TIMEOUT, 0);
        search.startOn(leader);
        loop.pollUntil(() -> search.isFinished() && table.getSnapshot().version() > version, MAX_PAUSE);
        loop.check(
                search.getStatus() == SimulatedSearch.Status.COMPLETE
                        && table.getSnapshot().version() > version,
                "P8",
                "%s after the loss of a zone, the search is %s and the table went from version %d to %d",
                MAX_PAUSE,
                search.getStatus(),
                version,
                table.getSnapshot().version());
        loop.throwFirstViolation();
    }

    /** With disks that are two thirds full, repair must stop at their reserves. With large disks it must finish. */
    private void checkRepair(List<SimulatedWorker> zoneWorkers) {
        List<SimulatedWorker> survivors = cluster.workers.stream()
                .filter(worker -> !zoneWorkers.contains(worker))
                .toList();
        boolean areDisksSmall = random.nextInt(3) == 0;
        if (areDisksSmall) {
            survivors.forEach(worker -> worker.blocks.diskBudgetBytes = worker.blocks.getUsedBytes() * 3 / 2);
        } else {
            loop.schedule(
                    random.nextLong(REPAIR_PERIOD.toNanos() / 2), () -> table.runTransaction(writes.drawTransaction()));
        }
        loop.runFor(REPAIR_PERIOD);
        for (BlockEntry block :
                areDisksSmall ? List.<BlockEntry>of() : table.getSnapshot().getBlocks()) {
            loop.check(
                    listHolders(block).stream().filter(survivors::contains).count()
                            >= SimulatedCluster.REPLICATION_FACTOR,
                    "P8",
                    "block %s remains under-replicated while a zone is down",
                    block.id());
        }
        for (SimulatedWorker worker : survivors) {
            loop.check(
                    worker.blocks.reserveCopyCount == 0,
                    "P8",
                    "repair has used the disk reserve of worker %d for blocks that had two copies",
                    worker.id);
            worker.blocks.diskBudgetBytes = SimulatedBlockService.DEFAULT_DISK_BUDGET_BYTES;
        }
        loop.throwFirstViolation();
    }

    private void checkBlocksSpanZonesAgain() {
        leader.chunkMaintenance.close();
        long endNanos = loop.getNanos() + RECOVERY_TIMEOUT.toNanos();
        Optional<String> problem;
        do {
            loop.runFor(FAULT_PERIOD);
            problem = checker.findUnfinishedWork(Set.of()).or(this::findUnspreadBlock);
        } while (problem.isPresent() && loop.getNanos() < endNanos);
        loop.check(problem.isEmpty(), "P8", "after the zone's return, %s", problem.orElse(""));
        loop.throwFirstViolation();
    }

    private Optional<String> findUnspreadBlock() {
        return table.getSnapshot().getBlocks().stream()
                .filter(block -> listHolders(block).size() != SimulatedCluster.REPLICATION_FACTOR
                        || countZones(block) != SimulatedCluster.REPLICATION_FACTOR)
                .map(block -> "block %s is on workers %s"
                        .formatted(block.id(), cluster.catalog.read().getReplicas(block.id())))
                .findFirst();
    }

    private void checkStorage() {
        checker.checkDurability();
        if (isZoneLossTolerated) {
            table.getSnapshot()
                    .getBlocks()
                    .forEach(block -> loop.check(countZones(block) > 1, "P8", "block %s is in one zone", block.id()));
        }
    }

    private long countZones(BlockEntry block) {
        return listHolders(block).stream().map(worker -> worker.zone).distinct().count();
    }

    private List<SimulatedWorker> listHolders(BlockEntry block) {
        return cluster.catalog.read().getReplicas(block.id()).stream()
                .map(cluster::getWorker)
                .filter(worker -> worker.blocks.storesBlock(block.id()))
                .toList();
    }

    private void startLeader() {
        leader = new SimulatedLeader(cluster, Integer.MAX_VALUE);
        leader.startBlockMaintenance();
    }

    private void runPeriodicTasks() {
        cluster.workers.forEach(SimulatedWorker::sendHeartbeat);
        loop.schedule(Duration.ofMillis(500).toNanos(), this::runPeriodicTasks);
    }
}
