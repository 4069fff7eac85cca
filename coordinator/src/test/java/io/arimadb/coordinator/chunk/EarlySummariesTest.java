package io.arimadb.coordinator.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.model.readings.ReadingStatistics;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.summary.Differencing;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.proto.ChunkDescription;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import io.arimadb.rpc.proto.RowSelection;
import io.arimadb.rpc.proto.ValueSlice;
import io.arimadb.storage.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Workers answer at once, and every value is 7. */
class EarlySummariesTest {
    private static final int CHUNK_ROWS = 4096;

    private final List<Chunk> chunks = LongStream.range(0, 8)
            .mapToObj(index -> new KeyRange(index * CHUNK_ROWS, (index + 1) * CHUNK_ROWS - 1))
            .map(keys -> new Chunk(ChunkId.newBuilder()
                    .setInterval(BlockMessages.toMessage(keys))
                    .build()))
            .toList();
    private final EarlySummaries summaries = new EarlySummaries(
            chunks, List.of(Differencing.NONE, new Differencing(List.of(1))), this::predictView, this::answerRequest);
    private final Set<Integer> indexesWithGaps = new HashSet<>();
    private final Set<Integer> predictableIndexes = new HashSet<>();
    private final List<ProcessChunksRequest> passes = new ArrayList<>();

    @Test
    void waitsForTheFirstRowsAndForEachPredecessor() {
        summaries.addBuiltChunks(1, chunks.subList(6, 8));
        assertThat(passes).isEmpty();

        summaries.addBuiltChunks(0, chunks.subList(0, 4));
        assertThat(listSummarizedIndexes()).containsExactlyInAnyOrder(1, 2, 3, 7);

        // The history of chunk 4 is on another worker.
        summaries.addBuiltChunks(1, chunks.subList(4, 6));
        assertThat(listSummarizedIndexes()).containsExactlyInAnyOrder(1, 2, 3, 7, 4, 5, 6);
        assertThat(passes.stream().flatMap(pass -> pass.getItemsList().stream()))
                .filteredOn(item -> item.getPass().getHistoryCount() > 0)
                .extracting(ChunkItem::getIndex)
                .containsExactly(4);
        assertThat(chunks.get(3)
                        .results
                        .findResult(ChunkReference.ofWholeChunk(chunks.get(3))
                                .createItem()
                                .setRead(ValueSlice.newBuilder().setCount(ReadResults.LONG_HISTORY_LENGTH))
                                .build()))
                .isNotNull();
        assertThat(passes)
                .allSatisfy(pass -> assertThat(pass.getTasksList())
                        .map(task -> task.getSummary().getCenter())
                        .containsExactly(7.0, 0.0));
    }

    @Test
    void leavesOutAChunkWithGapsAndItsSuccessor() {
        indexesWithGaps.add(2);

        summaries.addBuiltChunks(0, chunks);

        assertThat(listSummarizedIndexes()).containsExactlyInAnyOrder(1, 4, 5, 6, 7);
    }

    @Test
    void summarizesAPredictedViewOnceBothNeighborsAreDescribed() {
        indexesWithGaps.add(2);
        predictableIndexes.add(2);

        summaries.addBuiltChunks(0, chunks.subList(0, 3));
        assertThat(listSummarizedIndexes()).containsExactly(1);
        summaries.addBuiltChunks(0, chunks.subList(3, 4));

        assertThat(listSummarizedIndexes()).containsExactly(1, 2, 3);
        ProcessChunksRequest pass = passes.getLast();
        assertThat(pass.getItems(0).getView().hasSelection()).isTrue();
        assertThat(pass.getItems(1).getPass().getHistoryChunk())
                .isEqualTo(pass.getItems(0).getView());
        assertThat(pass.getMaxChunkRowCount()).isEqualTo(CHUNK_ROWS + 1);
    }

    @Test
    void keepsTheDescriptionsForTheSearch() {
        summaries.addBuiltChunks(0, chunks.subList(0, 2));
        summaries.close();
        summaries.addBuiltChunks(0, chunks.subList(2, 4));

        assertThat(chunks)
                .filteredOn(chunk -> chunk.results.findResult(ChunkReference.ofWholeChunk(chunk)
                                .createItem()
                                .setDescribe(true)
                                .build())
                        != null)
                .isEqualTo(chunks.subList(0, 2));
    }

    private Optional<ViewPredictor.Prediction> predictView(
            Chunk chunk,
            @Nullable ReadingStatistics previous,
            ReadingStatistics rows,
            @Nullable ReadingStatistics next) {
        ChunkReference view = ChunkReference.ofWholeChunk(chunk).withSelection(RowSelection.getDefaultInstance());
        return Optional.of(new ViewPredictor.Prediction(view, CHUNK_ROWS + 1))
                .filter(_ -> predictableIndexes.contains(chunks.indexOf(chunk)));
    }

    private List<Integer> listSummarizedIndexes() {
        return passes.stream()
                .flatMap(pass -> pass.getItemsList().stream())
                .map(ChunkItem::getIndex)
                .toList();
    }

    private ListenableFuture<ProcessChunksResponse> answerRequest(int workerId, ProcessChunksRequest.Builder request) {
        ProcessChunksResponse.Builder response = ProcessChunksResponse.newBuilder();
        if (request.getTasksCount() > 0) {
            passes.add(request.build());
        }
        for (ChunkItem item : request.getItemsList()) {
            if (item.hasDescribe()) {
                response.addResultsBuilder()
                        .setIndex(item.getIndex())
                        .setDescription(ChunkDescription.newBuilder()
                                .setKeyCount(CHUNK_ROWS)
                                .setMinimumStep(1)
                                .setMaximumStep(indexesWithGaps.contains(item.getIndex()) ? 2 : 1));
            } else if (item.hasRead()) {
                double[] values = new double[item.getRead().getCount()];
                Arrays.fill(values, 7);
                response.addResultsBuilder().setRows(ChunkMessages.toMessage(SeriesRows.of(values)));
            }
        }
        return Futures.immediateFuture(response.build());
    }
}
