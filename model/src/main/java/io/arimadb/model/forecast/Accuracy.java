package io.arimadb.model.forecast;

import java.util.DoubleSummaryStatistics;

/**
 * Mean absolute percentage error, mean absolute error and root mean squared error.
 *
 * @param mape in percent, over the non-zero values; NaN if there are none
 */
public record Accuracy(double mape, double mae, double rmse) {
    static final class Builder {
        private final DoubleSummaryStatistics relativeErrors = new DoubleSummaryStatistics();
        private final DoubleSummaryStatistics absoluteErrors = new DoubleSummaryStatistics();
        private final DoubleSummaryStatistics squaredErrors = new DoubleSummaryStatistics();

        /** Does nothing if either argument is NaN. */
        void addForecast(double forecast, double actual) {
            double error = Math.abs(forecast - actual);
            if (Double.isNaN(error)) {
                return;
            }
            absoluteErrors.accept(error);
            squaredErrors.accept(error * error);
            if (actual != 0) {
                relativeErrors.accept(error / Math.abs(actual));
            }
        }

        int getCount() {
            return (int) absoluteErrors.getCount();
        }

        Accuracy build() {
            if (getCount() == 0) {
                return new Accuracy(Double.NaN, Double.NaN, Double.NaN);
            }
            return new Accuracy(
                    relativeErrors.getCount() == 0 ? Double.NaN : 100 * relativeErrors.getAverage(),
                    absoluteErrors.getAverage(),
                    Math.sqrt(squaredErrors.getAverage()));
        }
    }
}
