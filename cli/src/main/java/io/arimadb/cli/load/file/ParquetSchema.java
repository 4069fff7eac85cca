package io.arimadb.cli.load.file;

import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;

/**
 * What the footer of a Parquet file declares and DuckDB's type names omit. Positions of columns count from 1.
 *
 * @param names of the columns. DuckDB renames those that differ only in case
 * @param arrowFields by the name of a column
 * @param wideDecimalPositions the columns with a precision above 38, which DuckDB converts to doubles without rounding them correctly
 * @param legacyTimestampPositions the columns of INT96, or of a timestamp without a logical type
 */
record ParquetSchema(
        List<String> names,
        Map<String, ArrowField> arrowFields,
        Set<Integer> wideDecimalPositions,
        Set<Integer> legacyTimestampPositions,
        boolean isFromSpark,
        boolean isFromArrow,
        boolean isExport) {
    private static final String ELEMENTS_QUERY = """
            SELECT coalesce(num_children, 0)::BIGINT,
                coalesce("precision" > 38, false)::BIGINT,
                coalesce(type = 'INT96' OR (starts_with(converted_type, 'TIMESTAMP') AND logical_type IS NULL), false)::BIGINT,
                name
            FROM parquet_schema(%s)""";

    private static final String WRITER_QUERY = """
            SELECT count(*) FILTER (key = 'org.apache.spark.sql.parquet.row.metadata'::BLOB), count(*) FILTER (key = 'ARROW:schema'::BLOB),
                coalesce(any_value(value::VARCHAR) FILTER (key = 'ARROW:schema'::BLOB), ''), count(*) FILTER (key = '%s'::BLOB)
            FROM parquet_kv_metadata(%s)""";

    /** {@code queryRunner} returns the columns of a query, which have the given types. */
    static ParquetSchema read(Path path, BiFunction<String, List<ColumnType>, List<ColumnVector>> queryRunner) {
        String source = EmbeddedDuckDb.quotePath(path);
        List<ColumnVector> elements = queryRunner.apply(
                ELEMENTS_QUERY.formatted(source),
                List.of(ColumnType.BIGINT, ColumnType.BIGINT, ColumnType.BIGINT, ColumnType.TEXT));
        List<String> names = new ArrayList<>();
        Set<Integer> wideDecimalPositions = new HashSet<>();
        Set<Integer> legacyTimestampPositions = new HashSet<>();
        int position = 0;
        long descendantCount = 0;
        // The elements are a tree in depth-first order, after its root.
        for (int index = 1; index < elements.getFirst().size(); index++) {
            if (descendantCount == 0) {
                position++;
                names.add(elements.get(3).getText(index));
            } else {
                descendantCount--;
            }
            descendantCount += elements.get(0).getLongs()[index];
            if (elements.get(1).getLongs()[index] != 0) {
                wideDecimalPositions.add(position);
            }
            if (elements.get(2).getLongs()[index] != 0) {
                legacyTimestampPositions.add(position);
            }
        }
        List<ColumnVector> writerColumns = queryRunner.apply(
                WRITER_QUERY.formatted(EmbeddedDuckDb.EXPORT_METADATA_KEY, source),
                List.of(ColumnType.BIGINT, ColumnType.BIGINT, ColumnType.TEXT, ColumnType.BIGINT));
        Map<String, ArrowField> arrowFields;
        try {
            arrowFields = ArrowField.parseSchema(writerColumns.get(2).getText(0));
        } catch (RuntimeException e) {
            throw new InvalidInputException("cannot read %s: its metadata ARROW:schema is malformed", path);
        }
        return new ParquetSchema(
                names,
                arrowFields,
                wideDecimalPositions,
                legacyTimestampPositions,
                writerColumns.get(0).getLongs()[0] > 0,
                writerColumns.get(1).getLongs()[0] > 0,
                writerColumns.get(3).getLongs()[0] > 0);
    }

    ArrowField getArrowField(int position) {
        return arrowFields.getOrDefault(names.get(position - 1), ArrowField.PLAIN);
    }
}
