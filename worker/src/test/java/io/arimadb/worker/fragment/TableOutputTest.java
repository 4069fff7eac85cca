package io.arimadb.worker.fragment;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockOutput;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.ColumnType;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableOutputTest {
    /** The rows of a series share its id. In the order of their times, at least 80 MB of ids repeat in no page. */
    @ParameterizedTest
    @CsvSource({"1, 8000, 40", "320, 16, 256"})
    void sharedTextsThatTheSortSeparatesFitTheirBlocks(int batchCount, int seriesPerBatch, int rowsPerSeries) {
        TableOutput output = new TableOutput(
                (block, _) -> BlockMessages.toWrittenBlock(block, List.of(1)),
                BlockOutput.newBuilder()
                        .addAllTargets(Collections.nCopies(16, BlockTarget.getDefaultInstance()))
                        .build(),
                null,
                false);

        IntStream.range(0, batchCount)
                .mapToObj(index -> createBatch(index, seriesPerBatch, rowsPerSeries))
                .forEach(output::acceptBatch);
        output.encodeBufferedRows();

        assertThat(output.writeEncodedRows()).isTrue();
        assertThat(output.createResult().getBlocksList().stream()
                        .mapToLong(WrittenBlock::getRowCount)
                        .sum())
                .isEqualTo((long) batchCount * seriesPerBatch * rowsPerSeries);
    }

    private static VectorBatch createBatch(int batchIndex, int seriesPerBatch, int rowsPerSeries) {
        int rowCount = seriesPerBatch * rowsPerSeries;
        String[] ids = IntStream.range(0, seriesPerBatch)
                .mapToObj(index ->
                        "%05d".formatted(batchIndex * seriesPerBatch + index).repeat(50))
                .toArray(String[]::new);
        long[] times =
                LongStream.range(0, rowCount).map(row -> row % rowsPerSeries).toArray();
        long[] idIndexes =
                LongStream.range(0, rowCount).map(row -> row / rowsPerSeries).toArray();
        return new VectorBatch(
                List.of(
                        ValueVector.ofLongs(ColumnType.BIGINT, times, ValueVector.NO_NULLS),
                        new ValueVector(ColumnType.TEXT, idIndexes, ids, ValueVector.NO_NULLS)),
                rowCount);
    }
}
