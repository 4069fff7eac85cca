package io.arimadb.worker.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.FairExecutor;
import io.arimadb.model.readings.GapFill;
import io.arimadb.model.readings.GridSelection;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.Seasons;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.chunk.GridMessages;
import io.arimadb.rpc.proto.ChunkView;
import io.arimadb.rpc.proto.RowSelection;
import io.arimadb.storage.KeyRange;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChunkViewsTest {
    private static final int ROW_COUNT = 10_000;

    @Test
    void canceledTaskAbandonsItsDrawsAndTheNextTaskCompletesThem() {
        long[] keys =
                LongStream.range(0, ROW_COUNT).filter(key -> key % 50 != 7).toArray();
        ChunkView view = createDrawnView();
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

    private static ChunkView createDrawnView() {
        return ChunkView.newBuilder()
                .setSelection(RowSelection.newBuilder()
                        .setRange(BlockMessages.toMessage(KeyRange.ALL))
                        .setOnDuplicate(OnDuplicate.ERROR.name())
                        .setPlacement(GridMessages.toMessage(
                                new GridSelection(new TimeGrid(TimeGrid.Kind.FIXED, 1, 0, 0, 0, ""), null, null),
                                new GapFill(GapFill.Kind.DRAW, Seasons.NONE, 1024, false)))
                        .setDrawInputs(GridMessages.toMessage(List.of(), new double[0], true)))
                .build();
    }
}
