package io.arimadb.worker.series;

import com.google.common.collect.Streams;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.model.search.SearchSpec;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.block.BlockWriter;
import io.arimadb.rpc.proto.FitOutput;
import io.arimadb.rpc.proto.SeriesBatchRequest;
import io.arimadb.rpc.proto.SeriesBatchResponse;
import io.arimadb.rpc.proto.SeriesItem;
import io.arimadb.rpc.proto.SeriesResult;
import io.arimadb.rpc.search.FitTableRows;
import io.arimadb.rpc.search.FitTally;
import io.arimadb.rpc.search.SeriesFits;
import io.arimadb.rpc.search.SeriesMessages;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.block.BlockEncoder;
import io.arimadb.storage.block.EncodedBlock;
import io.arimadb.storage.codec.RowBatchCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Writes the fits of a {@link SeriesBatchRequest} that has a {@link FitOutput}. See journal/million-series.md. */
record FitBlockWriter(BlockWriter writer, FairExecutor executor, MemoryBudget budget) {
    /** The outcomes, their decoded form, the rows and the block, for each byte of the outcomes. */
    private static final long HEAP_BYTES_PER_OUTCOME_BYTE = 16;

    /** Returns {@code fitted} with a durable block and a tally in place of its outcomes. */
    SeriesBatchResponse writeFits(SeriesBatchRequest request, SeriesBatchResponse fitted) {
        if (fitted.getResultsList().stream().allMatch(result -> result.getOutcomesCount() == 0)) {
            return fitted;
        }
        String queueKey = request.getRows().getQueueKey();
        try (var _ = budget.chargeBytes(
                queueKey, "a block of fits", HEAP_BYTES_PER_OUTCOME_BYTE * fitted.getSerializedSize())) {
            FitTally tally = new FitTally();
            EncodedBlock block = executor.call(queueKey, () -> encodeBlock(request, fitted.getResultsList(), tally));
            SeriesBatchResponse.Builder response = fitted.toBuilder()
                    .setBlock(writer.write(block, request.getOutput().getTarget()))
                    .setTally(tally.toMessage());
            response.getResultsBuilderList().forEach(SeriesResult.Builder::clearOutcomes);
            return response.build();
        }
    }

    private static EncodedBlock encodeBlock(SeriesBatchRequest request, List<SeriesResult> results, FitTally tally) {
        FitOutput output = request.getOutput();
        SearchSpec spec = SeriesMessages.toSpec(request.getSearch());
        KeyCodec codec = BlockMessages.fromMessage(output.getKeyCodec());
        List<SeriesFits> allSeries = new ArrayList<>();
        LongStream.Builder keys = LongStream.builder();
        Streams.forEachPair(request.getItemsList().stream(), results.stream(), (item, result) -> {
            if (result.getOutcomesCount() > 0) {
                allSeries.add(SeriesFits.of(getId(item), result.getOutcomesList(), spec, output.getModel()));
                LongStream.rangeClosed(1, result.getOutcomesCount())
                        .forEach(number -> keys.add(codec.encodeKey(item.getOutputOrdinal(), number)));
            }
        });
        allSeries.forEach(tally::addSeries);
        RowBatch rows = new FitTableRows(
                        output.getColumnNamesList(),
                        RowBatchCodec.decode(output.getCommonRow().toByteArray()))
                .createRows(allSeries);
        int keyIndex = FitTableRows.KEY_COLUMN_INDEX;
        return BlockEncoder.encode(
                BlockMessages.fromMessage(output.getTarget().getId()),
                rows.replaceColumn(
                        keyIndex,
                        ColumnVector.ofLongs(
                                rows.getColumn(keyIndex).getType(), keys.build().toArray())),
                keyIndex);
    }

    private static Object getId(SeriesItem item) {
        return item.hasTextId() ? item.getTextId() : (Object) item.getIntegerId();
    }
}
