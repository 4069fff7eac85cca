package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;
import static io.arimadb.model.likelihood.filter.ResidualBasis.CORE_SIZE;
import static io.arimadb.model.series.ChunkValues.SPECIES;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;

/**
 * Accumulates what the eliminations of a range give for {@link PaddedMatrices#WIDTH} further right-hand sides: the products of their innovations. Each
 * right-hand side has a column of the arrays. Not thread-safe.
 */
final class ExplainedProducts {
    /** For each missing row its scores, and then its innovations. */
    final double[] scores;

    /** {@code m}, as a padded matrix. */
    final double[] stateScores = new double[WIDTH * WIDTH];

    /** The sweep has replaced the scores of the missing rows from this index on. */
    int valueIndex;

    private final double[] weights;
    private final double[] products = new double[WIDTH * WIDTH];
    private final double[] leftFactors = new double[WIDTH * WIDTH];
    private final double[] rightFactors = new double[WIDTH * WIDTH];
    private double[] tile = new double[0];

    ExplainedProducts(double[] scores, int endIndex) {
        this.scores = scores;
        valueIndex = endIndex;
        weights = new double[endIndex];
    }

    /** Takes the next earlier missing row, whose innovations are at {@code sourceIndex}. */
    void setInnovations(double[] source, int sourceIndex, double weight) {
        System.arraycopy(source, sourceIndex, scores, takeRow(weight), WIDTH);
    }

    /** Takes the next earlier missing row, and returns the index of its scores, which the caller replaces by the innovations. */
    int takeRow(double weight) {
        weights[--valueIndex] = weight;
        return valueIndex * WIDTH;
    }

    /** Returns a buffer whose first {@code length} elements are 0. */
    double[] getTile(int length) {
        if (tile.length < length) {
            tile = new double[length];
        }
        Arrays.fill(tile, 0, length, 0);
        return tile;
    }

    /** Sets the core vectors of one {@code column} for {@link #addFactors}. */
    void setFactors(int column, double[] firstLeft, double[] firstRight, double[] secondLeft, double[] secondRight) {
        for (int i = 0; i < CORE_SIZE; i++) {
            leftFactors[column * WIDTH + i] = firstLeft[i];
            leftFactors[column * WIDTH + CORE_SIZE + i] = secondLeft[i];
            rightFactors[i * WIDTH + column] = firstRight[i];
            rightFactors[(CORE_SIZE + i) * WIDTH + column] = secondRight[i];
        }
    }

    /** Adds to each product those of its row's left factors with its column's right factors. */
    void addFactors() {
        PaddedMatrices.multiplyAdd(leftFactors, WIDTH, rightFactors, products, products);
    }

    /** Returns the padded matrix of products, after the sweep. Call it once. */
    double[] sumProducts() {
        for (int column = 0; column < WIDTH; column += SPECIES.length()) {
            for (int row = 0; row < WIDTH; row += 4) {
                addInnovations(row, column);
            }
        }
        return products;
    }

    /** Adds to four rows of one vector of columns. */
    private void addInnovations(int row, int column) {
        int index = row * WIDTH + column;
        DoubleVector sum0 = DoubleVector.fromArray(SPECIES, products, index);
        DoubleVector sum1 = DoubleVector.fromArray(SPECIES, products, index + WIDTH);
        DoubleVector sum2 = DoubleVector.fromArray(SPECIES, products, index + 2 * WIDTH);
        DoubleVector sum3 = DoubleVector.fromArray(SPECIES, products, index + 3 * WIDTH);
        for (int i = valueIndex; i < weights.length; i++) {
            DoubleVector solution = DoubleVector.fromArray(SPECIES, scores, i * WIDTH + column)
                    .mul(DoubleVector.broadcast(SPECIES, weights[i]));
            sum0 = DoubleVector.broadcast(SPECIES, scores[i * WIDTH + row]).fma(solution, sum0);
            sum1 = DoubleVector.broadcast(SPECIES, scores[i * WIDTH + row + 1]).fma(solution, sum1);
            sum2 = DoubleVector.broadcast(SPECIES, scores[i * WIDTH + row + 2]).fma(solution, sum2);
            sum3 = DoubleVector.broadcast(SPECIES, scores[i * WIDTH + row + 3]).fma(solution, sum3);
        }
        sum0.intoArray(products, index);
        sum1.intoArray(products, index + WIDTH);
        sum2.intoArray(products, index + 2 * WIDTH);
        sum3.intoArray(products, index + 3 * WIDTH);
    }
}
