package io.arimadb.testing.history;

import com.google.common.collect.Iterables;
import java.sql.Array;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code arima_fits}.
 *
 * @param columns the model columns that are not NULL, with a scalar as a list of one element; equality is bitwise
 */
record ObservedFit(
        long searchId,
        long fitId,
        String model,
        String status,
        @Nullable String error,
        Map<String, List<Double>> columns) {
    /** In the order of the estimator's coefficient vector, if there is at most one seasonal factor. */
    static final List<String> ESTIMATE_COLUMNS = List.of(
            "ar_params",
            "ma_params",
            "seasonal_ar_params",
            "seasonal_ma_params",
            "mean",
            "residual_variance",
            "log_likelihood");

    static final List<String> REQUIRED_COLUMNS = List.of(
            "ar_params",
            "ma_params",
            "ar_std_errors",
            "ma_std_errors",
            "residual_variance",
            "log_likelihood",
            "aic",
            "bic",
            "row_count",
            "gap_count",
            "chunk_count");

    private static final List<String> OTHER_COLUMNS =
            List.of("seasonal_ar_std_errors", "seasonal_ma_std_errors", "mean_std_error", "iteration_count");

    static ObservedFit read(ResultSet row) throws SQLException {
        Map<String, List<Double>> columns = new TreeMap<>();
        for (String name : Iterables.concat(ESTIMATE_COLUMNS, REQUIRED_COLUMNS, OTHER_COLUMNS)) {
            Object value = row.getObject(name);
            if (value instanceof Array array) {
                columns.put(name, Arrays.asList((Double[]) array.getArray()));
            } else if (value != null) {
                columns.put(name, List.of(row.getDouble(name)));
            }
        }
        return new ObservedFit(
                row.getLong("search_id"),
                row.getLong("fit_id"),
                row.getString("model"),
                row.getString("status"),
                row.getString("error"),
                columns);
    }

    boolean isComplete() {
        return status.equals("complete");
    }

    boolean isRunning() {
        return status.equals("running");
    }

    /** Returns -1 if {@code column} is NULL. */
    long getCount(String column) {
        return columns.getOrDefault(column, List.of(-1.0)).getFirst().longValue();
    }

    double[] getEstimates() {
        return ESTIMATE_COLUMNS.stream()
                .flatMap(name -> columns.getOrDefault(name, List.of()).stream())
                .mapToDouble(Double::doubleValue)
                .toArray();
    }

    @Override
    public String toString() {
        return "fit %d %s of search %d (%s)".formatted(fitId, model, searchId, error == null ? status : error);
    }
}
