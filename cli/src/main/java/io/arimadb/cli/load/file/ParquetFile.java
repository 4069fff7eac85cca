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
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** A Parquet file. Its values are read as text, which is exact, so that CSV's rules and messages apply to them. */
final class ParquetFile implements InputFile {
    private static final long CELLS_PER_PART = 1 << 19;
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
            String sql = """
                    SELECT file_row_number, coalesce(COLUMNS(* EXCLUDE file_row_number)::VARCHAR, '')
                    FROM read_parquet(%s, file_row_number = true) WHERE file_row_number >= %s AND file_row_number < %s
                    """.formatted(source, startRow, endRow);
            EmbeddedDuckDb.runQuery(path, sql, result -> {
                String[] cells = new String[header.size()];
                for (int index = 0; index < cells.length; index++) {
                    cells[index] = result.getString(index + 2);
                }
                consumer.accept(new Row(result.getLong(1) + 1, Arrays.asList(cells), numericColumns::get));
            });
        }
    }
}
