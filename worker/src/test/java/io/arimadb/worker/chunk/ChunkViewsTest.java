package io.arimadb.worker.chunk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.arimadb.common.FairExecutor;
import io.arimadb.common.WorkingMemory;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.GridSelection;
import io.arimadb.model.gaps.Seasons;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.chunk.GridMessages;
import io.arimadb.rpc.proto.ChunkView;
import io.arimadb.rpc.proto.RowSelection;
import io.arimadb.storage.KeyRange;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChunkViewsTest {
    private static final int ROW_COUNT = 10_000;

    @Test
    void filledRowOfAMaskedChunkHasTheKeyOfTheNextReading() {
        KeyRuns keys = KeyRuns.of(new Readings(new long[] {12, 13, 16, 17}, new double[4], 4));
        SeriesRows rows = SeriesRows.of(new double[7], new byte[] {1, 0, 0, 2, 2, 0, 0});

        try (MemoryPool pool = new MemoryPool(1 << 20);
                ChunkContents view = ChunkContents.create(pool, keys, rows, keys.describeReadings(0))) {
            assertThat(view.readKeys(0, 7)).containsExactly(12, 12, 13, 16, 16, 16, 17);
            assertThat(view.readKeys(4, 1)).containsExactly(16);
        }
    }

    @Test
    void canceledTaskAbandonsItsDrawsAndTheNextTaskCompletesThem() {
        long[] keys =
                LongStream.range(0, ROW_COUNT).filter(key -> key % 50 != 7).toArray();
        ChunkView view = createDrawnView(KeyRange.ALL, Seasons.NONE);
        CompletableFuture<Boolean> started = new CompletableFuture<>();
        CompletableFuture<Boolean> canceled = new CompletableFuture<>();
        try (ChunkStore store = new ChunkStore(1 << 20);
                FairExecutor executor = new FairExecutor("test", 1)) {
            store.addChunk(
                    view.getId(),
                    new Readings(keys, new Random(1).doubles(keys.length).toArray(), keys.length));
            Callable<Optional<Integer>> rowCounter =
                    () -> store.readChunk(view, chunk -> chunk.getValues().getRowCount());
            var task = executor.submit("search", () -> {
                started.complete(true);
                canceled.join();
                return rowCounter.call();
            });
            started.join();

            canceled.complete(task.cancel(false));

            assertThat(executor.call("search", () -> store.isInMemory(view))).isFalse();
            assertThat(executor.call("search", rowCounter)).contains(ROW_COUNT);
        }
    }

    @Test
    void drawsThatQueueForAMatrixLeaveWorkingMemoryToAnotherUser() throws ReflectiveOperationException {
        long[] keys = LongStream.range(0, 1 << 20)
                .filter(key -> key < 10_000 || key >= 11_000)
                .toArray();
        Readings readings =
                new Readings(keys, new Random(1).doubles(keys.length).toArray(), keys.length);
        // A range that excludes a row expands the chunk, so each view needs 55 MiB. Together they exceed the capacity.
        KeyRange range = new KeyRange(1, Long.MAX_VALUE);
        int drawCount = (int) (Runtime.getRuntime().maxMemory() / 6 / (50 << 20)) + 1;
        RowSelection seasonal =
                createDrawnView(range, new Seasons(List.of(1000), false)).getSelection();
        RowSelection nonseasonal = createDrawnView(range, Seasons.NONE).getSelection();
        List<Thread> drawThreads = new CopyOnWriteArrayList<>();
        List<CompletableFuture<Integer>> rowCounts = new ArrayList<>();
        try (MemoryPool pool = new MemoryPool(1 << 20);
                ChunkContents whole = ChunkContents.fromReadings(pool, readings, readings.describe(OnDuplicate.ERROR));
                FairExecutor executor = new FairExecutor("test", drawCount)) {
            int otherRowCount = getPrecisionMemory().callWithBytes(Long.MAX_VALUE, () -> {
                for (int index = 0; index < drawCount; index++) {
                    rowCounts.add(executor.submit("first_user", () -> {
                        drawThreads.add(Thread.currentThread());
                        return countViewRows(pool, whole, seasonal);
                    }));
                }
                await().atMost(Duration.ofMinutes(2))
                        .until(() -> drawThreads.size() == drawCount
                                && drawThreads.stream().allMatch(thread -> thread.getState() == Thread.State.WAITING));

                var otherTask = executor.submit("second_user", () -> countViewRows(pool, whole, nonseasonal));

                await("the view of second_user").atMost(Duration.ofMinutes(1)).until(otherTask::isDone);
                assertThat(rowCounts).noneMatch(CompletableFuture::isDone);
                return otherTask.join();
            });

            assertThat(rowCounts).map(CompletableFuture::join).containsOnly((1 << 20) - 1);
            assertThat(otherRowCount).isEqualTo((1 << 20) - 1);
        }
    }

    private static int countViewRows(MemoryPool pool, ChunkContents whole, RowSelection selection) {
        try (ChunkContents view = ChunkViews.deriveView(pool, whole, selection)) {
            return view.getValues().getRowCount();
        }
    }

    private static WorkingMemory getPrecisionMemory() throws ReflectiveOperationException {
        Field field = Class.forName("io.arimadb.model.draw.ProfileCholesky").getDeclaredField("PRECISION_MEMORY");
        field.setAccessible(true);
        return (WorkingMemory) field.get(null);
    }

    private static ChunkView createDrawnView(KeyRange range, Seasons seasons) {
        return ChunkView.newBuilder()
                .setSelection(RowSelection.newBuilder()
                        .setRange(BlockMessages.toMessage(range))
                        .setOnDuplicate(OnDuplicate.ERROR.name())
                        .setPlacement(GridMessages.toMessage(
                                new GridSelection(new TimeGrid(TimeGrid.Kind.FIXED, 1, 0, 0, 0, ""), null, null),
                                new GapFill(GapFill.Kind.DRAW, seasons, 1024, false)))
                        .setDrawInputs(GridMessages.toMessage(List.of(), new double[0], true)))
                .build();
    }
}
