package io.arimadb.model.likelihood.filter;

import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import java.util.List;
import java.util.Optional;

/** Evaluates one chunk as a series of its own, with zero residuals before it, on the calling thread. */
public final class StandaloneChunk {
    private StandaloneChunk() {}

    /** Returns empty if doubles are too inaccurate for a series of {@code seriesRowCount} rows. */
    public static Optional<LikelihoodSums> evaluate(
            ChunkValues chunk, Order order, double[] coefficients, long seriesRowCount) {
        FilterTask task = createTask(order, coefficients, seriesRowCount);
        double[] sums = task.execute(chunk, new TaskInput(task, 0, SeriesRows.EMPTY, new double[0]))
                .sums();
        return Optional.of(SeededSums.unpackTotals(coefficients.length, task.readPart(sums, 0)))
                .filter(result -> !Conditioning.exceedsRoundingLimit(result));
    }

    /** Returns a bound on the heap that {@link #evaluate} takes for {@code rowCount} rows. */
    public static long estimateBytes(Order order, int rowCount) {
        return createTask(order, new double[order.getCoefficientCount()], rowCount)
                .estimateSize(1, rowCount)
                .workingBytes();
    }

    private static FilterTask createTask(Order order, double[] coefficients, long seriesRowCount) {
        return new FilterTask(
                new LikelihoodSpec(order, false),
                List.of(ImmutableDoubleArray.copyOf(
                        Precision.COMPENSATED.encodeNumbers(DoubleDoubles.fromDoubles(coefficients)))),
                Precision.DOUBLE,
                FilterTask.Mode.SEEDED_SUMS,
                ResidualBasis.MAX_SIZE + 1 + order.getConditioningRowCount(),
                seriesRowCount,
                EstimatorVersion.THIRD);
    }
}
