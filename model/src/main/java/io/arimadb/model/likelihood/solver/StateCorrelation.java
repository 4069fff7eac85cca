package io.arimadb.model.likelihood.solver;

import io.arimadb.model.likelihood.Range;
import io.arimadb.model.likelihood.VectorLoops;
import java.util.HashMap;
import java.util.Map;

/**
 * Sums the products of a range of a {@link ResponseTable} with the state response, at each delay below the state size. Vectors of
 * sums are ordered by falling delay. All blocks of an evaluation share the sums of aligned tiles of rows, and their adjoints.
 */
final class StateCorrelation {
    private final ResponseTable table;
    private final ResponseTable stateResponse;
    private final int stateSize;
    private final int tileLength;

    /** From this row, one of the two factors is negligible. */
    private final int length;

    private final Map<Integer, double[]> tileSums = new HashMap<>();
    private final Matrix tileAdjoints;

    StateCorrelation(ResponseTable table, ResponseTable stateResponse, int stateSize) {
        this.table = table;
        this.stateResponse = stateResponse;
        this.stateSize = stateSize;
        tileLength = 2 * stateSize;
        length = Math.min(table.length, stateResponse.length + stateSize);
        tileAdjoints = Matrix.createZero(length / tileLength, stateSize);
    }

    /** Adds the sums over the rows from {@code first}, inclusive, to {@code end}, exclusive. */
    void addSums(double[] sums, int first, int end) {
        for (int row = first, limit = Math.min(end, length); row < limit; row = getPieceEnd(row, limit)) {
            int count = getPieceEnd(row, limit) - row;
            if (count == tileLength) {
                VectorLoops.addMultiple(sums, 0, 1, tileSums.computeIfAbsent(row, this::sumTile), 0, stateSize);
            } else {
                addPiece(sums, row, count);
            }
        }
    }

    /** The reverse of {@link #addSums}. The tables' adjoints are complete only after {@link #propagateTileAdjoints}. */
    void addAdjoints(Range bySums, int first, int end) {
        for (int row = first, limit = Math.min(end, length); row < limit; row = getPieceEnd(row, limit)) {
            int count = getPieceEnd(row, limit) - row;
            if (count == tileLength) {
                VectorLoops.addMultiple(
                        tileAdjoints.data(),
                        tileAdjoints.getIndex(row / tileLength, 0),
                        1,
                        bySums.array(),
                        bySums.first(),
                        stateSize);
            } else {
                addPieceAdjoints(bySums, row, count);
            }
        }
    }

    void propagateTileAdjoints() {
        tileSums.keySet().stream()
                .sorted()
                .forEach(row -> addPieceAdjoints(tileAdjoints.getRow(row / tileLength), row, tileLength));
    }

    private int getPieceEnd(int row, int limit) {
        return Math.min(limit, row - row % tileLength + tileLength);
    }

    private double[] sumTile(int row) {
        double[] sums = new double[stateSize];
        addPiece(sums, row, tileLength);
        return sums;
    }

    private void addPiece(double[] sums, int row, int count) {
        stateResponse.addCorrelation(
                Range.of(sums), new Range(table.values, table.getIndex(row), count), row - stateSize + 1);
    }

    private void addPieceAdjoints(Range bySums, int row, int count) {
        int index = table.getIndex(row);
        stateResponse.addCorrelationAdjoints(
                bySums,
                new Range(table.values, index, count),
                new Range(table.adjoints, index, count),
                row - stateSize + 1);
    }
}
