package io.arimadb.cli.load.file;

import io.arimadb.cli.load.text.DecimalSeparator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** A Parquet file. Its values are read as text, which is exact, so that CSV's rules and messages apply to them. */
final class ParquetFile implements InputFile {
    private static final long CELLS_PER_PART = 1 << 19;
    private static final String ROW_NUMBER_COLUMN = "file_row_number";
    private static final Pattern NUMERIC_TYPE = Pattern.compile("FLOAT|DOUBLE|DECIMAL\\(.*\\)|U?(\\w+INT|INTEGER)");

    private final Path path;
    private final String source;
    private final List<String> header = new ArrayList<>();
    private final BitSet numericColumns = new BitSet();
    private final List<Row> sample = new ArrayList<>();
    private final long byteCount;
    private long rowCount;

    ParquetFile(Path path) throws IOException {
        this.path = path;
        source = EmbeddedDuckDb.quotePath(path) + ", hive_partitioning = false";
        byteCount = Files.size(path);
        EmbeddedDuckDb.runQuery(path, "DESCRIBE FROM read_parquet(" + source + ")", result -> {
            numericColumns.set(
                    header.size(), NUMERIC_TYPE.matcher(result.getString(2)).matches());
            header.add(result.getString(1));
        });
        EmbeddedDuckDb.runQuery(
                path, "SELECT count(*) FROM read_parquet(" + source + ")", result -> rowCount = result.getLong(1));
        new Part(0, SAMPLE_ROW_COUNT).readRows(sample::add);
    }

    @Override
    public Path getPath() {
        return path;
    }

    @Override
    public List<String> getHeader() {
        return header;
    }

    @Override
    public List<Row> getSample() {
        return sample;
    }

    @Override
    public Optional<DecimalSeparator> findConventionalSeparator() {
        return Optional.of(DecimalSeparator.POINT);
    }

    @Override
    public String describeLocation(Row row) {
        return path + ", row " + row.number();
    }

    @Override
    public boolean hasRandomAccess() {
        return true;
    }

    @Override
    public void visitParts(Predicate<FilePart> visitor) {
        long partRowCount = Math.ceilDiv(CELLS_PER_PART, header.size());
        long start = 0;
        while (start < rowCount && visitor.test(new Part(start, Math.min(rowCount, start + partRowCount)))) {
            start += partRowCount;
        }
    }

    private final class Part implements FilePart {
        private final long startRow;
        private final long endRow;

        Part(long startRow, long endRow) {
            this.startRow = startRow;
            this.endRow = endRow;
        }

        @Override
        public long getByteCount() {
            return Math.round((double) endRow / rowCount * byteCount)
                    - Math.round((double) startRow / rowCount * byteCount);
        }

        @Override
        public void readRows(Consumer<Row> consumer) {
            // A column of the file can hide DuckDB's row numbers. OFFSET is slower, since it reads the skipped rows.
            String selection = header.stream().anyMatch(ROW_NUMBER_COLUMN::equalsIgnoreCase)
                    ? "LIMIT %s OFFSET %s".formatted(endRow - startRow, startRow)
                    : "WHERE %1$s >= %2$s AND %1$s < %3$s".formatted(ROW_NUMBER_COLUMN, startRow, endRow);
            String sql =
                    "SELECT coalesce(COLUMNS(*)::VARCHAR, '') FROM read_parquet(%s) %s".formatted(source, selection);
            AtomicLong rowNumber = new AtomicLong(startRow);
            EmbeddedDuckDb.runQuery(path, sql, result -> {
                String[] cells = new String[header.size()];
                for (int index = 0; index < cells.length; index++) {
                    cells[index] = result.getString(index + 1);
                }
                consumer.accept(new Row(rowNumber.incrementAndGet(), Arrays.asList(cells), numericColumns::get));
            });
        }
    }
}
