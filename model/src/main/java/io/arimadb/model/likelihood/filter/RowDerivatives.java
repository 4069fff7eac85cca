package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.likelihood.VectorLoops;
import io.arimadb.model.likelihood.filter.WindowLayout.Block;
import io.arimadb.model.likelihood.filter.WindowLayout.Piece;
import io.arimadb.model.series.ChunkVector;
import org.apache.commons.numbers.core.DD;

/** Adds {@code sign} times half of the derivative of a window's SSE by each differenced row, which is {@code phi(F) u}, to {@code target}. */
record RowDerivatives(FilterModel model, ChunkVector target, int sign) {
    /** {@code outputs} has {@code u} from {@link BlockSweep#addSums}. */
    void addBlock(Block block, double[] outputs) {
        int stepCount = block.endStep() - block.firstStep();
        boolean hasAllLanes = block.pieces().size() == LANE_COUNT
                && block.firstStep() >= 0
                && block.endStep() <= target.getLaneLength();
        for (int lag = 0; lag <= model.shape.arLag(); lag++) {
            double weight = lag == 0 ? sign : -sign * model.expanded.getArWeights()[lag - 1].hi();
            if (hasAllLanes) {
                VectorLoops.addMultiple(
                        target.elements(),
                        block.firstStep() * LANE_COUNT,
                        weight,
                        outputs,
                        lag * LANE_COUNT,
                        stepCount * LANE_COUNT);
                continue;
            }
            for (Piece piece : block.pieces()) {
                for (int step = 0; step < stepCount; step++) {
                    target.add(piece.firstRow() + step, weight * outputs[(step + lag) * LANE_COUNT + piece.lane()]);
                }
            }
        }
    }

    /** Adds the rows that serve as AR lags before {@code firstRow}, where {@code u} starts with {@code score}. */
    void addLagRows(int firstRow, DD[] score) {
        for (int lag = 0; lag < model.shape.arLag(); lag++) {
            DD sum = DoubleDoubles.computeDot(Matrices.copyFrom(model.expanded.getArWeights(), lag), score);
            target.add(firstRow - 1 - lag, -sign * sum.hi());
        }
    }
}
