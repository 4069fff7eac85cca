package io.arimadb.model.regression;

import com.google.common.primitives.Doubles;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.filter.ChunkedFilter;
import io.arimadb.model.series.TaskResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.apache.commons.numbers.core.DD;
import org.hipparchus.util.MathArrays;

/** Runs the passes that give a regression's likelihood with its derivatives by all coefficients. */
record GradientPasses(RegressionSeries series, LikelihoodSpec spec) {
    /** @param rightSide minus half of the derivative of SSE by the coefficient of each regressor */
    record Sums(LikelihoodSums likelihood, double[] rightSide) {

        LikelihoodSums addToSse(double change, double[] gradientChange) {
            return likelihood.add(new LikelihoodSums(
                    DD.of(change),
                    DD.ZERO,
                    0,
                    DoubleDoubles.fromDoubles(gradientChange),
                    DoubleDoubles.createZeros(gradientChange.length),
                    0));
        }
    }

    /** Evaluates the objective of {@code options}, or returns nothing if the filter cannot start on each chunk's history. */
    Optional<Sums> computeSums(
            double[] armaCoefficients, double[] coefficients, FitOptions options, PassListener listener) {
        if (!options.isSumOfSquares(series.rows().getFilledRowCount())) {
            return computeLikelihood(armaCoefficients, coefficients, options, listener);
        }
        Order order = spec.order();
        AdjointFilter filter = new AdjointFilter(order, armaCoefficients);
        for (int lagCount : CrossSummary.LEVELS) {
            OptionalInt length = filter.findResponseLength(lagCount);
            if (length.isPresent() && series.canSendHistory(lagCount + order.getDifferencingLag())) {
                Sums sums = computeSquares(armaCoefficients, coefficients, length.getAsInt(), lagCount);
                listener.onPass(sums.likelihood().sse().hi(), 0);
                return Optional.of(sums);
            }
        }
        return Optional.empty();
    }

    /**
     * Evaluates a conditional sum of squares, whose filter ends within {@code responseLength} differenced rows.
     *
     * @param lagCount at least that; tasks that share it share their reads
     */
    Sums computeSquares(double[] armaCoefficients, double[] coefficients, int responseLength, int lagCount) {
        Order order = spec.order();
        RegressionErrors errors = RegressionErrors.create(series.design(), coefficients, null);
        int historyLength = lagCount + order.getDifferencingLag();
        List<double[]> slices = series.sliceTable(errors.design().table(), historyLength);
        GradientTask task = new GradientTask(
                errors.withoutTableCells(),
                order,
                armaCoefficients,
                responseLength + order.getDifferencingLag(),
                historyLength,
                countMaxRows(slices));
        TaskResult result = series.rows().runTask(task, slices);
        double[] sums = result.sums();
        double[] gradient = new AdjointFilter(order, armaCoefficients).toGradient(sums, 1, sums[task.getMeanIndex()]);
        return new Sums(
                ProfileLikelihood.createSums(series.rows(), order, DD.of(sums[0]), DoubleDoubles.fromDoubles(gradient)),
                collectRightSide(errors, slices, result));
    }

    /** Evaluates the likelihood of a plain order with missing readings, or returns nothing unless the sparse solver takes every chunk from a seed. */
    Optional<Sums> computeLikelihood(
            double[] armaCoefficients, double[] coefficients, FitOptions options, PassListener listener) {
        RegressionErrors errors = series.createErrors(coefficients, spec.order());
        List<double[]> rightSides = new ArrayList<>();
        return new ChunkedFilter(series.rows(), spec, options, listener)
                .evaluateSeeded(DoubleDoubles.fromDoubles(armaCoefficients), filter -> {
                    List<double[]> slices = series.sliceTable(
                            errors.design().table(), filter.historyLength() + errors.getContextLength());
                    TaskResult result = series.rows()
                            .runTask(
                                    new GapGradientTask(errors.withoutTableCells(), filter, countMaxRows(slices)),
                                    slices);
                    rightSides.add(collectRightSide(errors, slices, result));
                    return Arrays.copyOf(result.sums(), result.sums().length - DesignWindow.Terms.countSums(errors));
                })
                .map(sums -> new Sums(sums, rightSides.getLast()));
    }

    private static int countMaxRows(List<double[]> slices) {
        return slices.stream()
                .mapToInt(cells -> new RegressorTable(1, cells).getRowCount())
                .max()
                .orElse(0);
    }

    /** Converts the derivatives by the rows of each chunk's slice to those by the coefficients of the table's columns, and appends the other regressors'. */
    private double[] collectRightSide(RegressionErrors errors, List<double[]> slices, TaskResult result) {
        RegressorTable table = series.design().table();
        double[] tableSums = new double[table == null ? 0 : table.columnCount()];
        for (int chunk = 0; table != null && chunk < slices.size(); chunk++) {
            table.addWeightedRows(
                    table.findRow(slices.get(chunk)[0], -1),
                    result.chunkOutputs().get(chunk),
                    tableSums);
        }
        double[] sums = result.sums();
        return MathArrays.scale(
                -1,
                Doubles.concat(
                        tableSums,
                        Arrays.copyOfRange(sums, sums.length - DesignWindow.Terms.countSums(errors), sums.length)));
    }
}
