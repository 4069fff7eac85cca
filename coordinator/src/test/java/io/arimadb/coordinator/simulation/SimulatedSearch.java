package io.arimadb.coordinator.simulation;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.chunk.Chunk;
import io.arimadb.coordinator.chunk.ChunkReference;
import io.arimadb.coordinator.chunk.CountedInterval;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.chunk.ViewPredictor;
import io.arimadb.coordinator.pass.ChunkSequence;
import io.arimadb.coordinator.pass.PassRunner;
import io.arimadb.coordinator.pass.PassRunner.PassResult;
import io.arimadb.coordinator.pass.PassTask;
import io.arimadb.coordinator.pass.ReducedPass;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Recurrence;
import io.arimadb.model.kernel.RecurrenceTask;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import io.arimadb.model.series.ChunkGroups;
import io.arimadb.model.series.TaskResult;
import io.arimadb.rpc.scheduler.Scheduler;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The planning and the passes of one snapshot, each of which is checked against the model of the table. */
final class SimulatedSearch {
    static final int PASS_COUNT = 2;

    private final SimulatedCluster cluster;

    private final TableSnapshot snapshot;
    private final long pinningTransactionId;
    private final Duration waitTimeout;
    private final int inputLength;

    private final List<CountedInterval> expectedIntervals;
    private final double[] expectedValues;

    private Runnable releaseAction = () -> {};
    private ListenableFuture<?> runningStep = Futures.immediateCancelledFuture();
    private long leaderEpoch;
    private Status status = Status.QUEUED;
    private String phase = "";

    enum Status {
        QUEUED,
        RUNNING,
        COMPLETE,
        TIMED_OUT
    }

    /** Each chunk gets an input of {@code inputLength} values. */
    SimulatedSearch(SimulatedCluster cluster, SimulatedTable table, Duration waitTimeout, int inputLength) {
        this.cluster = cluster;

        this.waitTimeout = waitTimeout;
        this.inputLength = inputLength;
        snapshot = table.getSnapshot();
        pinningTransactionId = cluster.catalog.execute(CatalogCommands.beginTransaction(
                cluster.plantedFault == PlantedFault.SNAPSHOT_NOT_PINNED ? List.of() : List.of(snapshot.id())));
        Rows rows = table.getAcknowledgedRows();
        expectedIntervals = rows.listChunkIntervals().stream()
                .map(keys -> new CountedInterval(keys, cluster.countRows(rows.selectKeys(keys))))
                .toList();
        expectedValues = expectedIntervals.stream()
                .mapToDouble(interval -> rows.selectKeys(interval.range()).sumValues())
                .toArray();
    }

    Status getStatus() {
        return status;
    }

    boolean isFinished() {
        return status == Status.COMPLETE || status == Status.TIMED_OUT;
    }

    TableSnapshot getSnapshot() {
        return snapshot;
    }

    String getPhase() {
        return phase;
    }

    /** Starts with planning, and abandons the work of an earlier leader. */
    void startOn(SimulatedLeader leader) {
        status = Status.RUNNING;
        leaderEpoch = leader.epoch;
        runningStep.cancel(true);
        releaseAction.run();
        releaseAction = () -> {};
        SeriesContext context = new SeriesContext(
                snapshot, UserIdentity.FIRST_ADMINISTRATOR, waitTimeout, newPhase -> phase = newPhase.getDescription());
        Scheduler scheduler = cluster.directory.getScheduler();
        runStep(
                leader,
                scheduler.startBlockingCall(() -> scheduler.callWithRetries(
                        context.getRetryPolicy(),
                        () -> leader.maintenance
                                .getPlans()
                                .getPlan(
                                        snapshot,
                                        context.getQueueKey(),
                                        cluster.catalog.read().getChunkRows()))),
                plan -> startPasses(
                        leader,
                        context,
                        plan.stream()
                                .filter(interval -> interval.rowCount() > 0)
                                .toList()));
    }

    private void startPasses(SimulatedLeader leader, SeriesContext context, List<CountedInterval> intervals) {
        cluster.loop.check(
                intervals.equals(expectedIntervals),
                "P4",
                "the plan of table %s is %.500s, expected %.500s",
                snapshot,
                intervals,
                expectedIntervals);
        if (intervals.isEmpty()) {
            finish(Status.COMPLETE);
            return;
        }
        List<Chunk> chunks = leader.registry.acquireChunks(snapshot, 1, intervals);
        Runnable closeSeries = leader.maintenance.getSortedRanges().openSeries();
        releaseAction = () -> {
            leader.registry.releaseChunks(chunks);
            closeSeries.run();
        };
        ChunkSequence sequence = new ChunkSequence(
                Lists.transform(chunks, ChunkReference::ofWholeChunk),
                Collections.nCopies(chunks.size(), SimulatedChunkService.CHUNK_ROW_COUNT));
        runStep(
                leader,
                cluster.directory
                        .getScheduler()
                        .startBlockingCall(Executors.callable(
                                () -> leader.dispatcher.prepareChunks(context, chunks, List.of(), ViewPredictor.NONE))),
                _ -> startPass(leader, new PassRunner(leader.dispatcher, context, sequence, leader.epoch), 1));
    }

