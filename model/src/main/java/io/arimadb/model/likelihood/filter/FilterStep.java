package io.arimadb.model.likelihood.filter;

import io.arimadb.model.likelihood.filter.FilterBuffers.Buffer;
import io.arimadb.model.likelihood.filter.FilterBuffers.Sum;
import io.arimadb.model.likelihood.filter.FilterKernel.Operation;
import io.arimadb.model.likelihood.filter.FilterShape.Tier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * One step of {@link ScalarFilterKernel} in any {@link Arithmetic}, with the same operations in the same order. It passes {@link
 * Arithmetic#getZero} for every number that the shape and the tier make zero. Not thread-safe.
 */
final class FilterStep<T> {
    private final Arithmetic<T> math;
    private final FilterShape shape;
    private final Tier tier;
    private final int size;
    private final int vectorSize;
    private final int matrixSize;
    private final List<T> arWeights;
    private final List<T> integratedArWeights;
    private final List<T> maWeights;
    private final List<T> firstRow;
    private final List<T> feedback;
    private final List<T> residualCross;
    private final List<T> valueCross;

    FilterStep(Arithmetic<T> math, FilterShape shape, Tier tier) {
        this.math = math;
        this.shape = shape;
        this.tier = tier;
        size = shape.getSize();
        vectorSize = shape.getVectorSize(tier);
        matrixSize = shape.getMatrixSize(tier);
        arWeights = loadVector(Buffer.WEIGHTS, 0, shape.arLag());
        integratedArWeights = loadVector(Buffer.WEIGHTS, size, shape.integratedArLag());
        maWeights = loadVector(Buffer.WEIGHTS, 2 * size, shape.maLag());
        firstRow = createZeros();
        feedback = createZeros();
        residualCross = createZeros();
        valueCross = createZeros();
    }

    void run(Operation operation) {
        T missing = tier == Tier.FULL ? math.load(Buffer.MISSING, 0) : math.getZero();
        for (int i = 0; i < matrixSize; i++) {
            firstRow.set(
                    i, operation == Operation.FILTER ? loadElement(Buffer.STATE, 0, i) : math.load(Buffer.TAPE, 1 + i));
        }
        T weight = computeGains(missing);
        switch (operation) {
            case FILTER -> filterStep();
            case SMOOTH -> smoothStep(missing, weight);
            case TRANSFER -> transferStep(weight);
        }
    }

    private void filterStep() {
        T value = math.load(Buffer.VALUES, 0);
        List<T> state = loadVector(Buffer.STATE, 0, vectorSize);
        T error = math.subtract(state.getFirst(), value);
        math.store(Buffer.TAPE, 0, error);
        for (int i = 0; i < vectorSize; i++) {
            T shifted = math.multiplyAdd(arWeights.get(i), value, state.get(i + 1));
            math.store(Buffer.STATE, i, math.multiplyAdd(feedback.get(i), error, shifted));
        }
        for (int i = 0; i < matrixSize; i++) {
            math.store(Buffer.TAPE, 1 + i, firstRow.get(i));
            for (int j = i; j < matrixSize; j++) {
                T sum = j + 1 < matrixSize ? loadElement(Buffer.STATE, i + 1, j + 1) : math.getZero();
                sum = math.multiplyAdd(integratedArWeights.get(i), valueCross.get(j), sum);
                sum = math.multiplyAdd(maWeights.get(i), residualCross.get(j), sum);
                storeElement(Buffer.STATE, i, j, math.multiplyAdd(firstRow.get(i + 1), feedback.get(j), sum));
            }
        }
    }

    private void smoothStep(T missing, T weight) {
        T error = math.load(Buffer.TAPE, 0);
        T residual = math.multiply(error, math.negate(weight));
        List<T> scores = loadVector(Buffer.ADJOINT, 0, vectorSize);
        T correction = addProducts(valueCross, scores, vectorSize, math.multiply(missing, error));
        T smoothedResidual = addProducts(residualCross, scores, vectorSize, residual);
        T score = addProducts(feedback, scores, vectorSize, residual);

        addToSum(Sum.NEGATED_SSE, 0, residual, error);
        T variance = math.multiplyAdd(math.subtract(math.getOne(), missing), firstRow.getFirst(), math.getOne());
        int determinantIndex = Sum.DETERMINANT.getIndex(size);
        math.store(Buffer.SUMS, determinantIndex, math.multiply(math.load(Buffer.SUMS, determinantIndex), variance));
        T byMean = math.subtract(score, addProducts(arWeights, scores, vectorSize, math.getZero()));
        addToSum(Sum.SSE_BY_MEAN, 0, byMean, math.getOne());
        T value = math.load(Buffer.VALUES, 0);
        for (int i = 0; i < vectorSize; i++) {
            addToSum(Sum.SSE_BY_AR, i, scores.get(i), i < shape.arLag() ? value : math.getZero());
            addToSum(
                    Sum.SSE_BY_INTEGRATED_AR,
                    i,
                    scores.get(i),
                    i < shape.integratedArLag() ? correction : math.getZero());
            addToSum(Sum.SSE_BY_MA, i, scores.get(i), i < shape.maLag() ? smoothedResidual : math.getZero());
            math.store(Buffer.ADJOINT, i, i == 0 ? score : scores.get(i - 1));
        }
        if (matrixSize > 0) {
            smoothInformation(weight);
        }
    }

    private void smoothInformation(T weight) {
        List<T> informedFeedback = createZeros();
        List<T> row = createZeros();
        for (int i = 0; i < matrixSize; i++) {
            for (int j = 0; j < matrixSize; j++) {
                row.set(j, loadElement(Buffer.ADJOINT, Math.min(i, j), Math.max(i, j)));
            }
            informedFeedback.set(i, addProducts(row, feedback, matrixSize, math.getZero()));
            if (i < shape.maLag()) {
                T byMa = addProducts(row, residualCross, matrixSize, math.getZero());
                addToSum(Sum.LOG_DETERMINANT_BY_MA, i, byMa, math.getOne());
            }
            if (i < shape.integratedArLag()) {
                T byIntegratedAr = addProducts(row, valueCross, matrixSize, math.getZero());
                addToSum(Sum.LOG_DETERMINANT_BY_INTEGRATED_AR, i, byIntegratedAr, math.getOne());
            }
        }
        for (int i = matrixSize - 1; i >= 0; i--) {
            for (int j = Math.max(1, i); j < matrixSize; j++) {
                T shifted = i == 0 ? informedFeedback.get(j - 1) : loadElement(Buffer.ADJOINT, i - 1, j - 1);
                storeElement(Buffer.ADJOINT, i, j, shifted);
            }
        }
        storeElement(Buffer.ADJOINT, 0, 0, addProducts(feedback, informedFeedback, matrixSize, weight));
    }

    private void transferStep(T weight) {
        T residual = math.multiply(math.load(Buffer.TAPE, 0), math.negate(weight));
        List<T> sensitivities = loadVector(Buffer.TRANSITION, 0, size);
        for (int j = 0; j < size; j++) {
            T sensitivity = sensitivities.get(j);
            math.store(Buffer.ADJOINT, j, math.multiplyAdd(sensitivity, residual, math.load(Buffer.ADJOINT, j)));
            T weighted = math.multiply(weight, sensitivity);
            for (int k = j; k < size; k++) {
                T information = loadElement(Buffer.ADJOINT, j, k);
                storeElement(Buffer.ADJOINT, j, k, math.multiplyAdd(weighted, sensitivities.get(k), information));
            }
            for (int i = 0; i < vectorSize; i++) {
                T shifted = i + 1 < vectorSize ? math.load(Buffer.TRANSITION, (i + 1) * size + j) : math.getZero();
                math.store(Buffer.TRANSITION, i * size + j, math.multiplyAdd(feedback.get(i), sensitivity, shifted));
            }
        }
    }

    private T computeGains(T missing) {
        T variance = math.add(math.getOne(), firstRow.getFirst());
        T weight = math.divide(math.subtract(math.getOne(), missing), variance);
        T negatedWeight = math.negate(weight);
        T residualVariance = math.multiplyAdd(firstRow.getFirst(), weight, missing);
        for (int i = 0; i < vectorSize; i++) {
            T cross = firstRow.get(i + 1);
            T common = math.multiplyAdd(cross, negatedWeight, math.multiply(missing, integratedArWeights.get(i)));
            feedback.set(i, math.multiplyAdd(maWeights.get(i), negatedWeight, common));
            residualCross.set(i, math.multiplyAdd(maWeights.get(i), residualVariance, common));
            T total = math.add(math.multiplyAdd(variance, integratedArWeights.get(i), cross), maWeights.get(i));
            valueCross.set(i, math.multiply(missing, total));
        }
        return weight;
    }

    private void addToSum(Sum sum, int index, T left, T right) {
        int sumIndex = sum.getIndex(size) + index;
        math.store(Buffer.SUMS, sumIndex, math.multiplyAdd(left, right, math.load(Buffer.SUMS, sumIndex)));
    }

    private T addProducts(List<T> left, List<T> right, int count, T addend) {
        T sum = addend;
        for (int i = count - 1; i >= 0; i--) {
            sum = math.multiplyAdd(left.get(i), right.get(i), sum);
        }
        return sum;
    }

    private T loadElement(Buffer boundary, int row, int column) {
        return math.load(boundary, Boundary.getPackedIndex(size, row, column));
    }

    private void storeElement(Buffer boundary, int row, int column, T value) {
        math.store(boundary, Boundary.getPackedIndex(size, row, column), value);
    }

    private List<T> loadVector(Buffer buffer, int firstIndex, int count) {
        List<T> vector = createZeros();
        for (int i = 0; i < count; i++) {
            vector.set(i, math.load(buffer, firstIndex + i));
        }
        return vector;
    }

    private List<T> createZeros() {
        return new ArrayList<>(Collections.nCopies(size + 1, math.getZero()));
    }
}
