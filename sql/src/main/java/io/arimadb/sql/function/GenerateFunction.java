package io.arimadb.sql.function;

import static io.arimadb.sql.query.relation.Parameter.createOptional;
import static io.arimadb.sql.query.relation.Parameter.createRequired;

import io.arimadb.expression.type.PgType;
import io.arimadb.model.generator.SeriesCollection;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.model.generator.SeriesSpec.Shape;
import io.arimadb.rpc.proto.SeriesSpecMessage;
import io.arimadb.sql.query.relation.FunctionAccess;
import io.arimadb.sql.query.relation.FunctionCall;
import io.arimadb.sql.query.relation.SqlFunction;
import java.util.List;

/** The function that creates a table with one or many synthetic series. */
final class GenerateFunction {
    static final SqlFunction<CreatedTable> GENERATE = new SqlFunction<>(
            "arima_generate",
            FunctionAccess.CHANGES_STATE,
            List.of(
                    createRequired("table_name", PgType.TEXT),
                    createRequired("row_count", PgType.INT8),
                    createOptional("ar", PgType.FLOAT8_ARRAY),
                    createOptional("d", PgType.INT4),
                    createOptional("ma", PgType.FLOAT8_ARRAY),
                    createOptional("seed", PgType.INT8),
                    createOptional("shuffle", PgType.BOOL),
                    createOptional("shape", PgType.TEXT),
                    createOptional("mean", PgType.FLOAT8),
                    createOptional("noise_scale", PgType.FLOAT8),
                    createOptional("series_count", PgType.INT4)),
            CreatedTable.ROW_TYPE,
            GenerateFunction::generateTable);

    private GenerateFunction() {}

    private static List<CreatedTable> generateTable(FunctionCall call) {
        String tableName = CreatedTable.checkName(call.getArgument("table_name", String.class));
        SeriesSpec series = new SeriesSpec(
                call.getArgument("row_count", Long.class),
                call.findArray("ar", Double.class).orElse(List.of()),
                call.findArgument("d", Integer.class).orElse(0),
                call.findArray("ma", Double.class).orElse(List.of()),
                call.findArgument("mean", Double.class).orElse(0.0),
                call.findArgument("noise_scale", Double.class).orElse(1.0),
                call.findArgument("seed", Long.class).orElse(1L),
                call.findArgument("shuffle", Boolean.class).orElse(false),
                call.findEnum("shape", Shape.class).orElse(Shape.ARIMA));
        int seriesCount = call.findArgument("series_count", Integer.class)
                .map(count -> new SeriesCollection(series, count).seriesCount())
                .orElse(0);
        ProgressNotices notices = new ProgressNotices(call.scope().getContext());
        call.scope()
                .getTransaction()
                .generateTable(
                        tableName,
                        toMessage(series).setSeriesCount(seriesCount).build(),
                        rowCount -> notices.reportProgress(
                                "%s: %d of %d rows written".formatted(tableName, rowCount, series.rowCount())));
        return List.of(new CreatedTable(tableName, series.rowCount()));
    }

    private static SeriesSpecMessage.Builder toMessage(SeriesSpec series) {
        return SeriesSpecMessage.newBuilder()
                .setRowCount(series.rowCount())
                .addAllAr(series.ar())
                .setD(series.d())
                .addAllMa(series.ma())
                .setMean(series.mean())
                .setNoiseScale(series.noiseScale())
                .setSeed(series.seed())
                .setShuffle(series.shuffle())
                .setShape(SeriesSpecMessage.Shape.valueOf(series.shape().name()));
    }
}
