package io.arimadb.model;

import java.util.Arrays;
import org.apache.commons.numbers.core.DD;

/** Operations on vectors of double-double numbers. */
public final class DoubleDoubles {
    private DoubleDoubles() {}

    public static DD[] createZeros(int length) {
        DD[] zeros = new DD[length];
        Arrays.fill(zeros, DD.ZERO);
        return zeros;
    }

    public static DD[][] createZeroMatrix(int dimension) {
        DD[][] zeros = new DD[dimension][];
        Arrays.setAll(zeros, _ -> createZeros(dimension));
        return zeros;
    }

    public static DD[] fromDoubles(double[] values) {
        DD[] numbers = new DD[values.length];
        Arrays.setAll(numbers, i -> DD.of(values[i]));
        return numbers;
    }

    public static DD[][] fromDoubles(double[][] matrix) {
        DD[][] numbers = new DD[matrix.length][];
        Arrays.setAll(numbers, i -> fromDoubles(matrix[i]));
        return numbers;
    }

    /** Returns the nearest doubles. */
    public static double[] getHighParts(DD[] numbers) {
        double[] parts = new double[numbers.length];
        Arrays.setAll(parts, i -> numbers[i].hi());
        return parts;
    }

    public static double[][] getHighParts(DD[][] matrix) {
        double[][] parts = new double[matrix.length][];
        Arrays.setAll(parts, i -> getHighParts(matrix[i]));
        return parts;
    }

    public static double[] getLowParts(DD[] numbers) {
        double[] parts = new double[numbers.length];
        Arrays.setAll(parts, i -> numbers[i].lo());
        return parts;
    }

    public static DD[] subtractVectors(DD[] left, DD[] right) {
        DD[] difference = new DD[left.length];
        for (int i = 0; i < difference.length; i++) {
            difference[i] = left[i].subtract(right[i]);
        }
        return difference;
    }

    public static DD[] scaleVector(DD[] vector, DD factor) {
        return Arrays.stream(vector).map(factor::multiply).toArray(DD[]::new);
    }

    public static DD computeDot(DD[] left, DD[] right) {
        return computeDot(left, right, 0, left.length);
    }

    /** Sums the products in an index range. Unlike a loop over {@link DD}'s operations, it normalizes only once. */
    public static DD computeDot(DD[] left, DD[] right, int firstIndex, int endIndex) {
        double sum = 0;
        double error = 0;
        for (int i = firstIndex; i < endIndex; i++) {
            double product = left[i].hi() * right[i].hi();
            error += getProductError(left[i].hi(), left[i].lo(), right[i].hi(), right[i].lo())
                    + getSumError(sum, product);
            sum += product;
        }
        return DD.ofSum(sum, error);
    }

    /** Gauss-Jordan elimination with partial pivoting. The inverse of a singular matrix is not finite. */
    public static DD[][] invertMatrix(DD[][] matrix) {
        int dimension = matrix.length;
        DD[][] rows = new DD[dimension][];
        for (int i = 0; i < dimension; i++) {
            rows[i] = createZeros(2 * dimension);
            System.arraycopy(matrix[i], 0, rows[i], 0, dimension);
            rows[i][dimension + i] = DD.ONE;
        }
        for (int column = 0; column < dimension; column++) {
            int pivot = column;
            for (int row = column + 1; row < dimension; row++) {
                pivot = Math.abs(rows[row][column].hi()) > Math.abs(rows[pivot][column].hi()) ? row : pivot;
            }
            DD[] pivotRow = rows[pivot];
            rows[pivot] = rows[column];
            rows[column] = pivotRow;
            eliminateColumn(rows, column);
        }
        return Arrays.stream(rows)
                .map(row -> Arrays.copyOfRange(row, dimension, 2 * dimension))
                .toArray(DD[][]::new);
    }

    /** Uses the pivot on the diagonal, and updates only the later columns. */
    private static void eliminateColumn(DD[][] rows, int column) {
        DD[] pivotRow = rows[column];
        DD reciprocal = pivotRow[column].reciprocal();
        for (int j = column + 1; j < pivotRow.length; j++) {
            pivotRow[j] = reciprocal.multiply(pivotRow[j]);
        }
        for (int row = 0; row < rows.length; row++) {
            DD[] target = rows[row];
            for (int j = column + 1; j < target.length && row != column; j++) {
                target[j] = target[j].subtract(target[column].multiply(pivotRow[j]));
            }
        }
    }

    /** Returns {@code left + right} minus its rounded value, exactly (Knuth's two-sum). */
    public static double getSumError(double left, double right) {
        double sum = left + right;
        double rightPart = sum - left;
        return (left - (sum - rightPart)) + (right - rightPart);
    }

    /** Returns the product of two double-double numbers minus the rounded product of their high parts. */
    public static double getProductError(double leftHigh, double leftLow, double rightHigh, double rightLow) {
        double highError = Math.fma(leftHigh, rightHigh, -(leftHigh * rightHigh));
        return Math.fma(leftLow, rightHigh, Math.fma(leftHigh, rightLow, highError));
    }
}
