package io.arimadb.model.iteration;

import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.RecurrenceTask;
import io.arimadb.model.series.ChunkedSeries;
import java.util.List;

/**
 * A task whose output on each chunk is that chunk's residuals, one per row and zero on the conditioning rows. Other
 * operations pass it to {@code ChunkEvaluation.computeResiduals} to use the residuals where the chunk is stored.
 *
 * @param chunkInputs the converged start states, in the form that {@link ChunkedSeries#runTask} takes; possibly empty
 */
public record ResidualPlan(RecurrenceTask task, List<double[]> chunkInputs) {
    /** Computes and checks the chunks' start states, which takes the passes of one evaluation. */
    public static ResidualPlan prepare(ChunkedSeries series, Order order, double[] coefficients) {
        return new ChunkedObjective(series, order, FitOptions.DEFAULT, PassListener.NONE).planResiduals(coefficients);
    }
}
