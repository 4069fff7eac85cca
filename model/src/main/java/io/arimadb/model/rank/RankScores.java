package io.arimadb.model.rank;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import io.arimadb.model.FittedModel;
import io.arimadb.model.LagPolynomials;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.hipparchus.complex.Complex;

/**
 * What ranks one fit in its search. Fits store their scores, so a later change of the criterion keeps their ranks.
 *
 * @param scoresByStartRow the criterion on the rows from each possible start of the {@link CommonRows}; lower is better.
 *     Empty for a fit of release 0.1.0
 */
public record RankScores(Map<Integer, Double> scoresByStartRow) {
    public RankScores {
        scoresByStartRow = ImmutableSortedMap.copyOf(scoresByStartRow);
    }

    /** Scores {@code model} on the result of {@link CommonRows#computeSumsOfSquares}. */
    public static RankScores compute(FittedModel model, Map<Integer, Double> sumsOfSquares) {
        double maRadius = model.order().getMaPolynomials().stream()
                .flatMap(ma -> LagPolynomials.findInverseRoots(ma.copyFrom(model.coefficients())).stream())
                .mapToDouble(Complex::norm)
                .max()
                .orElse(0);
        Map<Integer, Double> scores = new HashMap<>();
        sumsOfSquares.forEach((startRow, sum) -> scores.put(
                startRow,
                computeCriterion(model.getParameterCount(), maRadius, (double) (model.rowCount() - startRow), sum)));
        return new RankScores(scores);
    }

    /**
     * Returns the order of a search's complete {@code fits}, best first. They have the same readings, and their sums of
     * squares count no drawn row.
     */
    public static <T> Comparator<T> createComparator(
            Collection<T> fits, Function<T, FittedModel> modelGetter, Function<T, RankScores> scoresGetter) {
        if (fits.stream().map(scoresGetter).anyMatch(scores -> scores.scoresByStartRow.isEmpty())) {
            return Comparator.comparing(modelGetter, Comparator.comparingDouble(RankScores::computeVersion1Score));
        }
        int startRow = fits.stream()
                .mapToInt(fit -> modelGetter.apply(fit).order().getConditioningRowCount())
                .max()
                .orElse(0);
        return Comparator.comparingDouble(
                fit -> requireNonNull(scoresGetter.apply(fit).scoresByStartRow.get(startRow)));
    }

    /**
     * Returns the Hannan-Quinn criterion with the small-sample correction of AICc, and a penalty for an MA root so near the
     * unit circle that the start-up transient lasts through the rows and can fit their noise. See journal/rank.md.
     */
    private static double computeCriterion(int parameterCount, double maRadius, double rowCount, double sumOfSquares) {
        double logRowCount = StrictMath.log(rowCount);
        return rowCount * StrictMath.log(sumOfSquares / rowCount)
                + computePenalty(parameterCount, rowCount)
                + (maRadius > 1 - 2 / rowCount ? 2 * logRowCount : 0);
    }

    /** Returns what {@code parameterCount} parameters add to the criterion of {@code rowCount} rows. */
    public static double computePenalty(int parameterCount, double rowCount) {
        double penalty = 2 * parameterCount * Math.max(StrictMath.log(StrictMath.log(rowCount)), 1);
        return penalty * rowCount / Math.max(rowCount - parameterCount - 1, 1);
    }

    /** Returns the score by which release 0.1.0 ranked a fit, on the fit's own rows. */
    private static double computeVersion1Score(FittedModel model) {
        return model.rowCount() * StrictMath.log(model.getResidualVariance()) + 2.0 * model.getParameterCount();
    }
}
