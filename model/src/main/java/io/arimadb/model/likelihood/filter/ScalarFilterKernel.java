package io.arimadb.model.likelihood.filter;

import static java.lang.Math.fma;

import io.arimadb.model.likelihood.filter.FilterBuffers.Sum;
import io.arimadb.model.likelihood.filter.FilterShape.Tier;
import java.util.Arrays;

/**
 * The Kalman filter of an expanded model and its reverse-mode derivative, in doubles, one lane after another. Not thread-safe.
 *
 * <p>The input {@code w} is the differenced and centered series whose missing rows are interpolated. The unknown is the
 * correction {@code c} of each row, which is zero at a reading. The level of the series thus never enters the state:
 *
 * <pre>
 * w[t] + c[t] = s[0] + e[t]        next s[i] = s[i+1] + phi[i] w[t] + a[i] c[t] + b[i] e[t]
 * </pre>
 *
 * <p>With {@code P} the covariance of {@code s}, {@code F = 1 + P[0][0]} and {@code p[i] = P[0][i+1]}, all sweeps use three vectors:
 *
 * <pre>
 *                                                     at a reading             at a missing row
 * feedback       l, the change of s with s[0]         -(p + b) / F             a
 * residualCross  m, the covariance of s with e        (b P[0][0] - p) / F      a + b
 * valueCross     x, the covariance of s with c        0                        F a + p + b
 * </pre>
 */
final class ScalarFilterKernel implements FilterKernel {
    private final FilterShape shape;
    private final int size;
    private final double[] arWeights;
    private final double[] integratedArWeights;
    private final double[] maWeights;

    // One lane's state or adjoint, with a last row and column for the zeros that are shifted in.
    private final double[] vector;
    private final double[][] matrix;

    /** The first row of the covariance, from which the gains are computed. */
    private final double[] firstRow;

    private final double[] feedback;
    private final double[] residualCross;
    private final double[] valueCross;
    private final double[] informedFeedback;
    private final double[] logByMa;
    private final double[] logByIntegratedAr;

    /** {@code weights} is {@link FilterBuffers#weights}. */
    ScalarFilterKernel(FilterShape shape, double[] weights) {
        this.shape = shape;
        size = shape.getSize();
        arWeights = Arrays.copyOfRange(weights, 0, size);
        integratedArWeights = Arrays.copyOfRange(weights, size, 2 * size);
        maWeights = Arrays.copyOfRange(weights, 2 * size, 3 * size);
        vector = new double[size + 1];
        matrix = new double[size + 1][size + 1];
        firstRow = new double[size + 1];
        feedback = new double[size];
        residualCross = new double[size];
        valueCross = new double[size];
        informedFeedback = new double[size];
        logByMa = new double[size];
        logByIntegratedAr = new double[size];
    }

    @Override
    public void runTile(Operation operation, Tier tier, FilterBuffers buffers, int firstStep, int stepCount) {
        int vectorSize = shape.getVectorSize(tier);
        int matrixSize = shape.getMatrixSize(tier);
        double[] boundary = operation == Operation.FILTER ? buffers.state : buffers.adjoint;
        // A transfer's adjoint belongs to an earlier row, so the tier does not restrict it.
        Tier boundaryTier = operation == Operation.TRANSFER ? Tier.FULL : tier;
        for (int lane = 0; lane < buffers.laneCount; lane++) {
            loadBoundary(boundary, boundaryTier, lane, buffers.laneCount);
            for (int i = 0; i < stepCount; i++) {
                switch (operation) {
                    case FILTER -> filterStep(buffers, vectorSize, matrixSize, firstStep + i, lane);
                    case SMOOTH -> smoothStep(buffers, vectorSize, matrixSize, firstStep + stepCount - 1 - i, lane);
                    case TRANSFER -> transferStep(buffers, vectorSize, matrixSize, firstStep + i, lane);
                }
            }
            storeBoundary(boundary, boundaryTier, lane, buffers.laneCount);
        }
    }

