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

        void addForecast(double forecast, double actual) {
            double error = Math.abs(forecast - actual);
            absoluteErrors.accept(error);
            squaredErrors.accept(error * error);
            if (actual != 0) {
                relativeErrors.accept(error / Math.abs(actual));
            }
        }

        Accuracy build() {
            return new Accuracy(
                    relativeErrors.getCount() == 0 ? Double.NaN : 100 * relativeErrors.getAverage(),
                    absoluteErrors.getAverage(),
                    Math.sqrt(squaredErrors.getAverage()));
        }
    }
}
