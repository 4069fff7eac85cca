package io.arimadb.coordinator.table;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.storage.RowBatch;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads each column once, however often a request repeats it. The repetitions share one vector, so a page is never larger
 * than its rows in the block.
 *
 * @param vectorIndexes for each requested column, its index in the batches of {@code source}
 */
record ProjectedScan(RowCursor source, List<Integer> vectorIndexes) implements RowCursor {
    /** As for the result of any query. The readers of a batch copy its rows one by one. */
    private static final long MAX_ROW_BYTES = 32 << 20;

    /** {@code opener} receives a request without repeated columns. */
    static RowCursor open(ScanRequest request, Function<ScanRequest, RowCursor> opener) {
        List<Integer> columnIndexes =
                request.columnIndexes().stream().distinct().toList();
        RowCursor source = opener.apply(new ScanRequest(
                request.tableName(),
                columnIndexes,
                request.keys(),
                request.filters(),
                request.order(),
                request.limit()));
        return columnIndexes.size() == request.columnIndexes().size()
                ? source
                : new ProjectedScan(
                        source,
                        request.columnIndexes().stream()
                                .map(columnIndexes::indexOf)
                                .toList());
    }

    @Override
    public @Nullable RowBatch readBatch() {
        RowBatch rows = source.readBatch();
        if (rows == null) {
            return null;
        }
        RowBatch projected = new RowBatch(Lists.transform(vectorIndexes, rows::getColumn), rows.getRowCount());
        if (projected.getByteSize() > MAX_ROW_BYTES) {
            IntStream.range(0, rows.getRowCount())
                    .forEach(rowIndex -> checkRowSize(rows.selectRows(new int[] {rowIndex})));
        }
        return projected;
    }

    @Override
    public void close() {
        source.close();
    }

    private void checkRowSize(RowBatch row) {
        long byteCount = vectorIndexes.stream()
                .mapToLong(index -> row.getColumn(index).getByteSize())
                .sum();
        if (byteCount > MAX_ROW_BYTES) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the byte size of a row with its repeated columns is %d; the limit is %d"
                            .formatted(byteCount, MAX_ROW_BYTES));
        }
    }
}
