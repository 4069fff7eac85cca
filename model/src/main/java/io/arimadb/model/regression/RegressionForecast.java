package io.arimadb.model.regression;

import io.arimadb.model.Transform;
import io.arimadb.model.forecast.ForecastStep;
import io.arimadb.model.series.SeriesRows;
import java.util.List;

/** Turns the forecasts of a regression's errors into those of its readings. */
public final class RegressionForecast {
    private RegressionForecast() {}

    /** Is told of each regressor without a finite value, in the order of the times. */
    @FunctionalInterface
    public interface MissingListener {
        MissingListener NONE = (_, _) -> {};

        void accept(long key, int columnIndex);
    }

    public static double[] predictEffects(Design design, double[] coefficients, long[] keys) {
        return predictEffects(design, coefficients, keys, MissingListener.NONE);
    }

    /**
     * Returns the regressors times their {@code coefficients} at each of {@code keys}. An effect is not finite where a regressor is missing.
     *
     * @param design has a table, unless its regression has no columns
     */
    public static double[] predictEffects(Design design, double[] coefficients, long[] keys, MissingListener listener) {
        SeriesRows rows = RegressionColumns.addColumns(SeriesRows.of(new double[keys.length]), keys, List.of());
        DesignReader reader = new DesignReader(design);
        double[] effects = new double[keys.length];
        for (int row = 0; row < keys.length; row++) {
            double[] regressors = reader.readRegressors(rows, row);
            for (int column = 0; column < design.getColumnCount(); column++) {
                if (!Double.isFinite(regressors[column])) {
                    listener.accept(keys[row], column);
                }
            }
            effects[row] = reader.combineRegressors(coefficients, 0, coefficients.length);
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
