package io.arimadb.cli.load.file;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.common.ArimadbException;
import io.arimadb.sql.query.duckdb.FileDatabase;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A Parquet file. DuckDB decodes it. */
final class ParquetFile implements InputFile {
    private static final long MIN_CELLS_PER_PART = 1 << 19;
    /** Each core has three parts in memory, and a cell of a short text takes 64 bytes. Together they take up to a quarter of the heap. */
    private static final long MAX_CELLS_PER_PART = Math.max(
            MIN_CELLS_PER_PART,
            Runtime.getRuntime().maxMemory() / Runtime.getRuntime().availableProcessors() / (3 * 64 * 4));
    /** A query visits every row group of the file, and each visit takes as long as decoding a quarter of this many cells. */
    private static final long CELLS_PER_ROW_GROUP = 1500;

    private static final Supplier<FileDatabase> DATABASE =
            Suppliers.memoize(() -> new FileDatabase(SharedTexts.INSTANCE::shareTexts));
    private static final String ROW_NUMBER_COLUMN = "file_row_number";

    private final Path path;
    private final String source;
    private final List<String> header = new ArrayList<>();
    private final List<ParquetColumn> columns = new ArrayList<>();
    private final BitSet periodColumns = new BitSet();
    private List<Row> sample = new ArrayList<>();
    private final boolean isExport;
    private final long byteCount;
    private final long[] groupRowCounts;
    private final long rowCount;

    ParquetFile(Path path, FileOptions options) throws IOException {
        this.path = path;
        source = EmbeddedDuckDb.quotePath(path) + ", hive_partitioning = false";
        byteCount = Files.size(path);
        List<ColumnVector> description =
                readColumns("DESCRIBE FROM read_parquet(" + source + ")", List.of(ColumnType.TEXT, ColumnType.TEXT), 0);
        ParquetSchema schema = ParquetSchema.read(path, (sql, types) -> readColumns(sql, types, 0));
        isExport = schema.isExport();
        for (int index = 0; index < description.getFirst().size(); index++) {
            header.add(schema.names().get(index));
            columns.add(
                    ParquetColumn.of(index + 1, description.getLast().getText(index), schema, options.parquetTimes));
            periodColumns.set(index, schema.getArrowField(index + 1).periodFrequency() != null);
        }
        groupRowCounts = readColumns(
                        "SELECT row_group_num_rows::BIGINT FROM parquet_metadata(%s) WHERE column_id = 0 ORDER BY row_group_id"
                                .formatted(EmbeddedDuckDb.quotePath(path)),
                        List.of(ColumnType.BIGINT),
                        0)
                .getFirst()
                .copyLongs();
        rowCount = Arrays.stream(groupRowCounts).sum();
        long countedRowCount = readColumns(
                        "SELECT count(*) FROM read_parquet(" + source + ")", List.of(ColumnType.BIGINT), 1)
                .getFirst()
                .getLongs()[0];
        if (rowCount != countedRowCount) {
            throw new InvalidInputException(
                    "cannot read %s: it has %d rows, but its row groups have %d", path, countedRowCount, rowCount);
        }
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
    public boolean isExport() {
        return isExport;
    }

    @Override
    public void releaseSample() {
        sample = sample.stream().limit(1).toList();
    }

    @Override
    public Optional<ChronoUnit> findDurationUnit(int column) {
        return Optional.ofNullable(columns.get(column).durationUnit());
    }

    @Override
    public boolean isPeriod(int column) {
        return periodColumns.get(column);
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
    public boolean isApproximated(int column) {
        return columns.get(column).isApproximated();
    }

    @Override
    public boolean hasUnknownZone(int column) {
        return columns.get(column).hasUnknownZone();
    }

    @Override
    public String describeLocation(Row row) {
        return path + ", row " + row.number();
    }

    @Override
    public boolean hasRandomAccess() {
        return true;
    }

    /** A part decodes its row groups from their start, so parts end where those do. Small groups share a part. */
    @Override
    public void visitParts(Predicate<FilePart> visitor) {
        long maxPartRowCount = Math.ceilDiv(
                Math.clamp(CELLS_PER_ROW_GROUP * groupRowCounts.length, MIN_CELLS_PER_PART, MAX_CELLS_PER_PART),
                header.size());
        long start = 0;
        for (int index = 0; index < groupRowCounts.length; ) {
            long end = start + groupRowCounts[index++];
            while (index < groupRowCounts.length && end + groupRowCounts[index] - start <= maxPartRowCount) {
                end += groupRowCounts[index++];
            }
            for (long partCount = Math.ceilDiv(end - start, maxPartRowCount); partCount > 0; partCount--) {
                long partEnd = start + (end - start) / partCount;
                if (!visitor.test(new Part(start, partEnd))) {
                    return;
                }
                start = partEnd;
            }
        }
    }

    private List<ColumnVector> readColumns(String sql, List<ColumnType> types, int expectedRowCount) {
        try {
            return DATABASE.get().readColumns(sql, types, expectedRowCount);
        } catch (ArimadbException e) {
            throw new InvalidInputException("cannot read %s: %s", path, e.getMessage());
        }
    }

    private Row markInvalidBytes(Row row) {
        Row result = row;
        for (int column = 0; column < columns.size(); column++) {
            if (columns.get(column).isBinary() && row.getCell(column).indexOf(0) >= 0) {
                result = result.addDefect(column, Row.Defect.INVALID_BYTES);
            }
        }
        return result;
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
            CellTable cells = readCells(Set.of());
            for (int row = 0; row < cells.getRowCount(); row++) {
                consumer.accept(markInvalidBytes(cells.getRow(row).copyCells()));
            }
        }

        @Override
        public Optional<CellTable> readCells(int columnCount) {
            return readCells(columnCount, Set.of());
        }

        @Override
        public Optional<CellTable> readCells(int columnCount, Set<Integer> unusedColumns) {
            return columnCount == columns.size() ? Optional.of(readCells(unusedColumns)) : Optional.empty();
        }

        private CellTable readCells(Set<Integer> unusedColumns) {
            // A column of the file can hide DuckDB's row numbers. OFFSET is slower, since it reads the skipped rows.
            String selection = header.stream().anyMatch(ROW_NUMBER_COLUMN::equalsIgnoreCase)
                    ? "LIMIT %s OFFSET %s".formatted(endRow - startRow, startRow)
                    : "WHERE %1$s >= %2$s AND %1$s < %3$s".formatted(ROW_NUMBER_COLUMN, startRow, endRow);
            String expressions = IntStream.range(0, columns.size())
                    .mapToObj(index ->
                            unusedColumns.contains(index) && columns.get(index).type() == ColumnType.TEXT
                                    ? "''"
                                    : columns.get(index).expression())
                    .collect(joining(", "));
            ParquetCells cells = new ParquetCells(
                    columns,
                    readColumns(
                            "SELECT %s FROM read_parquet(%s) %s".formatted(expressions, source, selection),
                            Lists.transform(columns, ParquetColumn::getVectorType),
                            (int) (endRow - startRow)),
                    startRow + 1);
            if (cells.getRowCount() != endRow - startRow) {
                throw new InvalidInputException(
                        "cannot read %s: found %d of its rows %d to %d",
                        path, cells.getRowCount(), startRow + 1, endRow);
            }
            return cells;
        }
    }
}
