package io.arimadb.sql.query.duckdb;

import io.arimadb.coordinator.table.RowCursor;
import io.arimadb.storage.RowBatch;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One pass over the rows of a {@link ScanSource}. */
public abstract class Scan {
    private Scan() {}

    /** Returns a scan of rows whose values have the Java classes that {@link PgType} specifies. */
    public static Scan ofRows(Stream<List<@Nullable Object>> rows) {
        return new RowScan(rows);
    }

    public static Scan ofBatches(RowCursor batches) {
        return new BatchScan(batches);
    }

    /** Writes at most {@code capacity} rows and returns their count, which is 0 only at the end. */
    abstract int writeRows(List<VectorWriter> writers, int capacity);

    abstract void close();

    private static final class RowScan extends Scan {
        private final Stream<List<@Nullable Object>> stream;
        private final Iterator<List<@Nullable Object>> rows;

        RowScan(Stream<List<@Nullable Object>> stream) {
            this.stream = stream;
            this.rows = stream.iterator();
        }

        @Override
        int writeRows(List<VectorWriter> writers, int capacity) {
            int rowCount = 0;
            for (; rowCount < capacity && rows.hasNext(); rowCount++) {
                List<@Nullable Object> row = rows.next();
                for (int column = 0; column < writers.size(); column++) {
                    writers.get(column).writeValue(rowCount, row.get(column));
                }
            }
            return rowCount;
        }

        @Override
        void close() {
            stream.close();
        }
    }

    private static final class BatchScan extends Scan {
        private final RowCursor batches;
        private @Nullable RowBatch batch = new RowBatch(List.of(), 0);
        private int nextRow;

        BatchScan(RowCursor batches) {
            this.batches = batches;
        }

        @Override
        int writeRows(List<VectorWriter> writers, int capacity) {
            if (batch != null && nextRow == batch.getRowCount()) {
                batch = batches.readBatch();
                nextRow = 0;
            }
            if (batch == null) {
                return 0;
            }
            int rowCount = Math.min(capacity, batch.getRowCount() - nextRow);
            for (int column = 0; column < writers.size(); column++) {
                writers.get(column).writeColumn(batch.getColumn(column), nextRow, rowCount);
            }
            nextRow += rowCount;
            return rowCount;
        }

        @Override
        void close() {
            batches.close();
        }
    }
}
