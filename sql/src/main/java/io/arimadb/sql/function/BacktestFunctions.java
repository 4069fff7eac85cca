package io.arimadb.sql.function;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Streams;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.TaskGroup;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.fit.FitRow;
import io.arimadb.coordinator.fit.FitService;
import io.arimadb.coordinator.fit.FitStatus;
import io.arimadb.coordinator.fit.SeriesSearches;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.model.forecast.Backtest;
import io.arimadb.model.forecast.BacktestResult;
import io.arimadb.model.forecast.VarianceMode;
import io.arimadb.sql.query.relation.FunctionAccess;
import io.arimadb.sql.query.relation.FunctionCall;
import io.arimadb.sql.query.relation.Parameter;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.sql.query.relation.SqlFunction;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.sql.view.FitColumns;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The overloads of {@code arima_backtest} that score a whole search, or groups of the forecasts. */
final class BacktestFunctions {
    private static final Parameter SEARCH_ID = Parameter.createRequired("search_id", PgType.INT8);
    private static final Parameter GROUP_BY = Parameter.createOptional("group_by", PgType.TEXT);

    /** A driver bounds a user's computations itself. */
    private static final int MAX_CONCURRENT_FIT_COUNT = 4;

    /** @param group null for all forecasts */
    record ScoreRow(BacktestResult scores, BacktestResult.@Nullable Group group, TimeConverter converter) {}

    /** The scores of one fit, or if they are null, its error. */
    private record FitScoreRow(
            FitRow fit, @Nullable ScoreRow scores, @Nullable String error) {}

    private record Outcome(
            @Nullable BacktestResult result, @Nullable ArimadbException failure, List<String> warnings) {}

    static final SqlFunction<ScoreRow> GROUPED = new SqlFunction<>(
            ForecastFunctions.BACKTEST.name(),
            ForecastFunctions.BACKTEST.access(),
            appendGrouping(ForecastFunctions.BACKTEST.parameters()),
            createScoreType(PgType.TEXT),
            BacktestFunctions::backtestFit,
            new SqlFunction.TimeColumns<>(ForecastFunctions::getTimeType, BacktestFunctions::createScoreType));

    static final SqlFunction<?> OF_SEARCH = new SqlFunction<>(
            GROUPED.name(),
            FunctionAccess.READS_CATALOG.withSourceTable(
                    call -> listFits(call).getFirst().request().tableName()),
            Stream.concat(Stream.of(SEARCH_ID), GROUPED.parameters().stream().skip(1))
                    .toList(),
            createSearchType(PgType.TEXT),
            BacktestFunctions::backtestSearch,
            new SqlFunction.TimeColumns<>(
                    call -> ColumnTypes.toPgType(listFits(call).getFirst().timeColumnType()),
                    BacktestFunctions::createSearchType));

    private BacktestFunctions() {}

    static List<Parameter> appendGrouping(List<Parameter> parameters) {
        return Stream.concat(parameters.stream(), Stream.of(GROUP_BY)).toList();
    }

    static Backtest.Grouping getGrouping(FunctionCall call) {
        return call.findEnum(GROUP_BY.name(), Backtest.Grouping.class).orElse(Backtest.Grouping.NONE);
    }

    static Stream<ScoreRow> listRows(BacktestResult result, TimeConverter converter) {
        return result.groups().isEmpty()
                ? Stream.of(new ScoreRow(result, null, converter))
                : result.groups().stream().map(group -> new ScoreRow(group.scores(), group, converter));
    }

    static RowType<ScoreRow> createScoreType(PgType timeType) {
        return new RowType<ScoreRow>()
                .withColumn(
                        "origin",
                        PgType.INT4,
                        row -> row.group == null || row.group.origin() == 0 ? null : row.group.origin())
                .withColumn(
                        "step",
                        PgType.INT4,
                        row -> row.group == null || row.group.step() == 0 ? null : row.group.step())
                .withColumn(
                        "time",
                        timeType,
                        row -> row.group == null || row.group.origin() == 0
                                ? null
                                : row.converter.castKey(row.group.firstKey(), timeType))
                .withColumns(ForecastFunctions.BACKTEST.rowType(), _ -> true, ScoreRow::scores);
    }

