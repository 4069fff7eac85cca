package io.arimadb.sql.function;

import com.google.common.base.Ascii;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.coordinator.fit.SeriesAnalyses;
import io.arimadb.coordinator.layout.SeriesDefects;
import io.arimadb.coordinator.option.SearchOption.Scope;
import io.arimadb.coordinator.option.SearchOptions;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.model.gaps.Defect;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.rpc.search.SeriesOccurrences;
import io.arimadb.sql.query.relation.FunctionAccess;
import io.arimadb.sql.query.relation.FunctionCall;
import io.arimadb.sql.query.relation.Parameter;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.sql.query.relation.SqlFunction;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code arima_gaps}, which lists the gaps and the duplicate times of a series. */
final class GapsFunction {
    private static final int MAX_ROW_COUNT = 100_000;
    private static final Parameter MAX_ROWS = Parameter.createOptional("max_rows", PgType.INT4);

    static final SqlFunction<Row> GAPS = new SqlFunction<>(
            "arima_gaps",
            FunctionAccess.READS_CATALOG.withSourceTable(SearchArguments::getSourceTableName),
            SearchArguments.appendOptions(
                    Scope.TIMES,
                    SearchArguments.SOURCE_TABLE,
                    SearchArguments.VALUE_COLUMN,
                    SearchArguments.toParameter(SearchOptions.TIME_FROM),
                    SearchArguments.toParameter(SearchOptions.TIME_TO),
                    MAX_ROWS),
            createRowType(PgType.TEXT, PgType.TEXT),
            new SqlFunction.TimeColumns<>(
                    call -> ColumnTypes.toPgType(getKeyType(call)),
                    timeType -> createRowType(timeType, PgType.TEXT),
                    GapsFunction::resolveRowType,
                    List.of()),
            call -> getSchema(call).hasSeriesColumn() ? streamSeriesRows(call) : SqlFunction.Rows.of(listRows(call)));

    record Row(@Nullable Object seriesId, Defect defect, TimeConverter converter) {
        long getCount(Defect.Kind kind) {
            return defect.kind() == kind ? defect.count() : 0;
        }
    }

    private GapsFunction() {}

    /** The id is the last column, and a table of one series has none unless the statement was prepared without its name. */
    private static RowType<Row> createRowType(PgType timeType, PgType idType) {
        return SeriesIds.appendColumn(createRowType(timeType), idType, Row::seriesId);
    }

    private static RowType<Row> resolveRowType(FunctionCall call) {
        TableSchema schema = getSchema(call);
        PgType timeType = ColumnTypes.toPgType(getKeyType(call));
        return schema.hasSeriesColumn()
                ? createRowType(
                        timeType, ColumnTypes.toPgType(schema.getSeriesColumn().type()))
                : createRowType(timeType);
    }

    private static RowType<Row> createRowType(PgType timeType) {
        return new RowType<Row>()
                .withColumn(
                        "kind",
                        PgType.TEXT,
                        row -> Ascii.toLowerCase(row.defect.kind().name()))
                .withColumn("first_time", timeType, row -> row.converter.castKey(row.defect.firstKey(), timeType))
                .withColumn("last_time", timeType, row -> row.converter.castKey(row.defect.lastKey(), timeType))
                .withColumn("missing_count", PgType.INT8, row -> row.getCount(Defect.Kind.GAP))
                .withColumn("reading_count", PgType.INT8, row -> row.getCount(Defect.Kind.DUPLICATE));
    }

    private static TableSchema getSchema(FunctionCall call) {
        return call.scope()
                .getTables()
                .getTable(SearchArguments.getSourceTableName(call))
                .schema();
    }

    private static ColumnType getKeyType(FunctionCall call) {
        return getSchema(call).getTimeColumn().type();
    }

