package io.arimadb.model.draw;

import com.google.common.math.StatsAccumulator;
import com.google.common.primitives.Doubles;
import io.arimadb.model.draw.BreakSide.Trend;
import io.arimadb.model.gaps.GapFill;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How the readings before an outage are shifted to meet those after it. An outage is one break, or several with only short
 * sides between them. The sides at its ends decide, so that stray readings within it move no other reading.
 *
 * @param trend the change in each step that the joined rows continue
 * @param slope the change of the shift in each step
 */
record BreakJoin(BreakSide after, boolean changesLevel, boolean changesSeason, double trend, double slope) {
    /** A difference between the two sides' means below 10 standard deviations could be that of a stationary series. */
    private static final double MIN_SQUARED_JUMP = 100;

    /** The share of the variation that lines must explain on two usable sides. They explain little of a daily cycle. */
    private static final double MIN_TREND_SHARE = 0.5;

    /** That share if a side is not usable, unless the trend also predicts the jump. */
    private static final double MIN_SOLE_TREND_SHARE = 0.9;

    private static final double MAX_PREDICTION_RATIO = 3;

    /** @param gridStepCount from the last reading before the outage to the first after it */
    static BreakJoin create(BreakSide before, BreakSide after, long gridStepCount, GapFill fill) {
        List<BreakSide> sides = Stream.of(before, after)
                .filter(side -> side.isUsable() || !(before.isUsable() || after.isUsable()))
                .toList();
        Trend near = sides.stream().map(BreakSide::near).reduce(Trend.EMPTY, Trend::add);
        Trend wide = sides.stream().map(BreakSide::wide).reduce(Trend.EMPTY, Trend::add);
        double trendShare = sides.stream()
                        .mapToDouble(side -> side.wide().getExplainedSumOfSquares())
                        .sum()
                / wide.values().sumOfSquares();
        double jump = averageDifference(before, after);
        double predictionRatio = jump / (wide.getSlope() * (double) gridStepCount);
        boolean isConfirmed = (before.isUsable() && after.isUsable())
                || (predictionRatio > 1 / MAX_PREDICTION_RATIO && predictionRatio < MAX_PREDICTION_RATIO);
        boolean isTrending = trendShare > (isConfirmed ? MIN_TREND_SHARE : MIN_SOLE_TREND_SHARE)
                || sides.stream().allMatch(BreakSide::isSmooth);
        boolean showsLevels = before.showsLevel() && after.showsLevel();
        boolean changesSeason = fill.seasons().isDifferenced();

        double slopeJump = after.near().getSlope() - before.near().getSlope();
        if ((showsLevels
                        || (!after.isUsable() && after.hasStepsLike(before))
                        || (!before.isUsable() && before.hasStepsLike(after)))
                && isTrending
                && isLarge(slopeJump, before.steps().add(after.steps()).getVariance())) {
            return new BreakJoin(after, true, changesSeason, after.near().getSlope(), slopeJump);
        }
        boolean changesLevel =
                isTrending ? isLarge(jump, near.values().getVariance()) : isLevelJump(jump, before, after);
        return new BreakJoin(after, changesLevel, changesSeason, isTrending || changesSeason ? near.getSlope() : 0, 0);
    }

    /**
     * Joins the sides of an outage that keeps all its rows. Only the level changes, and only if it jumps beyond any trend.
     *
     * @param gridStepCount from the last reading before the outage to the first after it
     */
    static BreakJoin createLevelJoin(BreakSide before, BreakSide after, long gridStepCount) {
        Trend wide = before.wide().add(after.wide());
        double distance = averageFinite(IntStream.range(0, before.means().length)
                .filter(phase -> Double.isFinite(after.means()[phase] - before.means()[phase]))
                .mapToDouble(phase -> before.distances()[phase] + (double) gridStepCount + after.distances()[phase])
                .toArray());
        double jump = averageDifference(before, after);
        boolean isTrending = wide.getExplainedSumOfSquares()
                > MIN_TREND_SHARE * wide.values().sumOfSquares();
        double trend = isTrending ? wide.getSlope() : 0;
        boolean changesLevel = isLevelJump(jump, before, after) && isLevelJump(jump - trend * distance, before, after);
        return new BreakJoin(after, changesLevel, false, trend, 0);
    }

    private static boolean isLevelJump(double jump, BreakSide before, BreakSide after) {
        return before.showsPhaseLevels()
                && after.showsPhaseLevels()
                && isLarge(jump, Math.max(estimateVariance(before, after), estimateVariance(after, before)));
    }

    /** A side of at most one season has no variance within its phases, so it gets that of its differences from a long {@code other}. */
    private static double estimateVariance(BreakSide side, BreakSide other) {
        double variance = side.wide().values().getVariance();
        if (Double.isFinite(variance) || !other.isLong()) {
            return variance;
        }
        StatsAccumulator differences = new StatsAccumulator();
        differences.addAll(streamDifferences(side, other));
        return BreakSide.Variation.of(differences).getVariance();
    }

    private static double averageDifference(BreakSide before, BreakSide after) {
        return streamDifferences(before, after).average().orElse(0);
    }

    /** Returns the change of the mean of each phase that both sides have. */
    private static DoubleStream streamDifferences(BreakSide before, BreakSide after) {
        return IntStream.range(0, before.means().length)
                .mapToDouble(phase -> after.means()[phase] - before.means()[phase])
                .filter(Double::isFinite);
    }

    /**
     * Gives the phases that {@link #after} lacks the shifted values of {@code before}, which ends {@code stepCount} rows earlier. Stray
     * readings can have only such phases.
     */
    BreakJoin fillPhases(BreakSide before, long stepCount) {
        List<Double> levels = computeShift(before, 0, stepCount).levels();
        BreakSide filled = after.fillPhases(phase -> before.means()[phase]
                + levels.get(phase)
                + trend * (double) stepCount
                + (trend - slope) * before.distances()[phase]);
        return new BreakJoin(filled, changesLevel, changesSeason, trend, slope);
    }

    /** Returns the shift of {@code side}, whose last reading is at {@code lastKey} and {@code stepCount} rows before {@link #after}. */
    BreakShift computeShift(BreakSide side, long lastKey, long stepCount) {
        double[] levels = new double[side.means().length];
        Arrays.setAll(levels, phase -> {
            double distance = side.distances()[phase] + (double) stepCount + after.distances()[phase];
            return after.means()[phase] - side.means()[phase] - trend * distance + slope * side.distances()[phase];
        });
        double meanLevel = changesLevel || changesSeason ? averageFinite(levels) : 0;
        Arrays.setAll(levels, phase -> changesSeason && Double.isFinite(levels[phase]) ? levels[phase] : meanLevel);
        return new BreakShift(lastKey, Doubles.asList(levels), slope);
    }

    private static boolean isLarge(double jump, double variance) {
        return jump * jump > MIN_SQUARED_JUMP * variance;
    }

    private static double averageFinite(double[] values) {
        return Arrays.stream(values).filter(Double::isFinite).average().orElse(0);
    }
}
