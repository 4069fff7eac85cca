package io.arimadb.model.likelihood.filter;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.Neighborhood;
import io.arimadb.model.series.ChunkedSeries;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.numbers.core.DD;
import org.jspecify.annotations.Nullable;

/** Runs the seeded passes of one point as {@link NeighborhoodTask}s, and keeps the last one's sums. Not thread-safe. */
final class NeighborhoodRunner {
    /** A series of one reference chunk gained nothing. */
    private static final int MIN_CHUNK_COUNT = 2;

    private final ChunkedSeries series;
    private final List<DD[]> neighbors;
    private @Nullable NeighborhoodTask task;
    private double[] totals = new double[0];

    NeighborhoodRunner(ChunkedSeries series, List<DD[]> neighbors) {
        this.series = series;
        this.neighbors = neighbors;
    }

    /** Returns whether such passes apply and cost less than finite differences. A complete series has its Hessian in its summary. */
    static boolean savesWork(ChunkedSeries series, LikelihoodSpec spec, int coefficientCount) {
        return series.getFilledRowCount() > 0
                && series.getChunkCount() >= MIN_CHUNK_COUNT
                && coefficientCount > 0
                && coefficientCount <= PaddedMatrices.WIDTH
                && SparseBatch.supportsShape(FilterShape.of(spec.order()));
    }

    /** Returns the total sums of {@code center}, which has one candidate. */
    double[] runPass(FilterTask center) {
        Stream<ImmutableDoubleArray> encoded = neighbors.stream()
                .map(point -> ImmutableDoubleArray.copyOf(Precision.COMPENSATED.encodeNumbers(point)));
        FilterTask filter = new FilterTask(
                center.spec(),
                Stream.concat(center.candidates().stream(), encoded).toList(),
                center.precision(),
                center.mode(),
                center.historyLength(),
                center.seriesRowCount(),
                center.version());
        task = new NeighborhoodTask(filter, series.getChunkCount(), series.getFilledRowCount());
        totals = series.runTask(task, List.of()).sums();
        return Arrays.copyOf(totals, task.getCenterSumCount());
    }

    /** {@code center} has the sums of the last pass. */
    Neighborhood toNeighborhood(LikelihoodSums center) {
        double[] sums = Arrays.copyOfRange(totals, requireNonNull(task).getCenterSumCount(), totals.length);
        return new NeighborhoodSums(center.sseGradient().length, sums).toNeighborhood(center, task.listSteps());
    }
}
