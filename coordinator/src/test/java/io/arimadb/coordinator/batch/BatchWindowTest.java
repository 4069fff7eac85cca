package io.arimadb.coordinator.batch;

import static io.arimadb.coordinator.table.InProcessCluster.TIMEOUT;
import static io.arimadb.coordinator.table.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.IdleMemoryReclaimer;
import io.arimadb.common.MemoryBudget;
import io.arimadb.rpc.scheduler.Attempt;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each of ten workers has two slots, and stores 100 consecutive series. */
class BatchWindowTest {
    private static final int WORKER_COUNT = 10;
    private static final int SERIES_PER_WORKER = 100;
    private static final List<Integer> ORDINALS =
            IntStream.range(0, WORKER_COUNT * SERIES_PER_WORKER).boxed().toList();
    private static final long CAPACITY_BYTES = 3 << 20;
    private static final long TASK_BYTES = 3000;
    private static final int INPUT_BYTES = 100;
    private static final int BATCH_SIZE = 5;

    private final MemoryBudget budget = new MemoryBudget(CAPACITY_BYTES);
    private final IdleMemoryReclaimer reclaimer = new IdleMemoryReclaimer(budget);

    @TempDir
    private Path directory;

    /** {@code taskListener} gets each task's inputs and owner. The result of an input is itself. */
    private record TestJob(IntToLongFunction resultSizer, BiConsumer<List<Integer>, Integer> taskListener)
            implements BatchJob<Integer, Integer> {
        @Override
        public int findOrdinal(Integer input) {
            return input;
        }

        @Override
        public long estimateInputBytes(Integer input) {
            return INPUT_BYTES;
        }

        @Override
        public List<Outcome<Integer>> runBatch(List<Integer> inputs, int ownerId, long maxResultBytes) {
            taskListener.accept(inputs, ownerId);
            List<Outcome<Integer>> outcomes = new ArrayList<>();
            long remainingBytes = maxResultBytes;
            for (int input : inputs) {
                long byteCount = resultSizer.applyAsLong(input);
                outcomes.add(byteCount > remainingBytes ? new Outcome<>(null, byteCount) : new Outcome<>(input, 0));
                remainingBytes -= byteCount > remainingBytes ? 0 : byteCount;
            }
            return outcomes;
        }

        @Override
        public void writeInput(Integer input, DataOutput output) throws IOException {
            output.writeInt(input);
        }

        @Override
        public Integer readInput(DataInput input) throws IOException {
            return input.readInt();
        }
    }

