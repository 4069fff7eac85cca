package io.arimadb.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.chunk.Chunk;
import io.arimadb.coordinator.chunk.ChunkReference;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.simulation.SimulatedSearch.Status;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.ValueSlice;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Chosen faults on the simulated cluster. Times are virtual, so they do not depend on the machine. */
class PassScenarioTest {
    private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(10);

    private SimulatedCluster cluster;
    private SimulatedTable table;
    private SimulatedLeader leader;

    @AfterEach
    void endThreads() {
        cluster.loop.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 50})
    void faultOfOneWorkerAddsLittleToAWarmSearch(int workerCount) {
        startCluster(workerCount, 20 * workerCount);
        Duration limit = runSearch(0).plusMillis(300);

        assertThat(runSearchAfter(SimulatedWorker::crash)).isLessThan(limit);
        assertThat(runSearchAfter(SimulatedWorker::pause)).isLessThan(limit);
        assertThat(runSearchAfter(SimulatedWorker::stall)).isLessThan(limit);
    }

    @Test
    void hedgesSeveralWorkersThatStallAndStillSendHeartbeats() {
        startCluster(5, 20);
        cluster.workers.subList(0, 2).forEach(SimulatedWorker::stall);

        assertThat(runSearch(0)).isLessThan(Duration.ofMinutes(2));
    }

    /** {@link SimulatedCall} rejects a message above the transport's limit. */
    @Test
    void splitsInputsThatExceedOneMessage() {
        startCluster(3, 27);

        assertThat(runSearch(1 << 20)).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void waitsWithTheCauseAsItsPhaseUntilWorkersReturn() {
        startCluster(3, 6);
        cluster.workers.forEach(SimulatedWorker::crash);
        SimulatedSearch search = new SimulatedSearch(cluster, table, WAIT_TIMEOUT, 0);
        search.startOn(leader);

        cluster.loop.runFor(WAIT_TIMEOUT.minusSeconds(10));
        assertThat(search.getPhase()).isEqualTo("waiting for workers: no worker is reachable");

        cluster.drawWorker().recover();
        cluster.loop.runFor(Duration.ofSeconds(5));
        assertThat(search.getStatus()).isEqualTo(Status.COMPLETE);
    }

    @ParameterizedTest
    @ValueSource(doubles = {1, 1.3})
    void clustersAroundAWorkerWithoutRoom(double budgetRatio) {
        startCluster(6, 24);
        SimulatedBlockService disk = cluster.workers.stream()
                .map(worker -> worker.blocks)
                .max(Comparator.comparingLong(SimulatedBlockService::getUsedBytes))
                .orElseThrow();
        disk.diskBudgetBytes = (long) (budgetRatio * disk.getUsedBytes());
        cluster.workers.forEach(SimulatedWorker::sendHeartbeat);

        leader.startBlockMaintenance();
        cluster.loop.runFor(Duration.ofMinutes(2));

        assertThat(new StorageChecker(cluster, table).findUnfinishedWork(Set.of()))
                .isEmpty();
    }

    @Test
    void planningLeavesAStalledReplicaWhenOthersReturn() {
        startCluster(3, 6);
        leader = new SimulatedLeader(cluster, Integer.MAX_VALUE);
        cluster.workers.getFirst().stall();
        for (SimulatedWorker worker : cluster.workers.subList(1, 3)) {
            worker.crash();
            cluster.loop.schedule(Duration.ofSeconds(5).toNanos(), worker::recover);
        }

        assertThat(runSearch(0)).isLessThan(Duration.ofMinutes(2));
    }

    @Test
    void buildsAChunkOnceForAJobThatListsItTwice() {
        startCluster(3, 6);
        cluster.workers.forEach(worker -> worker.chunks.evictChunks());
        Chunk chunk = leader.registry
                .acquireChunks(
                        table.getSnapshot(),
                        1,
                        leader
                                .maintenance
                                .getPlans()
                                .getPlan(table.getSnapshot(), "analyst", SimulatedChunkService.CHUNK_ROW_COUNT)
                                .stream()
                                .filter(interval -> interval.rowCount() > 0)
                                .toList())
                .getFirst();
        ChunkItem.Builder item = ChunkReference.ofWholeChunk(chunk).createItem();

        var results = leader.dispatcher.startReads(
                new SeriesContext(table.getSnapshot(), UserIdentity.FIRST_ADMINISTRATOR, WAIT_TIMEOUT, _ -> {}),
                Collections.nCopies(8, chunk),
                Collections.nCopies(
                        8, item.setRead(ValueSlice.newBuilder().setCount(1)).build()));
        cluster.loop.runUntil(results::isDone, WAIT_TIMEOUT);

        assertThat(results.resultNow()).hasSize(8);
    }

    /** Builds all chunks, and waits for their second copies. */
    private void startCluster(int workerCount, int chunkCount) {
        cluster = new SimulatedCluster(
                new Random(1),
                workerCount,
                SimulatedChunkService.CHUNK_ROW_COUNT / SimulatedCluster.CHUNK_CAPACITY,
                PlantedFault.NONE);
        table = new SimulatedTable(cluster);
        table.runTransaction(List.of(
                new RandomWrites(cluster.random, chunkCount * SimulatedCluster.CHUNK_CAPACITY, 0).drawLoad(true)));
        leader = new SimulatedLeader(cluster, Integer.MAX_VALUE);
        runSearch(0);
        cluster.loop.runFor(Duration.ofSeconds(10));
    }

    private Duration runSearchAfter(Consumer<SimulatedWorker> fault) {
        SimulatedWorker worker = cluster.drawWorker();
        fault.accept(worker);
        Duration duration = runSearch(0);
        worker.recover();
        cluster.loop.runFor(Duration.ofSeconds(20));
        return duration;
    }

    private Duration runSearch(int inputLength) {
        long startNanos = cluster.loop.getNanos();
        SimulatedSearch search = new SimulatedSearch(cluster, table, WAIT_TIMEOUT, inputLength);
        search.startOn(leader);
        cluster.loop.runUntil(() -> search.getStatus() != Status.RUNNING, WAIT_TIMEOUT);
        assertThat(search.getStatus()).isEqualTo(Status.COMPLETE);
        return Duration.ofNanos(cluster.loop.getNanos() - startNanos);
    }
}
