package io.arimadb.model.series;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * One mutable number for each row of a chunk and of its history. Rows count from the chunk's first, so those of the history are negative.
 *
 * @param history in row order
 * @param elements in the element order of {@link ChunkValues}
 */
public record ChunkVector(double[] history, double[] elements) {
    public static ChunkVector createZero(int historyLength, int rowCount) {
        return new ChunkVector(new double[historyLength], new double[rowCount]);
    }

    public int getLaneLength() {
        return elements.length / LANE_COUNT;
    }

    public double get(int row) {
        return row < 0 ? history[history.length + row] : elements[getElementIndex(row)];
    }

    public void set(int row, double value) {
        if (row < 0) {
            history[history.length + row] = value;
        } else {
            elements[getElementIndex(row)] = value;
        }
    }

    public void add(int row, double value) {
        set(row, get(row) + value);
    }

    /** Subtracts from each row the next one. That turns the derivatives by a difference into those by its terms. */
    public void subtractNextRows() {
        int laneLength = getLaneLength();
        // The rows that are not followed by the next step of their lane.
        int[] edgeRows = IntStream.concat(
                        IntStream.rangeClosed(1, laneLength == 0 ? 0 : LANE_COUNT)
                                .map(lane -> lane * laneLength - 1),
                        IntStream.concat(
                                IntStream.range(-history.length, 0),
                                IntStream.range(LANE_COUNT * laneLength, elements.length)))
                .toArray();
        double[] edges = Arrays.stream(edgeRows)
                .mapToDouble(row -> get(row) - (row + 1 < elements.length ? get(row + 1) : 0))
                .toArray();
        for (int index = 0; index < (laneLength - 1) * LANE_COUNT; index++) {
            elements[index] -= elements[index + LANE_COUNT];
        }
        for (int i = 0; i < edgeRows.length; i++) {
            set(edgeRows[i], edges[i]);
        }
    }

    private int getElementIndex(int row) {
        return (int) ChunkValues.getElementIndex(row, getLaneLength());
    }
}