    private static Optional<Integer> findMaxRows(FunctionCall call) {
        Optional<Integer> maxRows = call.findArgument(MAX_ROWS.name(), Integer.class);
        int maxCount = maxRows.orElse(MAX_ROW_COUNT);
        if (maxCount < 1 || maxCount > MAX_ROW_COUNT) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "max_rows is %d, but must be from 1 to %d".formatted(maxCount, MAX_ROW_COUNT));
        }
        return maxRows;
    }

    /** The rows are computed as they are read, so only each series has a limit. */
    private static SqlFunction.Rows<Row> streamSeriesRows(FunctionCall call) {
        StatementScope scope = call.scope();
        Optional<Integer> maxRows = findMaxRows(call);
        SearchRequest request = SearchArguments.createRequest(call, "(0,0,0)");
        TableSnapshot table = FitEachFunction.pinKeyedTable(scope, request.tableName());
        var converter = new TimeConverter(getKeyType(call), scope.getContext().getTimeZone());
        return new SqlFunction.Rows<>(table.series().size(), () -> {
            Stream<SeriesAnalyses.Result<SeriesAnalyses.GapList>> results = scope.getCoordinator()
                    .getSeriesAnalyses()
                    .listDefects(request, table, maxRows.orElse(MAX_ROW_COUNT));
            return SeriesModels.flattenLazily(
                    Streams.stream(warnAtEnd(results.iterator(), scope.getContext()::sendWarning))
                            .onClose(results::close),
                    series -> {
                        SeriesAnalyses.GapList gaps = series.value();
                        if (gaps == null) {
                            throw new ArimadbException(
                                    ErrorCode.INVALID_SERIES,
                                    "series %s: %s".formatted(series.seriesId(), series.error()));
                        }
                        SeriesDefects defects = gaps.defects();
                        if (maxRows.isEmpty() && defects.gapCount() > MAX_ROW_COUNT) {
                            throw createLimitError(
                                    "series %s has %d gaps".formatted(series.seriesId(), defects.gapCount()));
                        }
                        return Iterators.transform(
                                defects.earliest().iterator(), defect -> new Row(series.seriesId(), defect, converter));
                    });
        });
    }

    /** Returns {@code results}, after the last of which one warning counts the series without a regular interval. */
    private static Iterator<SeriesAnalyses.Result<SeriesAnalyses.GapList>> warnAtEnd(
            Iterator<SeriesAnalyses.Result<SeriesAnalyses.GapList>> results, Consumer<String> warningListener) {
        return new AbstractIterator<>() {
            private final SeriesOccurrences irregularSeries = new SeriesOccurrences();
            private long seriesCount;

            @Override
            protected SeriesAnalyses.@Nullable Result<SeriesAnalyses.GapList> computeNext() {
                if (!results.hasNext()) {
                    irregularSeries
                            .formatWarning(seriesCount, "no list of gaps")
                            .ifPresent(warningListener);
                    return endOfData();
                }
                SeriesAnalyses.Result<SeriesAnalyses.GapList> series = results.next();
                seriesCount++;
                if (series.value() instanceof SeriesAnalyses.GapList gaps
                        && !gaps.warning().isEmpty()) {
                    irregularSeries.addSeries(series.seriesId(), gaps.warning());
                }
                return series;
            }
        };
    }

    private static ArimadbException createLimitError(String totals) {
        return new ArimadbException(
                ErrorCode.LIMIT_EXCEEDED,
                "%s, but arima_gaps lists at most %d; narrow time_from and time_to, or set max_rows to list the earliest"
                        .formatted(totals, MAX_ROW_COUNT));
    }

    private static List<Row> listRows(FunctionCall call) {
        StatementScope scope = call.scope();
        Optional<Integer> maxRows = findMaxRows(call);
        int maxCount = maxRows.orElse(MAX_ROW_COUNT);
        // The times on the grid are the same whichever reading stands for a duplicate time.
        SearchRequest series = SearchArguments.createRequest(call, "(0,0,0)")
                .withArgument(SearchOptions.ON_DUPLICATE, OnDuplicate.MIN);
        var converter = new TimeConverter(getKeyType(call), scope.getContext().getTimeZone());
        SeriesDefects defects = scope.computeRows(
                "a list of gaps",
                maxCount,
                () -> scope.getFits().listDefects(series, maxCount, scope.getContext()::sendWarning));
        if (defects.gapCount() + defects.duplicateCount() > maxCount) {
            String totals = "the series has %d gaps and %d duplicate times"
                    .formatted(defects.gapCount(), defects.duplicateCount());
            if (maxRows.isEmpty()) {
                throw createLimitError(totals);
            }
            scope.getContext().sendNotice("%s; these are the earliest %d".formatted(totals, maxCount));
        }
        return Lists.transform(defects.earliest(), defect -> new Row(null, defect, converter));
    }
}
