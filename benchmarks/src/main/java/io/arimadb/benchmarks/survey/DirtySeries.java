package io.arimadb.benchmarks.survey;

import io.arimadb.model.Order;
import io.arimadb.model.series.GapRule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;

/**
 * A simulation of an order with the defects of real meters.
 *
 * @param readings NaN where one is missing, but not at either end
 * @param jumps what the jumps inside long gaps have added to each reading
 */
record DirtySeries(double[] readings, double[] jumps, List<double[]> regressors) {
    /** Leaves room for the long gaps. */
    static final int MIN_ROW_COUNT = 3000;

    private static final double LEVEL = 230;

    /** That of {@link Defect#UNOBSERVED_PHASES} for a plain order. */
    private static final int DEFAULT_PERIOD = 48;

    enum Defect {
        /** An uncentered, slow regressor with a weak effect. */
        WEAK_REGRESSOR,
        /** A rare indicator with a large effect on the readings after a few gaps. */
        INDICATOR,
        /** A stretch that repeats one value. */
        STUCK,
        /** Up to 10% of the readings are missing, singly or in runs. */
        GAPS,
        /** Up to a third of the season never has a reading. */
        UNOBSERVED_PHASES,
        /** The level jumps inside a long gap. */
        JUMP,
        /** A few readings precede a long gap at the start, and a few lie between two long gaps. */
        STRAY_READINGS
    }

    static DirtySeries simulate(Order order, int rowCount, Set<Defect> defects, long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        double[] values = simulateOrder(order, drawCoefficients(order, random), rowCount, random);
        Arrays.setAll(values, row -> values[row] + LEVEL);
        DirtySeries series = new DirtySeries(values, new double[rowCount], new ArrayList<>());
        defects.stream().sorted().forEach(defect -> series.addDefect(defect, order, random));
        return series;
    }

    DirtySeries removeJumps() {
        double[] values = readings.clone();
        Arrays.setAll(values, row -> values[row] - jumps[row]);
        return new DirtySeries(values, new double[values.length], regressors);
    }

    private void addDefect(Defect defect, Order order, RandomGenerator random) {
        int rowCount = readings.length;
        int period = order.isSeasonal() ? order.factors().getLast().period() : DEFAULT_PERIOD;
        int longLength = GapRule.of(order).maxShortLength() + 1 + random.nextInt(period);
        switch (defect) {
            case WEAK_REGRESSOR -> {
                double[] values = simulateOrder(Order.of(1, 0, 0), new double[] {0.99}, rowCount, random);
                addRegressor(Arrays.stream(values).map(value -> value + 10).toArray(), 0.01);
            }
            case INDICATOR -> {
                double[] indicator = new double[rowCount];
                random.ints(12, 100, rowCount - 1).forEach(row -> {
                    indicator[row] = 1;
                    removeRows(row - random.nextInt(1, 50), row);
                });
                addRegressor(indicator, SurveyCommand.drawLogUniform(random, 1, 5000));
            }
            case STUCK -> {
                int start = random.nextInt(rowCount - 200);
                for (int row = start + random.nextInt(10, 200); row > start; row--) {
                    readings[row] = Double.isNaN(readings[row] + readings[start]) ? readings[row] : readings[start];
                }
            }
            case GAPS -> {
                GapPattern pattern = random.nextBoolean() ? GapPattern.SINGLE : GapPattern.RUNS;
                System.arraycopy(pattern.removeReadings(readings, random.nextLong()), 0, readings, 0, rowCount);
            }
            case UNOBSERVED_PHASES -> {
                int length = 1 + random.nextInt(Math.max(1, period / 3));
                for (int row = random.nextInt(1, period - length + 1); row < rowCount; row += period) {
                    removeRows(row, row + length);
                }
            }
            case JUMP -> {
                int start = random.nextInt(rowCount / 2, 3 * rowCount / 4);
                removeRows(start, start + longLength);
                // Without a difference, the jump is data that no stationary order describes.
                Arrays.fill(
                        jumps,
                        start,
                        rowCount,
                        order.getDifferencingLag() == 0 ? 1 : SurveyCommand.drawLogUniform(random, 10, 1e4));
                Arrays.setAll(readings, row -> readings[row] + jumps[row]);
            }
            case STRAY_READINGS -> {
                keepEnds(0, random.nextInt(1, 2 * period), longLength);
                int start = random.nextInt(rowCount / 4, rowCount / 3);
                removeRows(start - longLength, start);
                keepEnds(start, random.nextInt(1, 2 * period), longLength);
            }
        }
    }

    private void addRegressor(double[] values, double effect) {
        regressors.add(values);
        Arrays.setAll(readings, row -> readings[row] + effect * values[row]);
    }

    /** Removes all but the first and the last of {@code length} rows, and {@code gapLength} rows after them. */
    private void keepEnds(int start, int length, int gapLength) {
        removeRows(start + 1, start + length - 1);
        removeRows(start + length, start + length + gapLength);
    }

    private void removeRows(int start, int end) {
        for (int row = start; row < Math.min(end, readings.length - 1); row++) {
            readings[row] = Double.NaN;
        }
    }

    /** No root is near the unit circle, and none cancels another. */
    private static double[] drawCoefficients(Order order, RandomGenerator random) {
        DoubleStream.Builder coefficients = DoubleStream.builder();
        for (Order.Factor factor : order.factors()) {
            for (int lag = 0; lag < factor.p(); lag++) {
                coefficients.add(random.nextDouble(0.4, 0.8) * StrictMath.pow(-0.4, lag));
            }
            for (int lag = 0; lag < factor.q(); lag++) {
                coefficients.add(random.nextDouble(0.3, 0.6) * (factor.p() > 0 ? 1 : -1) * StrictMath.pow(0.4, lag));
            }
        }
        return coefficients.build().toArray();
    }

    private static double[] simulateOrder(Order order, double[] coefficients, int rowCount, RandomGenerator random) {
        return new OracleFilter(order, coefficients)
                .simulateValues(DoubleStream.generate(random::nextGaussian)
                        .limit(rowCount)
                        .toArray());
    }
}
