package io.arimadb.benchmarks.survey;

import io.arimadb.model.FittedModel;
import io.arimadb.model.rank.RankScores;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The criterion of {@code rank}, and the alternatives that journal/rank.md compares it with. */
enum RankCriterion {
    /** AIC on each fit's own rows. */
    FIRST_RELEASE,
    AIC,
    AICC,
    /** AICc among the fits that are not on the boundary. */
    AICC_INTERIOR,
    HANNAN_QUINN,
    HANNAN_QUINN_INTERIOR,
    BIC,
    BIC_INTERIOR,
    RANK;

    private static final double BOUNDARY_PENALTY = 1e9;

    /** A complete fit, with its sums of squares by start row. */
    record Fit(FittedModel model, Map<Integer, Double> sumsOfSquares) {}

    FittedModel chooseModel(List<Fit> fits) {
        return Collections.min(fits, RankScores.createComparator(fits, Fit::model, this::computeScores))
                .model();
    }

    private RankScores computeScores(Fit fit) {
        FittedModel model = fit.model();
        return switch (this) {
            case FIRST_RELEASE -> new RankScores(Map.of());
            case RANK -> RankScores.compute(model, fit.sumsOfSquares());
            default -> {
                Map<Integer, Double> scores = new HashMap<>();
                fit.sumsOfSquares().forEach((startRow, sum) -> {
                    double rowCount = (double) (model.rowCount() - startRow);
                    scores.put(startRow, rowCount * Math.log(sum / rowCount) + computePenalty(model, rowCount));
                });
                yield new RankScores(scores);
            }
        };
    }

    private double computePenalty(FittedModel model, double rowCount) {
        int parameterCount = model.getParameterCount();
        double boundaryPenalty = model.atBoundary() ? BOUNDARY_PENALTY : 0;
        return switch (this) {
            case AIC -> 2.0 * parameterCount;
            case AICC -> 2.0 * parameterCount * rowCount / Math.max(rowCount - parameterCount - 1, 1);
            case HANNAN_QUINN -> 2.0 * parameterCount * Math.log(Math.log(rowCount));
            case BIC -> parameterCount * Math.log(rowCount);
            case AICC_INTERIOR -> AICC.computePenalty(model, rowCount) + boundaryPenalty;
            case HANNAN_QUINN_INTERIOR -> HANNAN_QUINN.computePenalty(model, rowCount) + boundaryPenalty;
            case BIC_INTERIOR -> BIC.computePenalty(model, rowCount) + boundaryPenalty;
            case FIRST_RELEASE, RANK -> throw new IllegalStateException(this + " is scored by RankScores");
        };
    }
}