    /** Keeps only the upper triangle of the covariance. */
    private void filterStep(FilterBuffers buffers, int vectorSize, int matrixSize, int step, int lane) {
        int laneCount = buffers.laneCount;
        int tapeIndex = step * shape.getTapeStride() * laneCount + lane;
        double value = buffers.values[step * laneCount + lane];
        double error = vector[0] - value;
        buffers.tape[tapeIndex] = error;
        for (int i = 0; i < matrixSize; i++) {
            firstRow[i] = matrix[0][i];
            buffers.tape[tapeIndex + (1 + i) * laneCount] = firstRow[i];
        }
        computeGains(vectorSize, buffers.missing[step * laneCount + lane]);
        for (int i = 0; i < vectorSize; i++) {
            vector[i] = fma(feedback[i], error, fma(arWeights[i], value, vector[i + 1]));
        }
        for (int i = 0; i < matrixSize; i++) {
            shiftCovarianceRow(matrix[i], matrix[i + 1], i, matrixSize);
        }
    }

    private void shiftCovarianceRow(double[] row, double[] nextRow, int i, int matrixSize) {
        double maWeight = maWeights[i];
        double integratedArWeight = integratedArWeights[i];
        double cross = firstRow[i + 1];
        for (int j = i; j < matrixSize; j++) {
            double shifted = fma(integratedArWeight, valueCross[j], nextRow[j + 1]);
            row[j] = fma(cross, feedback[j], fma(maWeight, residualCross[j], shifted));
        }
    }

    private void smoothStep(FilterBuffers buffers, int vectorSize, int matrixSize, int step, int lane) {
        int laneCount = buffers.laneCount;
        double[] sums = buffers.sums;
        double missing = buffers.missing[step * laneCount + lane];
        double error = readTape(buffers, matrixSize, step, lane);
        double weight = computeGains(vectorSize, missing);
        double residual = error * -weight;
        double correction = addProducts(valueCross, vector, vectorSize, missing * error);
        double smoothedResidual = addProducts(residualCross, vector, vectorSize, residual);
        double score = addProducts(feedback, vector, vectorSize, residual);

        int sseIndex = Sum.NEGATED_SSE.getIndex(size) * laneCount + lane;
        sums[sseIndex] = fma(residual, error, sums[sseIndex]);
        sums[Sum.DETERMINANT.getIndex(size) * laneCount + lane] *= fma(1 - missing, firstRow[0], 1);
        sums[Sum.SSE_BY_MEAN.getIndex(size) * laneCount + lane] +=
                score - addProducts(arWeights, vector, vectorSize, 0);
        double value = buffers.values[step * laneCount + lane];
        addScores(buffers, Sum.SSE_BY_AR, shape.arLag(), value, lane);
        addScores(buffers, Sum.SSE_BY_INTEGRATED_AR, Math.min(vectorSize, shape.integratedArLag()), correction, lane);
        addScores(buffers, Sum.SSE_BY_MA, shape.maLag(), smoothedResidual, lane);
        System.arraycopy(vector, 0, vector, 1, vectorSize - 1);
        vector[0] = score;
        if (matrixSize > 0) {
            smoothInformation(buffers, matrixSize, weight, lane);
        }
    }

    private void smoothInformation(FilterBuffers buffers, int matrixSize, double weight, int lane) {
        multiplyInformation(feedback, matrixSize, informedFeedback);
        multiplyInformation(residualCross, matrixSize, logByMa);
        multiplyInformation(valueCross, matrixSize, logByIntegratedAr);
        for (int i = 0; i < shape.maLag(); i++) {
            buffers.sums[buffers.getOffset(Sum.LOG_DETERMINANT_BY_MA.getIndex(size) + i, lane)] += logByMa[i];
        }
        for (int i = 0; i < Math.min(matrixSize, shape.integratedArLag()); i++) {
            buffers.sums[buffers.getOffset(Sum.LOG_DETERMINANT_BY_INTEGRATED_AR.getIndex(size) + i, lane)] +=
                    logByIntegratedAr[i];
        }
        for (int i = matrixSize - 1; i > 0; i--) {
            System.arraycopy(matrix[i - 1], 0, matrix[i], 1, matrixSize - 1);
            matrix[i][0] = informedFeedback[i - 1];
        }
        System.arraycopy(informedFeedback, 0, matrix[0], 1, matrixSize - 1);
        matrix[0][0] = addProducts(feedback, informedFeedback, matrixSize, weight);
    }

