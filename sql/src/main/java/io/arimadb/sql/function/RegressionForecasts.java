package io.arimadb.sql.function;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.fit.Forecast;
import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.model.FittedModel;
import io.arimadb.model.regression.RegressionForecast;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.storage.ColumnType;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Completes the forecasts of regressions' errors with the future values of their regressors. */
final class RegressionForecasts {
    private final RegressorReader reader;
    private final @Nullable String futureTableName;

    /** @param futureTableName null for the table from which a fit took its regressors */
    RegressionForecasts(StatementScope scope, ReadView tables, @Nullable String futureTableName) {
        reader = new RegressorReader(scope, tables, futureTableName);
        this.futureTableName = futureTableName;
    }

    /**
     * Returns the forecast of the readings of a fit of {@code request}, which is {@code errors} itself unless it has a regression.
     *
     * @param seriesId null unless the fit is of a series that has an id
     */
    Forecast addRegression(
            SearchRequest request, @Nullable Object seriesId, Supplier<FittedModel> model, Forecast errors) {
        RegressionSpec spec = request.regression();
        boolean hasColumns = spec != null && !spec.columnNames().isEmpty();
        if (futureTableName != null && !hasColumns) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "the model has no regressors, so omit future_table");
        }
        if (spec == null) {
            return errors;
        }
        long[] keys = errors.listKeys();
        ColumnType timeType = errors.timeColumnType();
        double[] effects = reader.computeEffects(
                new RegressorReader.Series(
                        request,
                        seriesId,
                        timeType,
                        errors.grid(),
                        model.get().regression().coefficients()),
                keys,
                (key, column) -> {
                    throw new ArimadbException(
                            ErrorCode.NULL_VALUE_NOT_ALLOWED,
                            "regressor \"%s\" of table \"%s\" has no finite value at time %s, which is step %d of the forecast; supply one, name another future_table, or lower steps"
                                    .formatted(
                                            spec.columnNames().get(column),
                                            reader.getTableName(request),
                                            timeType.formatKey(key),
                                            Arrays.binarySearch(keys, key) + 1));
                });
        return errors.withSteps(IntStream.range(0, keys.length)
                .mapToObj(index ->
                        RegressionForecast.toReading(errors.steps().get(index), effects[index], spec.transform()))
                .toList());
    }

    /** Returns the statement's snapshot of the table that {@code spec} names, or null. Reserves the memory of reading it. */
    static @Nullable TableSnapshot pinRegressorTable(
            StatementScope scope, ReadView view, @Nullable RegressionSpec spec) {
        String name = spec == null ? null : spec.tableName();
        if (spec == null || name == null) {
            return null;
        }
        RegressorReader.reserveTable(
                scope, view.getTable(name), spec.columnNames().size());
        return scope.pinCommittedTable(view, name);
    }
}
