package io.arimadb.model.draw;

import com.google.common.math.PairedStatsAccumulator;
import com.google.common.math.StatsAccumulator;
import io.arimadb.model.gaps.DrawnLengths;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.TimeGrid;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The readings on one side of a break, up to the next break. The <em>near</em> ones, as many as the break has rows, locate the
 * side. The <em>wide</em> ones, at least {@link #MIN_WIDE_COUNT} if the side has them, show whether it is stationary.
 *
 * @param means for each phase of the season, the mean of the near readings, or NaN
 * @param distances for each phase, their mean distance from the break in steps of the grid
 * @param steps the variation of the change in each step, measured between near readings of one phase
 * @param isLong whether the readings end an outage. Otherwise they belong to it, unless the series starts or ends with them
 * @param isUsable whether the readings are enough to decide a shift. Fewer may be stray ones
 * @param isStray whether the readings are too few to end an outage even for an order without seasons
 */
record BreakSide(
        double[] means,
        double[] distances,
        Trend near,
        Trend wide,
        Variation steps,
        boolean isLong,
        boolean isUsable,
        boolean isStray) {
    private static final int MIN_WIDE_COUNT = 256;
    static final int MIN_USABLE_COUNT = 16;

    /** Over 256 readings, that of a random walk is about 40, and that of a daily cycle of half hours at most 60. */
    private static final double MIN_SMOOTH_VARIANCE_RATIO = 300;

    /** A sum of squared deviations. */
    record Variation(double sumOfSquares, long degreesOfFreedom) {
        private static final int MIN_DEGREES_OF_FREEDOM = 6;

        static Variation of(StatsAccumulator sample) {
            return sample.count() == 0
                    ? new Variation(0, 0)
                    : new Variation(sample.populationVariance() * (double) sample.count(), sample.count() - 1);
        }

        Variation add(Variation other) {
            return new Variation(sumOfSquares + other.sumOfSquares, degreesOfFreedom + other.degreesOfFreedom);
        }

        /** Returns infinity if the sample is too small to show a jump. */
        double getVariance() {
            return degreesOfFreedom < MIN_DEGREES_OF_FREEDOM
                    ? Double.POSITIVE_INFINITY
                    : sumOfSquares / (double) degreesOfFreedom;
        }
    }

    /** The sums of a regression of the values on their grid indexes, with an intercept for each phase. */
    record Trend(Variation values, double indexSumOfSquares, double sumOfProducts) {
        static final Trend EMPTY = new Trend(new Variation(0, 0), 0, 0);

        static Trend of(List<PairedStatsAccumulator> phases) {
            return phases.stream()
                    .filter(phase -> phase.count() > 0)
                    .map(phase -> new Trend(
                            new Variation(
                                    phase.yStats().populationVariance() * (double) phase.count(), phase.count() - 1),
                            phase.xStats().populationVariance() * (double) phase.count(),
                            phase.populationCovariance() * (double) phase.count()))
                    .reduce(EMPTY, Trend::add);
        }

        Trend add(Trend other) {
            return new Trend(
                    values.add(other.values),
                    indexSumOfSquares + other.indexSumOfSquares,
                    sumOfProducts + other.sumOfProducts);
        }

        double getSlope() {
            return indexSumOfSquares == 0 ? 0 : sumOfProducts / indexSumOfSquares;
        }

        double getExplainedSumOfSquares() {
            return getSlope() * sumOfProducts;
        }
    }

    /** Returns how many readings on each side of a break {@link #describe} reads. */
    static int getWideCount(GapFill fill) {
        return Math.max(MIN_WIDE_COUNT, DrawnLengths.getBreakLength(fill));
    }

    /** Reads from {@code nearestIndex} in {@code direction}, which is 1 or -1, up to a gap whose end index matches {@code endsSide}. */
    static BreakSide describe(
            Readings readings, int nearestIndex, int direction, IntPredicate endsSide, TimeGrid grid, GapFill fill) {
        long[] keys = readings.keys();
        List<PairedStatsAccumulator> near = createPhases(fill);
        List<PairedStatsAccumulator> wide = createPhases(fill);
        StatsAccumulator steps = new StatsAccumulator();
        int[] previousReadings = new int[fill.getPeriod()];
        int count = 0;
        for (int i = nearestIndex; i >= 0 && i < readings.count() && count < getWideCount(fill); i += direction) {
            if (i != nearestIndex && endsSide.test(Math.max(i, i - direction))) {
                break;
            }
            long index = grid.getIndex(keys[i]);
            int phase = Math.floorMod(index, fill.getPeriod());
            double offset = (double) (index - grid.getIndex(keys[nearestIndex]));
            wide.get(phase).add(offset, readings.values()[i]);
            if (count++ >= DrawnLengths.getBreakLength(fill)) {
                continue;
            }
            if (near.get(phase).count() > 0) {
                long stepCount = index - grid.getIndex(keys[previousReadings[phase]]);
                double step = (readings.values()[i] - readings.values()[previousReadings[phase]]) / (double) stepCount;
                LongStream.range(0, Math.abs(stepCount) / fill.getPeriod()).forEach(_ -> steps.add(step));
            }
            near.get(phase).add(offset, readings.values()[i]);
            previousReadings[phase] = i;
        }
        double[] means = new double[fill.getPeriod()];
        double[] distances = new double[means.length];
        Arrays.setAll(
                means,
                i -> near.get(i).count() == 0
                        ? Double.NaN
                        : near.get(i).yStats().mean());
        Arrays.setAll(
                distances,
                i -> near.get(i).count() == 0
                        ? 0
                        : Math.abs(near.get(i).xStats().mean()));
        return new BreakSide(
                means,
                distances,
                Trend.of(near),
                Trend.of(wide),
                Variation.of(steps),
                count >= Math.max(MIN_USABLE_COUNT, DrawnLengths.getBreakLength(fill) * 3 / 4),
                count >= MIN_USABLE_COUNT,
                count < Math.max(MIN_USABLE_COUNT, fill.maxGapLength() * 3 / 16));
    }

    /** Returns whether the side shows the level of the series, which the constant readings of a stuck meter do not. */
    boolean showsLevel() {
        return isUsable && wide.values.sumOfSquares > 0;
    }

    /** As {@link #showsLevel}, but also for less than a season, whose readings differ only between phases. */
    boolean showsPhaseLevels() {
        return showsLevel()
                || (isUsable
                        && Arrays.stream(means)
                                        .filter(Double::isFinite)
                                        .distinct()
                                        .count()
                                > 1);
    }

    /** Returns this side with {@code meanAtBreak} for each phase that has no reading. */
    BreakSide fillPhases(IntToDoubleFunction meanAtBreak) {
        double[] filledMeans = new double[means.length];
        Arrays.setAll(
                filledMeans, phase -> Double.isNaN(means[phase]) ? meanAtBreak.applyAsDouble(phase) : means[phase]);
        return new BreakSide(filledMeans, distances, near, wide, steps, isLong, isUsable, isStray);
    }

    /** Returns whether the values vary far more than their steps, as those of a twice-integrated series do. Needs a plain order and many readings. */
    boolean isSmooth() {
        return means.length == 1
                && near.values.degreesOfFreedom >= MIN_WIDE_COUNT / 2
                && near.values.getVariance() > MIN_SMOOTH_VARIANCE_RATIO * steps.getVariance();
    }

    /** Returns whether these few readings have steps that vary no more than those of {@code other}, unlike stray ones. */
    boolean hasStepsLike(BreakSide other) {
        return other.isSmooth()
                && wide.values.sumOfSquares > 0
                && steps.degreesOfFreedom > 0
                && steps.sumOfSquares <= other.steps.getVariance() * (double) steps.degreesOfFreedom;
    }

    private static List<PairedStatsAccumulator> createPhases(GapFill fill) {
        return Stream.generate(PairedStatsAccumulator::new)
                .limit(fill.getPeriod())
                .toList();
    }
}
