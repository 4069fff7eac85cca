package io.arimadb.model.likelihood.solver;

import static java.util.Objects.requireNonNull;

import io.arimadb.model.likelihood.Range;
import io.arimadb.model.likelihood.solver.StagePlan.Block;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The arrays on which the {@link BlockStage}s of one evaluation filter their rows. They hold the latest block, so that a segment of one
 * block is read once for both sweeps, and stay in the processor's cache. An array is valid until the next block is read. Not thread-safe.
 */
final class BlockSignals {
    private final SolverModel model;
    private final RowSource rows;
    private final List<LagFilter> differenceFilters;
    private @Nullable Block block;
    private double[] differences = {};
    private double[] arOutput = {};
    private double[] residuals = {};
    private double[] scores = {};

    BlockSignals(SolverModel model, RowSource rows) {
        this.model = model;
        this.rows = rows;
        differenceFilters = model.order().listDifferencePeriods().stream()
                .map(LagFilter::createDifference)
                .toList();
    }

    /** Reads {@code next}, and returns the AR filter's output on it, followed by a state of zeros. The caller may change it. */
    double[] copyArOutput(Block next) {
        if (!next.equals(block)) {
            block = next;
            readDifferences(next);
            model.ar()
                    .multiply(
                            new Range(arOutput, 0, next.rowCount()),
                            differences,
                            model.ar().getDegree());
        }
        return copyWithZeroState(arOutput, residuals);
    }

    /** As {@link #copyArOutput} for {@code signal}, in another array. */
    double[] copyToScores(double[] signal) {
        return copyWithZeroState(signal, scores);
    }

    /** Returns the differenced, centered rows from the AR lag before the block. Those before the segment are 0. */
    double[] getDifferences() {
        return differences;
    }

    /** Returns how many differenced rows precede the block in its segment, up to the AR lag. */
    int countArLagRows() {
        Block current = requireNonNull(block);
        long firstDifferencedRow = current.segmentStart() + model.order().getDifferencingLag();
        return (int) Math.min(model.ar().getDegree(), current.firstRow() - firstDifferencedRow);
    }

    private void readDifferences(Block next) {
        // The state is longer than the AR and differencing lags together.
        int length = next.rowCount() + model.getStateSize();
        if (differences.length < length) {
            int capacity = length + length / 8;
            differences = new double[capacity];
            arOutput = new double[capacity];
            residuals = new double[capacity];
            scores = new double[capacity];
        }
        int lagRowCount = countArLagRows() + model.order().getDifferencingLag();
        int firstIndex = model.ar().getDegree() - countArLagRows();
        Range values = rows.readValues(next.firstRow() - lagRowCount, lagRowCount + next.rowCount());
        for (int index = 0; index < differenceFilters.size(); index++) {
            LagFilter filter = differenceFilters.get(index);
            // The filters alternate between two arrays, and the last writes the result.
            double[] array = (differenceFilters.size() - index) % 2 == 1 ? differences : scores;
            Range output = new Range(array, firstIndex, values.length() - filter.getDegree());
            filter.multiply(output, values.array(), values.first() + filter.getDegree());
            values = output;
        }
        if (differenceFilters.isEmpty()) {
            System.arraycopy(values.array(), values.first(), differences, firstIndex, values.length());
        }
        Arrays.fill(differences, 0, firstIndex, 0);
        if (model.hasMean()) {
            new Range(differences, firstIndex, values.length()).subtractConstant(model.mean());
        }
    }

    private double[] copyWithZeroState(double[] source, double[] target) {
        int rowCount = requireNonNull(block).rowCount();
        System.arraycopy(source, 0, target, 0, rowCount);
        Arrays.fill(target, rowCount, rowCount + model.getStateSize(), 0);
        return target;
    }
}
