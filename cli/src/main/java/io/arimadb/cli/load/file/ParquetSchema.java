package io.arimadb.cli.load.file;

import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;

/**
 * What the footer of a Parquet file declares and DuckDB's type names omit. Positions of columns count from 1.
 *
 * @param wideDecimalPositions the columns with a precision above 38, which DuckDB converts to doubles without rounding them correctly
 * @param legacyTimestampPositions the columns of INT96, or of a timestamp without a logical type
 */
record ParquetSchema(
        Set<Integer> wideDecimalPositions,
        Set<Integer> legacyTimestampPositions,
        boolean isFromSpark,
        boolean isFromArrow) {
    private static final String ELEMENTS_QUERY = """
            SELECT coalesce(num_children, 0)::BIGINT,
                coalesce("precision" > 38, false)::BIGINT,
                coalesce(type = 'INT96' OR (starts_with(converted_type, 'TIMESTAMP') AND logical_type IS NULL), false)::BIGINT
            FROM parquet_schema(%s)""";

    private static final String WRITER_QUERY = """
            SELECT count(*) FILTER (key = 'org.apache.spark.sql.parquet.row.metadata'::BLOB), count(*) FILTER (key = 'ARROW:schema'::BLOB)
            FROM parquet_kv_metadata(%s)""";

    /** {@code queryRunner} returns the columns of a query, which have the given types. */
    static ParquetSchema read(Path path, BiFunction<String, List<ColumnType>, List<ColumnVector>> queryRunner) {
        String source = EmbeddedDuckDb.quotePath(path);
        List<ColumnVector> elements = queryRunner.apply(
                ELEMENTS_QUERY.formatted(source), List.of(ColumnType.BIGINT, ColumnType.BIGINT, ColumnType.BIGINT));
        Set<Integer> wideDecimalPositions = new HashSet<>();
        Set<Integer> legacyTimestampPositions = new HashSet<>();
        int position = 0;
        long descendantCount = 0;
        // The elements are a tree in depth-first order, after its root.
        for (int index = 1; index < elements.getFirst().size(); index++) {
            if (descendantCount == 0) {
                position++;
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
        List<ColumnVector> keyCounts =
                queryRunner.apply(WRITER_QUERY.formatted(source), List.of(ColumnType.BIGINT, ColumnType.BIGINT));
        return new ParquetSchema(
                wideDecimalPositions,
                legacyTimestampPositions,
                keyCounts.getFirst().getLongs()[0] > 0,
                keyCounts.getLast().getLongs()[0] > 0);
    }
}
