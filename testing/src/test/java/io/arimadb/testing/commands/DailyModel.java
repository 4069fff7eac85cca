package io.arimadb.testing.commands;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.hipparchus.linear.ArrayRealVector;
import org.hipparchus.linear.MatrixUtils;
import org.hipparchus.linear.QRDecomposition;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;

/**
 * An oracle for {@code (2,0,0)(0,1,1)[24]} that shares no code with the estimator or the Kalman filter. A missing reading
 * is NaN, and must lie between two readings.
 */
record DailyModel(double firstAr, double secondAr, double seasonalMa) {
    private static final int PERIOD = 24;
    private static final int CONDITIONING_ROW_COUNT = PERIOD + 2;

    double computeInterpolatedVariance(double[] readings) {
        RealVector residuals = computeResiduals(interpolateReadings(readings));
        return residuals.dotProduct(residuals) / (readings.length - CONDITIONING_ROW_COUNT);
    }

    /**
     * Returns the sum of a Kalman filter's squared standardized errors. It equals the minimum of the conditional sum of
     * squares over the missing values, in which the residuals are linear.
     */
    double computeFilteredSumOfSquares(double[] readings) {
        int[] missingRows = IntStream.range(0, readings.length)
                .filter(row -> Double.isNaN(readings[row]))
                .toArray();
        RealMatrix responses = MatrixUtils.createRealMatrix(readings.length, missingRows.length);
        for (int column = 0; column < missingRows.length; column++) {
            double[] impulse = new double[readings.length];
            impulse[missingRows[column]] = 1;
            responses.setColumnVector(column, computeResiduals(impulse));
        }
        RealVector residuals = computeResiduals(interpolateReadings(readings));
        RealVector smallest = residuals.subtract(
                responses.operate(new QRDecomposition(responses).getSolver().solve(residuals)));
        return smallest.dotProduct(smallest);
    }

    private static double[] interpolateReadings(double[] readings) {
        double[] values = new double[readings.length];
        Arrays.setAll(
                values,
                row -> Double.isNaN(readings[row]) ? (readings[row - 1] + readings[row + 1]) / 2 : readings[row]);
        return values;
    }

    private RealVector computeResiduals(double[] values) {
        double[] residuals = new double[values.length];
        for (int row = CONDITIONING_ROW_COUNT; row < values.length; row++) {
            residuals[row] = (values[row] - values[row - PERIOD])
                    - firstAr * (values[row - 1] - values[row - 1 - PERIOD])
                    - secondAr * (values[row - 2] - values[row - 2 - PERIOD])
                    - seasonalMa * residuals[row - PERIOD];
        }
        return new ArrayRealVector(residuals, false);
    }
}