    private void transferStep(FilterBuffers buffers, int vectorSize, int matrixSize, int step, int lane) {
        int laneCount = buffers.laneCount;
        double[] transition = buffers.transition;
        double error = readTape(buffers, matrixSize, step, lane);
        double weight = computeGains(vectorSize, buffers.missing[step * laneCount + lane]);
        for (int j = 0; j < size; j++) {
            double sensitivity = transition[j * laneCount + lane];
            vector[j] = fma(sensitivity, error * -weight, vector[j]);
            for (int k = j; k < size; k++) {
                matrix[j][k] = fma(weight * sensitivity, transition[k * laneCount + lane], matrix[j][k]);
            }
            for (int i = 0; i < vectorSize; i++) {
                int index = (i * size + j) * laneCount + lane;
                double shifted = i + 1 < vectorSize ? transition[index + size * laneCount] : 0;
                transition[index] = fma(feedback[i], sensitivity, shifted);
            }
        }
    }

    /** Computes the three vectors from {@link #firstRow}. Returns {@code 1 / F} at a reading, and otherwise 0. */
    private double computeGains(int vectorSize, double missing) {
        double variance = 1 + firstRow[0];
        double weight = (1 - missing) / variance;
        double residualVariance = fma(firstRow[0], weight, missing);
        for (int i = 0; i < vectorSize; i++) {
            double common = fma(firstRow[i + 1], -weight, missing * integratedArWeights[i]);
            feedback[i] = fma(maWeights[i], -weight, common);
            residualCross[i] = fma(maWeights[i], residualVariance, common);
            valueCross[i] = missing * (fma(variance, integratedArWeights[i], firstRow[i + 1]) + maWeights[i]);
        }
        return weight;
    }

    /** Reads {@link #firstRow}, and returns the prediction minus the value. */
    private double readTape(FilterBuffers buffers, int matrixSize, int step, int lane) {
        int tapeIndex = step * shape.getTapeStride() * buffers.laneCount + lane;
        for (int i = 0; i < matrixSize; i++) {
            firstRow[i] = buffers.tape[tapeIndex + (1 + i) * buffers.laneCount];
        }
        return buffers.tape[tapeIndex];
    }

    private void addScores(FilterBuffers buffers, Sum sum, int count, double factor, int lane) {
        int index = sum.getIndex(size) * buffers.laneCount + lane;
        for (int i = 0; i < count; i++, index += buffers.laneCount) {
            buffers.sums[index] = fma(vector[i], factor, buffers.sums[index]);
        }
    }

    private void multiplyInformation(double[] factors, int matrixSize, double[] product) {
        Arrays.fill(product, 0);
        for (int j = matrixSize - 1; j >= 0; j--) {
            double factor = factors[j];
            double[] column = matrix[j];
            if (factor != 0) {
                for (int i = 0; i < matrixSize; i++) {
                    product[i] = fma(column[i], factor, product[i]);
                }
            }
        }
    }

    /** Adds element 0 last, because the previous step computed it last. */
    private static double addProducts(double[] left, double[] right, int count, double addend) {
        double sum = addend;
        for (int i = count - 1; i >= 0; i--) {
            sum = fma(left[i], right[i], sum);
        }
        return sum;
    }

    private void loadBoundary(double[] packed, Tier tier, int lane, int laneCount) {
        int vectorSize = shape.getVectorSize(tier);
        int matrixSize = shape.getMatrixSize(tier);
        Arrays.fill(firstRow, 0);
        vector[vectorSize] = 0;
        for (int i = 0; i < vectorSize; i++) {
            vector[i] = packed[i * laneCount + lane];
        }
        for (int i = 0; i < matrixSize; i++) {
            for (int j = i; j < matrixSize; j++) {
                matrix[i][j] = packed[Boundary.getPackedIndex(size, i, j) * laneCount + lane];
                matrix[j][i] = matrix[i][j];
            }
            matrix[i + 1][matrixSize] = 0;
        }
    }

    private void storeBoundary(double[] packed, Tier tier, int lane, int laneCount) {
        int matrixSize = shape.getMatrixSize(tier);
        for (int i = 0; i < shape.getVectorSize(tier); i++) {
            packed[i * laneCount + lane] = vector[i];
        }
        for (int i = 0; i < matrixSize; i++) {
            for (int j = i; j < matrixSize; j++) {
                packed[Boundary.getPackedIndex(size, i, j) * laneCount + lane] = matrix[i][j];
            }
        }
    }
}
