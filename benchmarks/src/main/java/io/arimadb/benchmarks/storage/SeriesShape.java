package io.arimadb.benchmarks.storage;

import io.arimadb.model.generator.SeriesGenerator;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.RowBatch;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongToIntFunction;

/** The kinds of rows that the storage benchmarks use. */
public enum SeriesShape {
    /** Full-precision values of an ARIMA(2,1,2) series, with consecutive keys. */
    FULL_PRECISION,
    /** Load-shaped values with 3 decimals, with half-hourly timestamps. */
    LOAD;

    static final int BLOCK_ROW_COUNT = 1_000_000;

    SeriesSpec createSpec(long rowCount) {
        boolean isLoad = this == LOAD;
        return new SeriesSpec(
                rowCount,
                List.of(0.5, -0.3),
                isLoad ? 0 : 1,
                List.of(0.4, 0.2),
                0,
                isLoad ? 30 : 1,
                1,
                true,
                isLoad ? SeriesSpec.Shape.LOAD : SeriesSpec.Shape.ARIMA);
    }

    /** Returns {@link #BLOCK_ROW_COUNT} rows of one block of a shuffled series of about {@code blockCount} blocks. */
    RowBatch createBlockRows(int blockCount) {
        SeriesSpec spec = createSpec((long) blockCount * BLOCK_ROW_COUNT);
        SeriesGenerator generator = new SeriesGenerator(spec);
        long keyStep = this == LOAD ? 1_800_000_000L : 1;
        double[] values = new double[4096];
        int[] blockIndexes = new int[values.length];
        RowBatch.Builder rows = RowBatch.builder(List.of(ColumnType.BIGINT, ColumnType.DOUBLE_PRECISION));
        LongToIntFunction blockAssignment = spec.createBlockAssignment();
        for (long firstRow = 0; rows.getRowCount() < BLOCK_ROW_COUNT; firstRow += values.length) {
            generator.generateValues(values, values.length);
            long start = firstRow;
            Arrays.setAll(blockIndexes, index -> blockAssignment.applyAsInt(start + index));
            for (int index = 0; index < values.length && rows.getRowCount() < BLOCK_ROW_COUNT; index++) {
                if (blockIndexes[index] == 0) {
                    rows.appendLong(0, (firstRow + index) * keyStep);
                    rows.appendDouble(1, values[index]);
                    rows.endRow();
                }
            }
        }
        return rows.build();
    }
}
