package io.arimadb.model.regression;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.Transform;
import io.arimadb.model.forecast.ForecastStep;
import io.arimadb.model.series.SeriesRows;
import java.util.List;
import java.util.function.LongFunction;

/** Turns the forecasts of a regression's errors into those of its readings. */
public final class RegressionForecast {
    private RegressionForecast() {}

    /**
     * Returns the regressors times their {@code coefficients} at each of {@code keys}, or throws {@code NULL_VALUE_NOT_ALLOWED} with a missing value.
     *
     * @param design has a table unless {@code spec} has no columns
     * @param tableName that of this table
     */
    public static double[] predictEffects(
            RegressionSpec spec,
            Design design,
            double[] coefficients,
            long[] keys,
            String tableName,
            LongFunction<String> keyFormatter) {
        SeriesRows rows = RegressionColumns.addColumns(SeriesRows.of(new double[keys.length]), keys, List.of());
        DesignReader reader = new DesignReader(design);
        double[] effects = new double[keys.length];
        for (int row = 0; row < keys.length; row++) {
            double[] regressors = reader.readRegressors(rows, row);
            for (int column = 0; column < design.getColumnCount(); column++) {
                if (!Double.isFinite(regressors[column])) {
                    throw new ArimadbException(
                            ErrorCode.NULL_VALUE_NOT_ALLOWED,
                            "regressor \"%s\" of table \"%s\" has no finite value at time %s, which is step %d of the forecast; supply one, name another future_table, or lower steps"
                                    .formatted(
                                            spec.columnNames().get(column),
                                            tableName,
                                            keyFormatter.apply(keys[row]),
                                            row + 1));
                }
            }
            effects[row] = reader.combineRegressors(coefficients);
        }
        return effects;
    }

    /** As above, but an effect is not finite where a regressor is missing. */
    public static double[] predictEffects(Design design, double[] coefficients, long[] keys) {
        SeriesRows rows = RegressionColumns.addColumns(SeriesRows.of(new double[keys.length]), keys, List.of());
        DesignReader reader = new DesignReader(design);
        double[] effects = new double[keys.length];
        for (int row = 0; row < keys.length; row++) {
            reader.readRegressors(rows, row);
            effects[row] = reader.combineRegressors(coefficients);
        }
        return effects;
    }

    /** Adds {@code effect} to a step of the errors, and inverts {@code transform}. The forecast is then the median. */
    public static ForecastStep toReading(ForecastStep error, double effect, Transform transform) {
        return new ForecastStep(
                error.step(),
                transform.invert(error.forecast() + effect),
                transform.invertDeviation(error.forecast() + effect, error.standardError()),
                transform.invert(error.lowerBound() + effect),
                transform.invert(error.upperBound() + effect));
    }
}
