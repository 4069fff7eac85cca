package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.Matrices.copyFrom;

import com.google.common.base.Suppliers;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.likelihood.ExpandedModel;
import java.util.Arrays;
import java.util.function.Supplier;
import org.apache.commons.numbers.core.DD;

/**
 * The covariance of the state of a stationary ARMA process: the solution of {@code P = T P T' + v v'}, where {@code T} is the
 * companion matrix of {@code phi} and {@code v = phi + b}. It is NaN if the process is not stationary.
 */
public final class StationaryCovariance {
    private final DD[] arWeights;
    private final DD[] noiseWeights;
    private final YuleWalker equations;
    private final int size;
    private final DD[] firstRow;
    private final Supplier<DD[][]> matrix = Suppliers.memoize(this::computeMatrix);

    /** {@code T P e0}: the covariance of the next state with the prediction, apart from the next residual. */
    private final DD[] propagatedColumn;

    public StationaryCovariance(ExpandedModel model) {
        arWeights = model.getArWeights();
        size = arWeights.length;
        noiseWeights = Matrices.add(arWeights, model.getMaWeights());
        equations = new YuleWalker(arWeights, model.getOrder().getArLag());
        firstRow = computeFirstRow(model.getMaWeights());
        propagatedColumn = Matrices.addMultiple(copyFrom(firstRow, 1), arWeights, firstRow[0]);
    }

    /** Does not need the memory of the matrix. */
    public DD[] getFirstRow() {
        return firstRow;
    }

    DD[][] getMatrix() {
        return matrix.get();
    }

    private DD[][] computeMatrix() {
        DD[][] covariance = new DD[size][size];
        for (int i = size - 1; i >= 0; i--) {
            for (int j = i; j < size; j++) {
                covariance[i][j] = (j + 1 < size ? covariance[i + 1][j + 1] : DD.ZERO)
                        .add(arWeights[i].multiply(propagatedColumn[j]))
                        .add(i + 1 < size ? firstRow[i + 1].multiply(arWeights[j]) : DD.ZERO)
                        .add(noiseWeights[i].multiply(noiseWeights[j]));
                covariance[j][i] = covariance[i][j];
            }
        }
        return covariance;
    }

    /** Adds the gradient of a scalar whose derivative by the covariance is the symmetric {@code byCovariance}. */
    void addGradient(DD[][] byCovariance, DD[] byAr, DD[] byMa) {
        DD[][] adjoint = solveAdjointEquation(byCovariance);
        for (int i = 0; i < size; i++) {
            DD byNoiseWeight =
                    DoubleDoubles.computeDot(adjoint[i], noiseWeights).multiply(2);
            DD byCompanion =
                    DoubleDoubles.computeDot(adjoint[i], propagatedColumn).multiply(2);
            byAr[i] = byAr[i].add(byNoiseWeight).add(byCompanion);
            byMa[i] = byMa[i].add(byNoiseWeight);
        }
    }

    private DD[] computeFirstRow(DD[] maWeights) {
        // Element i of impulseResponse and of covariances is lag i + 1.
        DD[] impulseResponse = noiseWeights.clone();
        for (int i = 0; i < size; i++) {
            for (int j = 0; j < i; j++) {
                impulseResponse[i] = impulseResponse[i].add(arWeights[j].multiply(impulseResponse[i - 1 - j]));
            }
        }
        DD[] noiseCovariances = new DD[size + 1];
        Arrays.setAll(noiseCovariances, lag -> DoubleDoubles.computeDot(copyFrom(maWeights, lag), impulseResponse));
        DD[] rightSide = new DD[size + 1];
        Arrays.setAll(rightSide, lag -> noiseCovariances[lag].add(lag == 0 ? DD.ONE : maWeights[lag - 1]));
        DD[] covariances = Arrays.copyOfRange(equations.solve(rightSide), 1, size + 1);
        DD[] row = new DD[size];
        Arrays.setAll(
                row,
                j -> equations.isStationary()
                        ? DoubleDoubles.computeDot(copyFrom(arWeights, j), covariances)
                                .add(noiseCovariances[j])
                        : DD.of(Double.NaN));
        return row;
    }

    /** Solves {@code L = T' L T + M}. {@code L} is a Toeplitz matrix plus the running sums of {@code M}'s diagonals. */
    private DD[][] solveAdjointEquation(DD[][] source) {
        DD[][] solution = DoubleDoubles.createZeroMatrix(size);
        for (int i = 1; i < size; i++) {
            for (int j = 1; j < size; j++) {
                solution[i][j] = solution[i - 1][j - 1].add(source[i][j]);
            }
        }
        DD[] shiftedRow = copyFrom(source[0], 1);
        DD[] rightSide = new DD[size + 1];
        rightSide[0] = source[0][0].subtract(DoubleDoubles.computeDot(arWeights, shiftedRow));
        System.arraycopy(Matrices.add(Matrices.multiply(solution, arWeights), shiftedRow), 0, rightSide, 1, size);
        DD[] diagonals = equations.solve(rightSide);
        for (int i = 0; i < size; i++) {
            for (int j = 0; j < size; j++) {
                solution[i][j] = solution[i][j].add(diagonals[Math.abs(i - j)]);
            }
        }
        return solution;
    }
}
