package io.arimadb.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.chunk.Chunk;
import io.arimadb.coordinator.chunk.ChunkJob;
import io.arimadb.coordinator.chunk.ChunkReference;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.simulation.SimulatedSearch.Status;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import io.arimadb.rpc.proto.ValueSlice;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clustered series on workers of uneven speeds and limited memory. Times are virtual. */
class BalanceScenarioTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);
    private static final int WORKER_COUNT = 12;
    private static final int CHUNKS_PER_WORKER = 50;
    private static final int ROW_WEIGHT = 600_000 / SimulatedCluster.CHUNK_CAPACITY;
    private static final long PASS_NANOS_PER_CHUNK = 2_000_000;

    private final SimulatedCluster cluster =
            new SimulatedCluster(new Random(1), WORKER_COUNT, ROW_WEIGHT, PlantedFault.NONE);
    private final SimulatedTable table = new SimulatedTable(cluster);
    private final SimulatedLeader leader = new SimulatedLeader(cluster, Integer.MAX_VALUE);

    @AfterEach
    void endThreads() {
        cluster.loop.close();
    }

    @Test
    void fastWorkersTakeChunksFromSlowOnesAndThenKeepThem() {
        loadTable();
        List<Integer> idsByGroup = leader.maintenance.getReplicaGroups().listMembers();
        for (SimulatedWorker worker : cluster.workers) {
            // One worker of each replica group is slow.
            worker.passNanosPerChunk =
                    (long) (PASS_NANOS_PER_CHUNK * (idsByGroup.indexOf(worker.id) % 3 == 2 ? 2.3 : 1));
        }
        double equalShareSeconds = SimulatedSearch.PASS_COUNT * CHUNKS_PER_WORKER * 2.3 * PASS_NANOS_PER_CHUNK / 1e9;
        measureSearches(11);
        long builtCount = sumOverWorkers(chunks -> chunks.builtChunkCount);
        double balancedSeconds = measureSearches(30);

        // Perfect shares would take 0.54 of the time.
        assertThat(balancedSeconds).isLessThan(0.7 * equalShareSeconds);
        assertThat(sumOverWorkers(chunks -> chunks.builtChunkCount) - builtCount)
                .isLessThan(WORKER_COUNT * CHUNKS_PER_WORKER / 10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void faultOfOneWorkerAddsLittleToAWarmSearch(boolean hasSecondCopies) {
        cluster.workers.forEach(
                worker -> worker.chunks.spareCapacity = hasSecondCopies ? Integer.MAX_VALUE : CHUNKS_PER_WORKER);
        loadTable();
        double limitSeconds = measureSearches(10) + (hasSecondCopies ? 0.3 : 0.5);

        assertThat(runSearchAfter(SimulatedWorker::crash)).isLessThan(limitSeconds);
        assertThat(runSearchAfter(SimulatedWorker::pause)).isLessThan(limitSeconds);
        assertThat(runSearchAfter(worker -> worker.slowdownFactor = 5)).isLessThan(limitSeconds);
    }

    /** Each fault has its own cluster, because a restarted worker that refuses spare chunks cannot take its share back. */
    @ParameterizedTest
    @MethodSource("listFaults")
    void faultOfOneWorkerAddsLittleIfAllSpareChunksAreRefused(Consumer<SimulatedWorker> fault) {
        cluster.workers.forEach(worker -> worker.chunks.spareCapacity = 0);
        loadTable();
        double limitSeconds = measureSearches(10) + 0.5;

        assertThat(runSearchAfter(fault)).isLessThan(limitSeconds);
    }

    static List<Consumer<SimulatedWorker>> listFaults() {
        return List.of(SimulatedWorker::crash, SimulatedWorker::pause, worker -> worker.slowdownFactor = 5);
    }

    /** The slow workers change with each search, so their measured speeds predict nothing. */
    @Test
    void idleWorkersShareTheChunksOfOneThatIsBrieflySlow() {
        loadTable();
        double normalSeconds = measureSearches(10);
        double slowedSeconds = 0;
        for (int i = 0; i < 10; i++) {
            slowedSeconds += runSearchAfter(worker -> worker.slowdownFactor = 2) / 10;
        }

        // Perfect shares would take 1.2 times as long, and a hedge almost twice.
        assertThat(slowedSeconds).isLessThan(1.4 * normalSeconds);
    }

    @Test
    void workerThatIgnoresItsPreemptionIsHedgedOnceItsHelpersAreIdle() {
        loadTable();
        cluster.workers.forEach(worker -> worker.passNanosPerChunk = 10 * PASS_NANOS_PER_CHUNK);
        double normalSeconds = measureSearches(4);

        // An ordinary hedge would wait for half of a pass more.
        assertThat(runSearchAfter(SimulatedWorker::stall)).isLessThan(1.3 * normalSeconds);
    }

    @Test
    void partOfASummaryIsRepeatedWhereItWasCachedAfterChunksHaveMoved() {
        loadTable();
        Map<Integer, Integer> earlierWorkerIds = runSummary(_ -> true);
        cluster.workers.forEach(
                worker -> worker.passNanosPerChunk = PASS_NANOS_PER_CHUNK * (worker.id % 3 == 0 ? 3 : 1));
        measureSearches(20);

        assertThat(earlierWorkerIds).containsAllEntriesOf(runSummary(index -> index % 3 == 0));
        assertThat(runSummary(_ -> true)).isNotEqualTo(earlierWorkerIds);
    }

    @Test
    void workerThatIsSlowBesideOtherSearchesIsNotHedgedButAPausedOneIs() {
        cluster.workers.forEach(worker -> worker.chunks.spareCapacity = CHUNKS_PER_WORKER);
        loadTable();
        double normalSeconds = runConcurrentSearches();
        long builtCount = sumOverWorkers(chunks -> chunks.builtChunkCount);
        SimulatedWorker worker = cluster.drawWorker();

        worker.slowdownFactor = 3;
        runConcurrentSearches();
        assertThat(sumOverWorkers(chunks -> chunks.builtChunkCount)).isEqualTo(builtCount);

        worker.recover();
        cluster.drawWorker().pause();
        assertThat(runConcurrentSearches()).isLessThan(normalSeconds + 0.6);
    }

    @Test
    void eachChunkGetsOneSecondCopy() {
        loadTable();
        cluster.loop.runFor(Duration.ofMinutes(5));

        // A few more are built where the exchange left uneven shares.
        long chunkCount = (long) WORKER_COUNT * CHUNKS_PER_WORKER;
        assertThat(sumOverWorkers(chunks -> chunks.builtChunkCount)).isBetween(2 * chunkCount, 21 * chunkCount / 10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyThePreloadOfAnOpenSeriesLetsSecondCopiesBeBuiltAtFullSpeed(boolean isPreloading) {
        cluster.workers.forEach(worker -> worker.chunks.spareCapacity = 0);
        loadTable();
        var _ = acquireChunks();
        cluster.loop.runFor(Duration.ofSeconds(2));

        leader.chunkMaintenance.setPreloading(isPreloading);
        cluster.workers.forEach(worker -> worker.chunks.spareCapacity = Integer.MAX_VALUE);
        cluster.loop.runFor(Duration.ofSeconds(10));

        assertThat(sumOverWorkers(chunks -> chunks.builtChunkCount) >= 2L * WORKER_COUNT * CHUNKS_PER_WORKER)
                .isEqualTo(isPreloading);
    }

    @Test
    void unusedSeriesLosesItsSecondCopies() {
        loadTable();
        cluster.loop.runFor(Duration.ofMinutes(11));

        assertThat(sumOverWorkers(chunks -> chunks.listChunks().getBuiltChunksCount()
                        + chunks.listChunks().getSpareChunksCount()))
                .isEqualTo((long) WORKER_COUNT * CHUNKS_PER_WORKER);
    }

    @Test
    void seriesThatExceedsMemoryRebuildsOnlyTheExcessInEachPass() {
        int excessCount = CHUNKS_PER_WORKER / 5;
        cluster.workers.forEach(worker -> worker.chunks.chunkCapacity = CHUNKS_PER_WORKER - excessCount);
        loadTable();
        long builtCount = sumOverWorkers(chunks -> chunks.builtChunkCount);

        runSearch();

        long minimumCount = (long) SimulatedSearch.PASS_COUNT * WORKER_COUNT * excessCount;
        assertThat(sumOverWorkers(chunks -> chunks.builtChunkCount) - builtCount)
                .isBetween(minimumCount, 2 * minimumCount);
    }

    /** Clusters a shuffled load, builds its chunks, and waits for their second copies. */
    private void loadTable() {
        cluster.workers.forEach(worker -> worker.passNanosPerChunk = PASS_NANOS_PER_CHUNK);
        table.runTransaction(List.of(
                new RandomWrites(cluster.random, WORKER_COUNT * CHUNKS_PER_WORKER * SimulatedCluster.CHUNK_CAPACITY, 0)
                        .drawLoad(true)));
        leader.startBlockMaintenance();
        cluster.loop.runFor(Duration.ofMinutes(2));
        runSearch();
        cluster.loop.runFor(Duration.ofSeconds(10));
    }

    /** Runs a stand-in for a summary on the chunks that match {@code isSelected}, and returns their workers by index. */
    private Map<Integer, Integer> runSummary(IntPredicate isSelected) {
        List<Chunk> chunks = acquireChunks();
        Map<Integer, Integer> workerIds = new HashMap<>();
        var job = leader.dispatcher.startJob(
                new SeriesContext(table.getSnapshot(), UserIdentity.FIRST_ADMINISTRATOR, TIMEOUT, _ -> {}),
                new ChunkJob() {
                    @Override
                    public List<Chunk> getChunks() {
                        return chunks;
                    }

                    @Override
                    public boolean isSummary() {
                        return true;
                    }

                    @Override
                    public ListenableFuture<ProcessChunksRequest.Builder> createRequest(List<Integer> indexes) {
                        var request = ProcessChunksRequest.newBuilder();
                        indexes.forEach(index -> request.addItems(ChunkReference.ofWholeChunk(chunks.get(index))
                                .createItem()
                                .setIndex(index)
                                .setRead(ValueSlice.newBuilder().setCount(1))));
                        return Futures.immediateFuture(request);
                    }

                    @Override
                    public void acceptResponse(int workerId, ProcessChunksResponse response) {
                        response.getResultsList().forEach(result -> workerIds.put(result.getIndex(), workerId));
                    }

                    @Override
                    public boolean isDone(int index) {
                        return !isSelected.test(index) || workerIds.containsKey(index);
                    }
                });
        cluster.loop.runUntil(job::isDone, TIMEOUT);
        leader.registry.releaseChunks(chunks);
        return workerIds;
    }

    private List<Chunk> acquireChunks() {
        var plan = leader.maintenance
                .getPlans()
                .getPlan(table.getSnapshot(), "analyst", cluster.catalog.read().getChunkRows());
        return leader.registry.acquireChunks(
                table.getSnapshot(),
                1,
                plan.stream().filter(interval -> interval.rowCount() > 0).toList());
    }

    private long sumOverWorkers(ToLongFunction<SimulatedChunkService> counter) {
        return cluster.workers.stream()
                .map(worker -> worker.chunks)
                .mapToLong(counter)
                .sum();
    }

    private double runSearchAfter(Consumer<SimulatedWorker> fault) {
        SimulatedWorker worker = cluster.drawWorker();
        fault.accept(worker);
        double seconds = runSearch();
        worker.recover();
        cluster.loop.runFor(Duration.ofSeconds(20));
        return seconds;
    }

    /** Returns the mean seconds of searches that are 2 s apart. */
    private double measureSearches(int searchCount) {
        double seconds = 0;
        for (int i = 0; i < searchCount; i++) {
            seconds += runSearch();
            cluster.loop.runFor(Duration.ofSeconds(2));
        }
        return seconds / searchCount;
    }

    private double runConcurrentSearches() {
        SimulatedSearch other = new SimulatedSearch(cluster, table, TIMEOUT, 0);
        other.startOn(leader);
        double seconds = runSearch();
        cluster.loop.runUntil(other::isFinished, TIMEOUT);
        return seconds;
    }

    private double runSearch() {
        long startNanos = cluster.loop.getNanos();
        SimulatedSearch search = new SimulatedSearch(cluster, table, TIMEOUT, 0);
        search.startOn(leader);
        cluster.loop.runUntil(search::isFinished, TIMEOUT);
        assertThat(search.getStatus()).isEqualTo(Status.COMPLETE);
        return (cluster.loop.getNanos() - startNanos) / 1e9;
    }
}
