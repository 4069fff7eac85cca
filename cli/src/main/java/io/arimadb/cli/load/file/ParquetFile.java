package io.arimadb.cli.load.file;

import static java.util.stream.Collectors.joining;

import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.storage.ColumnType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A Parquet file. DuckDB decodes it. */
final class ParquetFile implements InputFile {
    private static final long CELLS_PER_PART = 1 << 19;
    private static final String ROW_NUMBER_COLUMN = "file_row_number";

    private final Path path;
    private final String source;
    private final List<String> header = new ArrayList<>();
    private final List<ParquetColumn> columns = new ArrayList<>();
    private final List<Row> sample = new ArrayList<>();
    private final long byteCount;
    private long rowCount;

    ParquetFile(Path path) throws IOException {
        this.path = path;
        source = EmbeddedDuckDb.quotePath(path) + ", hive_partitioning = false";
        byteCount = Files.size(path);
        EmbeddedDuckDb.runQuery(path, "DESCRIBE FROM read_parquet(" + source + ")", result -> {
            columns.add(ParquetColumn.of(header.size() + 1, result.getString(2)));
            header.add(result.getString(1));
        });
        EmbeddedDuckDb.runQuery(
                path, "SELECT count(*) FROM read_parquet(" + source + ")", result -> rowCount = result.getLong(1));
        new Part(0, Math.min(rowCount, SAMPLE_ROW_COUNT)).readRows(row -> sample.add(row.copyCells()));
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
    public Optional<ColumnType> findColumnType(int column) {
        return Optional.ofNullable(columns.get(column).type());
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
            CellTable cells = readCells();
            for (int row = 0; row < cells.getRowCount(); row++) {
                consumer.accept(cells.getRow(row).copyCells());
            }
        }

        @Override
        public Optional<CellTable> readCells(int columnCount) {
            return columnCount == columns.size() ? Optional.of(readCells()) : Optional.empty();
        }

        private CellTable readCells() {
            // A column of the file can hide DuckDB's row numbers. OFFSET is slower, since it reads the skipped rows.
            String selection = header.stream().anyMatch(ROW_NUMBER_COLUMN::equalsIgnoreCase)
                    ? "LIMIT %s OFFSET %s".formatted(endRow - startRow, startRow)
                    : "WHERE %1$s >= %2$s AND %1$s < %3$s".formatted(ROW_NUMBER_COLUMN, startRow, endRow);
            String expressions = columns.stream().map(ParquetColumn::expression).collect(joining(", "));
            ParquetCells cells = new ParquetCells(columns, startRow + 1);
            EmbeddedDuckDb.readChunks(
                    path,
                    "SELECT %s FROM read_parquet(%s) %s".formatted(expressions, source, selection),
                    cells::appendChunk);
            if (cells.getRowCount() != endRow - startRow) {
                throw new InvalidInputException(
                        "cannot read %s: found %d of its rows %d to %d",
                        path, cells.getRowCount(), startRow + 1, endRow);
            }
            return cells;
        }
    }
}
