package io.arimadb.model.regression;

import com.google.common.base.Suppliers;
import com.google.common.math.IntMath;
import com.google.common.primitives.Doubles;
import io.arimadb.common.Blocking;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.forecast.ColumnFilter;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.series.SeriesRows;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Adds up the sums of a {@link GramTask} over consecutive rows. Not thread-safe. */
final class GramAccumulator {

    /** A filter with a longer response is never treated as steady. */
    private static final int MAX_RESPONSE_LENGTH = 1 << 16;

    private final Design design;
    private final DesignReader reader;
    private final ErrorReader errorReader;
    private final ColumnFilter filter;
    private final double[] columns;
    private final ColumnProducts products;
    private final double[] rawSquares;
    private final int phaseCount;
    /** The readings at consecutive phases that precede a steady run. It includes a cycle, which is the most that ending the run costs. */
    private final Supplier<Integer> minRunLength;

    private @Nullable SteadyGram steadyGram;
    private long runLength;
    private int nextPhase;

    /** @param design that of {@code task}, with the rows of its table */
    GramAccumulator(GramTask task, Design design, boolean startsSeries) {
        int columnCount = task.getColumnCount();
        Order order = task.spec().order();
        double[] means = new double[columnCount];
        means[columnCount - 1] =
                ModelSpec.inferLayout(order, task.armaCoefficients().length).getMean(task.armaCoefficients());
        if (task.hasConstant()) {
            // A column of zeros, less this mean, has the differences 1.
            means[columnCount - 2] = -1;
        }
        this.design = design;
        reader = new DesignReader(design);
        errorReader = new ErrorReader(design, task.coefficients());
        phaseCount = design.countPhases();
        minRunLength = Suppliers.memoize(() -> IntMath.saturatedAdd(
                phaseCount + order.getDifferencingLag(),
                new AdjointFilter(order, task.armaCoefficients())
                        .findResponseLength(MAX_RESPONSE_LENGTH)
                        .orElse(Integer.MAX_VALUE)));
        filter = new ColumnFilter(
                startsSeries ? task.spec() : new LikelihoodSpec(order, false), task.armaCoefficients(), means);
        if (design.hasThirdVersion()) {
            filter.enableOrigins();
        }
        columns = new double[columnCount];
        products = new ColumnProducts(columnCount);
        rawSquares = new double[columnCount];
    }

    /** @param isCounted false if {@code rows} only start the filter */
    void consumeRows(SeriesRows rows, boolean isCounted) {
        Blocking.checkInterrupted();
        double[] errors = errorReader.computeErrors(rows);
        int[] phases = phaseCount > 0 ? reader.computePhases(rows) : new int[0];
        for (int row = 0; row < errors.length; row++) {
            if (steadyGram != null && steadyGram.isInRun()) {
                row = steadyGram.consumeRows(rows, row, errors, phases, isCounted);
                if (row == errors.length) {
                    return;
                }
                steadyGram.endRun();
                runLength = 0;
            }
            if (rows.isReading(row)) {
                consumeReading(reader.readRegressors(rows, row), errors[row], isCounted);
                if (phaseCount > 0) {
                    extendRun(phases[row]);
                }
            } else {
                filter.skipRow(rows.getCode(row));
                runLength = 0;
            }
        }
    }

    /** Returns the sums in the layout of {@link GramMatrix#fromSums}. */
    double[] getSums() {
        double[][] triangle = products.getTriangle();
        double[] squares = rawSquares.clone();
        if (steadyGram != null) {
            steadyGram.addSums(triangle, squares);
        }
        return Doubles.concat(Doubles.concat(triangle), squares);
    }

    private void consumeReading(double[] regressors, double error, boolean isCounted) {
        System.arraycopy(regressors, 0, columns, 0, regressors.length);
        columns[regressors.length] = 0;
        columns[columns.length - 1] = error;
        for (int column = 0; column < (isCounted ? columns.length : 0); column++) {
            rawSquares[column] += columns[column] * columns[column];
        }
        if (filter.consumeReading(columns) && isCounted) {
            products.addRow(columns);
        }
    }

    /** Counts a reading at {@code phase}, and starts a steady run after it if the filter allows. */
    private void extendRun(int phase) {
        runLength = phase == nextPhase ? runLength + 1 : 1;
        nextPhase = phase + 1 < phaseCount ? phase + 1 : 0;
        if (runLength > phaseCount && filter.hasConstantGains() && runLength >= minRunLength.get()) {
            if (steadyGram == null) {
                filter.disableOrigins();
                steadyGram = new SteadyGram(design, reader, filter, columns.length, nextPhase);
            }
            steadyGram.startRun(nextPhase);
        }
    }
}