    @AfterEach
    void checkThatAllIsReleased() {
        reclaimer.close();
        assertThat(budget.getUserBytes("user")).isZero();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void everyWorkerStartsOnItsOwnSeriesBeforeTheFirstTaskEnds() {
        Map<Integer, Integer> ownersByFirstInput = new ConcurrentHashMap<>();
        CompletableFuture<Map<Integer, Integer>> firstTasks = new CompletableFuture<>();
        TestJob job = new TestJob(_ -> 1, (inputs, ownerId) -> {
            ownersByFirstInput.put(inputs.getFirst(), ownerId);
            if (ownersByFirstInput.size() >= 2 * WORKER_COUNT) {
                firstTasks.complete(Map.copyOf(ownersByFirstInput));
            }
            assertThat(Blocking.waitUntilDone(firstTasks, TIMEOUT)).isTrue();
        });
        try (BatchWindow<Integer, Integer> window = openWindow(job)) {
            assertThat(ImmutableList.copyOf(window)).isEqualTo(ORDINALS);
        }

        assertThat(firstTasks.resultNow())
                .hasSize(2 * WORKER_COUNT)
                .allSatisfy((input, ownerId) -> assertThat(ownerId).isEqualTo(getHolderId(input)));
    }

    @Test
    void batchEndsWithTheSeriesOfItsHolder() {
        List<List<Integer>> batches = new CopyOnWriteArrayList<>();
        List<Integer> inputs = List.of(0, 1, 2, 500, 501, 100, 200, 300, 400, 600, 700);
        try (BatchWindow<Integer, Integer> window =
                openWindow(new TestJob(_ -> 1, (batch, _) -> batches.add(batch)), inputs)) {
            assertThat(ImmutableList.copyOf(window)).isEqualTo(inputs);
        }

        assertThat(batches)
                .containsExactlyInAnyOrder(
                        List.of(0, 1, 2), List.of(500, 501), List.of(100, 200, 300, 400, 600), List.of(700));
    }

    @Test
    void otherWorkersTakeTheBatchesOfAStalledHolder() {
        CompletableFuture<Boolean> stolenBatch = new CompletableFuture<>();
        TestJob job = new TestJob(_ -> 1, (inputs, ownerId) -> {
            if (ownerId == getHolderId(0)) {
                assertThat(Blocking.waitUntilDone(stolenBatch, TIMEOUT)).isTrue();
            } else if (ownerId == Attempt.NO_WORKER && inputs.getFirst() < SERIES_PER_WORKER) {
                stolenBatch.complete(true);
            }
        });
        try (BatchWindow<Integer, Integer> window = openWindow(job)) {
            assertThat(ImmutableList.copyOf(window)).isEqualTo(ORDINALS);
        }
    }

    @Test
    void largeResultsAreReservedBeforeTheyAreComputed() {
        long[] sizes = new Random(1)
                .doubles(ORDINALS.size())
                .mapToLong(draw -> (long) Math.pow(CAPACITY_BYTES * 0.6, draw * draw))
                .toArray();
        Map<Integer, Long> reservedBytesByInput = new ConcurrentHashMap<>();
        TestJob job = new TestJob(
                input -> sizes[input],
                (inputs, _) -> inputs.forEach(
                        input -> reservedBytesByInput.merge(input, budget.getReservedBytes(), Math::max)));
        try (BatchWindow<Integer, Integer> window = openWindow(job)) {
            assertThat(ImmutableList.copyOf(window)).isEqualTo(ORDINALS);
        }

        assertThat(reservedBytesByInput)
                .allSatisfy((input, bytes) -> assertThat(bytes).isBetween(sizes[input], budget.getMaxShareBytes()));
    }

    @Test
    void resultBeyondTheShareIsRefusedAfterTheEarlierOnes() {
        try (BatchWindow<Integer, Integer> window =
                openWindow(new TestJob(input -> input == 7 ? CAPACITY_BYTES : 1, (_, _) -> {}))) {
            IntStream.range(0, 7).forEach(input -> assertThat(window.next()).isEqualTo(input));

            assertThatThrownBy(window::next)
                    .isInstanceOfSatisfying(
                            ArimadbException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
        }
    }

    @Test
    void idleWindowKeepsOneBatchAndContinuesAtTheSameResult() {
        CompletableFuture<Boolean> lastWorkerStart = new CompletableFuture<>();
        TestJob job = new TestJob(input -> input % 3 == 0 ? TASK_BYTES : 1, (inputs, _) -> {
            if (getHolderId(inputs.getFirst()) == WORKER_COUNT) {
                lastWorkerStart.complete(true);
            }
            assertThat(Blocking.waitUntilDone(lastWorkerStart, TIMEOUT)).isTrue();
        });
        List<Integer> results = new ArrayList<>();
        try (var _ = budget.reserveBytes("another user", "a test", CAPACITY_BYTES / 3, TIMEOUT);
                BatchWindow<Integer, Integer> window = openWindow(job)) {
            while (window.hasNext()) {
                results.add(window.next());
                if (results.size() % 301 == 1) {
                    waitUntil(() -> budget.getUserBytes("user") <= 2 * TASK_BYTES + BATCH_SIZE * INPUT_BYTES);
                }
            }
        }

        assertThat(results).isEqualTo(ORDINALS);
    }

    private BatchWindow<Integer, Integer> openWindow(TestJob job) {
        return openWindow(job, ORDINALS);
    }

    private BatchWindow<Integer, Integer> openWindow(TestJob job, List<Integer> inputs) {
        return new BatchWindow<>(
                job,
                inputs.iterator(),
                new BatchJob.TaskSize(BATCH_SIZE, TASK_BYTES, TASK_BYTES),
                ordinal -> List.of(getHolderId(ordinal)),
                IntStream.range(0, 2 * WORKER_COUNT)
                        .mapToObj(slot -> 1 + slot % WORKER_COUNT)
                        .toList(),
                budget.openReservation("user", "a test"),
                reclaimer,
                directory);
    }

    private static int getHolderId(int ordinal) {
        return 1 + ordinal / SERIES_PER_WORKER;
    }
}
