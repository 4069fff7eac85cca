package io.arimadb.sql.query.duckdb;

import com.google.common.collect.Iterators;
import io.arimadb.common.Blocking;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.storage.RowBatch;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One pass over the rows of a {@link ScanSource}. */
public abstract class Scan {
    private Scan() {}

    /** Returns a scan of rows whose values have the Java classes that {@link PgType} specifies. */
    public static Scan ofRows(Stream<List<@Nullable Object>> rows) {
        return new RowScan(rows);
    }

    /** Returns a scan of stored rows, which closes {@code cursor}. */
    public static Scan ofBatches(io.arimadb.coordinator.table.RowCursor cursor) {
        return new BatchScan(Stream.generate(() -> Optional.ofNullable(cursor.readBatch()))
                .takeWhile(Optional::isPresent)
                .map(Optional::get)
                .onClose(cursor::close));
    }

    public static Scan ofBatches(Stream<RowBatch> batches) {
        return new BatchScan(batches);
    }

    /** Returns a cursor that reads this scan without DuckDB. */
    public RowCursor toCursor() {
        Iterator<List<@Nullable Object>> rows = getRows();
        return new RowCursor() {
            private List<@Nullable Object> row = List.of();

            @Override
            public boolean next() {
                if (Thread.currentThread().isInterrupted()) {
                    throw Blocking.toCanceled(new InterruptedException());
                }
                boolean hasRow = rows.hasNext();
                row = hasRow ? rows.next() : List.of();
                return hasRow;
            }

            @Override
            public @Nullable Object getValue(int columnIndex) {
                return row.get(columnIndex);
            }

            @Override
            public Optional<Iterator<RowBatch>> findBatches() {
                return Scan.this.findBatches();
            }

            @Override
            public void close() {
                Scan.this.close();
            }
        };
    }

    /** Returns the remaining rows. */
    public abstract Iterator<List<@Nullable Object>> getRows();

    /** Returns the same rows as batches, if they are stored rows. */
    public Optional<Iterator<RowBatch>> findBatches() {
        return Optional.empty();
    }

    /** Writes at most {@code capacity} rows and returns their count, which is 0 only at the end. */
    abstract int writeRows(List<VectorWriter> writers, int capacity);

    public abstract void close();

    private static final class RowScan extends Scan {
        private final Stream<List<@Nullable Object>> stream;
        private final Iterator<List<@Nullable Object>> rows;

        RowScan(Stream<List<@Nullable Object>> stream) {
            this.stream = stream;
            this.rows = stream.iterator();
        }

        @Override
        public Iterator<List<@Nullable Object>> getRows() {
            return rows;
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
        public void close() {
            stream.close();
        }
    }

    private static final class BatchScan extends Scan {
        private final Stream<RowBatch> stream;
        private final Iterator<RowBatch> batches;
        private RowBatch batch = new RowBatch(List.of(), 0);
        private int nextRow;

        BatchScan(Stream<RowBatch> stream) {
            this.stream = stream;
            this.batches = stream.iterator();
        }

        @Override
        public Optional<Iterator<RowBatch>> findBatches() {
            return Optional.of(batches);
        }

        @Override
        public Iterator<List<@Nullable Object>> getRows() {
            return Iterators.concat(Iterators.transform(
                    batches,
                    rows -> IntStream.range(0, rows.getRowCount())
                            .mapToObj(index -> getRow(rows, index))
                            .iterator()));
        }

        private static List<@Nullable Object> getRow(RowBatch rows, int rowIndex) {
            List<@Nullable Object> row = new ArrayList<>(rows.getColumnCount());
            for (int column = 0; column < rows.getColumnCount(); column++) {
                row.add(ColumnTypes.getValue(rows.getColumn(column), rowIndex));
            }
            return row;
        }

        @Override
        int writeRows(List<VectorWriter> writers, int capacity) {
            if (nextRow == batch.getRowCount()) {
                if (!batches.hasNext()) {
                    return 0;
                }
                batch = batches.next();
                nextRow = 0;
            }
            int rowCount = Math.min(capacity, batch.getRowCount() - nextRow);
            for (int column = 0; column < writers.size(); column++) {
                writers.get(column).writeColumn(batch.getColumn(column), nextRow, rowCount);
            }
            nextRow += rowCount;
            return rowCount;
        }

        @Override
        public void close() {
            stream.close();
        }
    }
}