    private static RowType<FitScoreRow> createSearchType(PgType timeType) {
        return new RowType<FitScoreRow>()
                .withColumns(FitColumns.ROW_TYPE, Set.of("fit_id", "model", "rank")::contains, FitScoreRow::fit)
                .withColumns(createScoreType(timeType), _ -> true, FitScoreRow::scores)
                .withColumn("error", PgType.TEXT, FitScoreRow::error);
    }

    private static List<FitRow> listFits(FunctionCall call) {
        return call.scope().getFits().getSearchFits(call.getArgument(SEARCH_ID.name(), Long.class));
    }

    private static List<ScoreRow> backtestFit(FunctionCall call) {
        StatementScope scope = call.scope();
        FitRow fit = scope.getFits().getCompleteFit(ForecastFunctions.getFitId(call));
        BacktestResult result = scope.computeRows(
                "a backtest",
                ForecastFunctions.createBacktest(call).countGroups(),
                () -> scope.getFits()
                        .runBacktest(
                                call.getActor(),
                                fit.fitId(),
                                ForecastFunctions.createBacktest(call),
                                ForecastFunctions.getVarianceMode(call),
                                scope.getContext()::sendWarning));
        return listRows(
                        result,
                        new TimeConverter(
                                fit.timeColumnType(), scope.getContext().getTimeZone()))
                .toList();
    }

    /** Lists the fits by rank. Fails if none can be scored, and sends the warnings of the first that can. */
    private static List<FitScoreRow> backtestSearch(FunctionCall call) {
        StatementScope scope = call.scope();
        List<FitRow> fits = listFits(call).stream()
                .sorted(Comparator.comparingInt(fit -> requireNonNullElse(fit.rank(), Integer.MAX_VALUE)))
                .toList();
        if (fits.stream().anyMatch(fit -> fit.status() == FitStatus.RUNNING)) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "search_id %1$d is still running; call arima_wait(%1$d) first"
                            .formatted(fits.getFirst().searchId()));
        }
        Backtest backtest = ForecastFunctions.createBacktest(call);
        VarianceMode varianceMode = ForecastFunctions.getVarianceMode(call);
        UserIdentity user = call.getActor();
        FitService service = scope.getPinnedFits(fits.getFirst());
        List<Outcome> outcomes = scope.computeRows(
                "a backtest",
                fits.size() * backtest.countGroups(),
                () -> TaskGroup.mapConcurrently(
                        fits,
                        MAX_CONCURRENT_FIT_COUNT,
                        fit -> catchFailure(
                                listener -> service.runBacktest(user, fit.fitId(), backtest, varianceMode, listener))));
        outcomes.stream()
                .filter(outcome -> outcome.result != null)
                .findFirst()
                .orElseThrow(() -> requireNonNull(outcomes.getFirst().failure))
                .warnings
                .forEach(scope.getContext()::sendWarning);
        TimeConverter converter = new TimeConverter(
                fits.getFirst().timeColumnType(), scope.getContext().getTimeZone());
        return Streams.zip(
                        fits.stream(),
                        outcomes.stream(),
                        (fit, outcome) -> outcome.result == null
                                ? Stream.of(new FitScoreRow(
                                        fit,
                                        null,
                                        requireNonNull(outcome.failure).getMessage()))
                                : listRows(outcome.result, converter).map(row -> new FitScoreRow(fit, row, null)))
                .flatMap(rows -> rows)
                .toList();
    }

    /** @param backtest takes the listener of its warnings */
    private static Outcome catchFailure(Function<Consumer<String>, BacktestResult> backtest) {
        List<String> warnings = new ArrayList<>();
        try {
            return new Outcome(backtest.apply(warnings::add), null, warnings);
        } catch (ArimadbException e) {
            return new Outcome(null, SeriesSearches.checkSeriesFailure(e), warnings);
        }
    }
}
