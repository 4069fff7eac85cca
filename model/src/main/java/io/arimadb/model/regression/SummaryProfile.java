package io.arimadb.model.regression;

import com.google.common.primitives.Doubles;
import io.arimadb.common.Memo;
import io.arimadb.model.Order;
import io.arimadb.model.series.TaskResult;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import org.hipparchus.util.MathArrays;
import org.jspecify.annotations.Nullable;

/**
 * Solves a regression without gaps on its {@link CrossSummary}, and corrects a solution by one pass over the rows. An instance serves the
 * orders with one differencing. Thread-safe.
 */
public final class SummaryProfile {
    private final LeastSquares pilot;
    private final Map<Integer, Memo<CrossSummary>> summariesByLagCount = new ConcurrentHashMap<>();

    /** The best coefficients of the regressors, as changes from those of the pilot, and the gradient by the ARIMA coefficients there. */
    record Minimum(double[] changes, double sumOfSquares, double[] gradient) {}

    /** The summary at some ARIMA coefficients. */
    record Point(
            Order order,
            double[] armaCoefficients,
            CrossSummary.Form form,
            GramMatrix matrix,
            int responseLength,
            int lagCount) {
        Minimum findMinimum() {
            double[] changes = matrix.solveCoefficients();
            return new Minimum(changes, matrix.getSumOfSquares(), form.computeGradient(changes));
        }
    }

    public SummaryProfile(LeastSquares pilot) {
        this.pilot = pilot;
    }

    /** Returns nothing where no summary of {@code reference} is accurate. */
    Optional<Point> findPoint(RegressionSeries reference, Order order, double[] armaCoefficients) {
        AdjointFilter filter = new AdjointFilter(order, armaCoefficients);
        for (int lagCount : CrossSummary.LEVELS) {
            if (!CrossSummary.isAvailable(reference, pilot, lagCount)) {
                break;
            }
            OptionalInt length = filter.findResponseLength(lagCount);
            if (length.isPresent()) {
                CrossSummary summary = summariesByLagCount
                        .computeIfAbsent(lagCount, _ -> new Memo<>())
                        .get(() -> CrossSummary.of(reference, pilot, lagCount));
                CrossSummary.Form form = summary.new Form(order, armaCoefficients, length.getAsInt());
                return form.findMatrix()
                        .map(matrix -> new Point(order, armaCoefficients, form, matrix, length.getAsInt(), lagCount));
            }
        }
        return Optional.empty();
    }

    /**
     * Evaluates the sum of squares and all its derivatives on the rows, at the summary's minimum. Then takes the Newton step in the regressors'
     * coefficients, for which the summary gives the second derivatives.
     */
    Minimum confirmMinimum(RegressionSeries series, Point point) {
        Minimum start = point.findMinimum();
        RegressionErrors errors =
                RegressionErrors.create(series.design(), MathArrays.ebeAdd(pilot.coefficients(), start.changes), null);
        int historyLength = point.lagCount + point.order.getDifferencingLag();
        List<double[]> slices = series.sliceTable(errors.design().table(), historyLength);
        GradientTask task = new GradientTask(
                new RegressionErrors(errors.design().withTableCells(new double[0]), errors.coefficients(), null),
                point.order,
                point.armaCoefficients,
                point.responseLength + point.order.getDifferencingLag(),
                historyLength,
                slices.stream()
                        .mapToInt(cells -> new RegressorTable(1, cells).getRowCount())
                        .max()
                        .orElse(0));
        TaskResult result = series.rows().runTask(task, slices);
        double[] sums = result.sums();
        double[] rightSide = MathArrays.scale(
                -1,
                Doubles.concat(
                        sumTableDerivatives(series.design().table(), slices, result.chunkOutputs()),
                        Arrays.copyOfRange(sums, task.getMeanIndex() + 1, sums.length)));
        double[] step = point.matrix.solveSystem(rightSide);
        double[] changes = MathArrays.ebeAdd(start.changes, step);
        double[] gradient =
                new AdjointFilter(point.order, point.armaCoefficients).toGradient(sums, 1, sums[task.getMeanIndex()]);
        return new Minimum(
                changes,
                sums[0] - MathArrays.linearCombination(step, rightSide),
                MathArrays.ebeAdd(
                        gradient, MathArrays.ebeSubtract(point.form.computeGradient(changes), start.gradient)));
    }

    /** Converts the derivatives by the rows of each chunk's slice to those by the coefficients of the table's columns. */
    private static double[] sumTableDerivatives(
            @Nullable RegressorTable table, List<double[]> slices, List<double[]> outputs) {
        if (table == null) {
            return new double[0];
        }
        double[] sums = new double[table.columnCount()];
        for (int chunk = 0; chunk < slices.size(); chunk++) {
            table.addWeightedRows(table.findRow(slices.get(chunk)[0], -1), outputs.get(chunk), sums);
        }
        return sums;
    }
}
