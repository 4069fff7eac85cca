package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.ResidualBasis.MAX_SIZE;
import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static java.lang.Math.fma;

import io.arimadb.model.likelihood.ExpandedModel;
import io.arimadb.model.likelihood.filter.WindowLayout.Piece;

/**
 * Applies the integrated AR polynomial {@code a} to a block's signals at the missing rows of a piece. The loops have all {@link ResidualBasis#MAX_SIZE}
 * terms in straight-line code, so that the weights and the sums stay in registers. Not thread-safe.
 */
final class GapSignals {
    private final int[] missingRows;

    // The coefficients of a after its leading 1.
    private final double a1;
    private final double a2;
    private final double a3;
    private final double a4;
    private final double a5;
    private final double a6;
    private final double a7;

    /** For each lead from 1 on, the sum of the corrections times {@code u} at that lead. */
    private final double[] correctionSums = new double[MAX_SIZE];

    GapSignals(ExpandedModel model, int[] missingRows) {
        this.missingRows = missingRows;
        double[] weights = PaddedMatrices.fromVector(model.getIntegratedArWeights());
        a1 = -weights[0];
        a2 = -weights[1];
        a3 = -weights[2];
        a4 = -weights[3];
        a5 = -weights[4];
        a6 = -weights[5];
        a7 = -weights[6];
    }

    /** Writes {@code a(F) u} to {@code scores}. */
    void computeScores(double[] outputs, Piece piece, double[] scores) {
        int origin = getOrigin(piece);
        for (int index = piece.firstMissingIndex(); index < piece.endMissingIndex(); index++) {
            scores[index] = computeScore(outputs, origin + missingRows[index] * LANE_COUNT);
        }
    }

    /** Adds {@code a(B)} times the {@code corrections} to the {@code inputs}. */
    void addCorrections(double[] inputs, Piece piece, double[] corrections) {
        int origin = getOrigin(piece);
        for (int index = piece.firstMissingIndex(); index < piece.endMissingIndex(); index++) {
            int element = origin + missingRows[index] * LANE_COUNT;
            double correction = corrections[index];
            inputs[element] += correction;
            inputs[element + LANE_COUNT] += a1 * correction;
            inputs[element + 2 * LANE_COUNT] += a2 * correction;
            inputs[element + 3 * LANE_COUNT] += a3 * correction;
            inputs[element + 4 * LANE_COUNT] += a4 * correction;
            inputs[element + 5 * LANE_COUNT] += a5 * correction;
            inputs[element + 6 * LANE_COUNT] += a6 * correction;
            inputs[element + 7 * LANE_COUNT] += a7 * correction;
        }
    }

    /** Adds to the {@linkplain #getCorrectionSum sums}, and returns the sum of the squared scores. */
    double addCorrectionSums(double[] outputs, Piece piece, double[] corrections) {
        int origin = getOrigin(piece);
        double squaredScore = 0;
        double sum1 = correctionSums[0];
        double sum2 = correctionSums[1];
        double sum3 = correctionSums[2];
        double sum4 = correctionSums[3];
        double sum5 = correctionSums[4];
        double sum6 = correctionSums[5];
        double sum7 = correctionSums[6];
        for (int index = piece.firstMissingIndex(); index < piece.endMissingIndex(); index++) {
            int element = origin + missingRows[index] * LANE_COUNT;
            double correction = corrections[index];
            double score = computeScore(outputs, element);
            squaredScore = fma(score, score, squaredScore);
            sum1 = fma(correction, outputs[element + LANE_COUNT], sum1);
            sum2 = fma(correction, outputs[element + 2 * LANE_COUNT], sum2);
            sum3 = fma(correction, outputs[element + 3 * LANE_COUNT], sum3);
            sum4 = fma(correction, outputs[element + 4 * LANE_COUNT], sum4);
            sum5 = fma(correction, outputs[element + 5 * LANE_COUNT], sum5);
            sum6 = fma(correction, outputs[element + 6 * LANE_COUNT], sum6);
            sum7 = fma(correction, outputs[element + 7 * LANE_COUNT], sum7);
        }
        correctionSums[0] = sum1;
        correctionSums[1] = sum2;
        correctionSums[2] = sum3;
        correctionSums[3] = sum4;
        correctionSums[4] = sum5;
        correctionSums[5] = sum6;
        correctionSums[6] = sum7;
        return squaredScore;
    }

    /** Returns the sum of the corrections times {@code u} at the lead {@code index + 1}. */
    double getCorrectionSum(int index) {
        return correctionSums[index];
    }

    /** Returns the index in the signals that row 0 of the chunk would have in the lane of {@code piece}. It may overflow, as the sum with a row undoes. */
    private static int getOrigin(Piece piece) {
        return piece.lane() - piece.firstRow() * LANE_COUNT;
    }

    private double computeScore(double[] outputs, int element) {
        double score = fma(a1, outputs[element + LANE_COUNT], outputs[element]);
        score = fma(a2, outputs[element + 2 * LANE_COUNT], score);
        score = fma(a3, outputs[element + 3 * LANE_COUNT], score);
        score = fma(a4, outputs[element + 4 * LANE_COUNT], score);
        score = fma(a5, outputs[element + 5 * LANE_COUNT], score);
        score = fma(a6, outputs[element + 6 * LANE_COUNT], score);
        return fma(a7, outputs[element + 7 * LANE_COUNT], score);
    }
}