    private void startPass(SimulatedLeader leader, PassRunner runner, int passNumber) {
        double parameter = cluster.random.nextDouble();
        ChunkGroups groups = passNumber == PASS_COUNT ? new ChunkGroups(4, 0) : ChunkGroups.NONE;
        // An AR(1) has one parameter and one row of history.
        Recurrence recurrence = new Recurrence(Order.of(1, 0, 0), new double[] {parameter}, DerivativeOrder.VALUE);
        ListenableFuture<PassResult> pass = runner.startPass(List.of(new PassTask(
                RecurrenceTask.of(recurrence, expectedValues.length, Seeding.NONE)
                        .withGroups(groups),
                Collections.nCopies(expectedValues.length, new double[inputLength]))));
        runStep(leader, pass, result -> {
            checkResult(result.results().getFirst(), parameter, groups);
            if (passNumber < PASS_COUNT) {
                startPass(leader, runner, passNumber + 1);
            } else {
                startReducedPass(leader, runner);
            }
        });
    }

    /** It takes the sums of unchanged chunks from the leader's earlier searches. */
    private void startReducedPass(SimulatedLeader leader, PassRunner runner) {
        PassTask task = new PassTask(SimulatedPartialSums.TASK, List.of(), 1 << cluster.random.nextInt(8));
        runStep(leader, ReducedPass.startPass(runner, task, leader.summaries), result -> {
            TaskResult expected = IntStream.range(0, expectedValues.length)
                    .mapToObj(i ->
                            SimulatedPartialSums.computeResult(expectedValues[i], i == 0 ? 0 : expectedValues[i - 1]))
                    .reduce(TaskResult::merge)
                    .orElseThrow();
            double[] sums = result.results().getFirst().sums();
            cluster.loop.check(
                    sums[0] == expected.sums()[0],
                    "P2",
                    "a reduction counted %s of %d chunks",
                    sums[0] / Double.MIN_VALUE,
                    expectedValues.length);
            cluster.loop.check(sums[1] == expected.sums()[1], "P5", "a reduction has other rows than the snapshot's");
            finish(Status.COMPLETE);
        });
    }

    private <T> void runStep(SimulatedLeader leader, ListenableFuture<T> step, Consumer<T> continuation) {
        runningStep = step;
        step.addListener(
                () -> {
                    if (leader.epoch != leaderEpoch) {
                        return;
                    }
                    if (step.state() == Future.State.SUCCESS) {
                        continuation.accept(step.resultNow());
                    } else {
                        checkFailure(step);
                        finish(Status.TIMED_OUT);
                    }
                },
                cluster.loop);
    }

    private void finish(Status outcome) {
        status = outcome;
        releaseAction.run();
        cluster.catalog.execute(CatalogCommands.abortTransaction(pinningTransactionId));
    }

    private void checkFailure(Future<?> step) {
        Throwable failure = step.isCancelled() ? new CancellationException() : step.exceptionNow();
        cluster.loop.check(
                failure instanceof ArimadbException e && e.getMessage().startsWith("timed out after waiting"),
                "P5",
                "a search must wait for workers until its timeout, but it ended with: %s",
                Throwables.getStackTraceAsString(failure));
    }

    private void checkResult(TaskResult result, double parameter, ChunkGroups groups) {
        int chunkCount = expectedValues.length;
        EventLoop loop = cluster.loop;
        loop.check(
                result.sums()[0] == chunkCount && result.chunkOutputs().size() == chunkCount,
                "P2",
                "a pass counted %s of %d chunks",
                result.sums()[0],
                chunkCount);
        for (int index = 0; index < Math.min(chunkCount, result.chunkOutputs().size()); index++) {
            double[] output = result.chunkOutputs().get(index);
            loop.check(output[4] == index % groups.length() + 1, "P2", "chunk %d was handed the wrong state", index);
            loop.check(
                    output[0] == parameter && (groups.isChained(index) || output[3] == inputLength),
                    "P2",
                    "the result of chunk %d belongs to another pass",
                    index);
            loop.check(
                    output[1] == expectedValues[index] && output[2] == (index == 0 ? 0 : expectedValues[index - 1]),
                    "P5",
                    "chunk %d was computed from other rows than the snapshot's",
                    index);
        }
        loop.check(
                result.sums()[1] == sumPairwise(parameter, 0, chunkCount),
                "P2",
                "the sum does not have the bits of the fixed merge order");
    }

    private double sumPairwise(double parameter, int firstIndex, int count) {
        if (count == 1) {
            return parameter * expectedValues[firstIndex];
        }
        int leftCount = Integer.highestOneBit(count - 1);
        return sumPairwise(parameter, firstIndex, leftCount)
                + sumPairwise(parameter, firstIndex + leftCount, count - leftCount);
    }
}
