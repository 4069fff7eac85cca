package io.arimadb.benchmarks.kernel;

import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Recurrence;
import io.arimadb.model.kernel.RecurrenceTask;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Synthetic chunks and tasks. A kernel's speed depends on the order and the decay length, not on the values. */
final class KernelInputs {
    private static final long SERIES_ROW_COUNT = 3_000_000_000L;

    private KernelInputs() {}

    static double[] createValues(int rowCount) {
        return new SplittableRandom(1).doubles(rowCount).toArray();
    }

    static ChunkValues createChunk(int rowCount) {
        return ChunkValues.copyOf(createValues(rowCount));
    }

    /** Returns invertible coefficients, with a mean if a default fit of {@code order} has one. */
    static double[] createCoefficients(Order order) {
        double[] coefficients = new double[FitOptions.DEFAULT.getSpec(order).getCoefficientCount()];
        Arrays.fill(coefficients, 0.6 / Math.max(1, order.factors().getFirst().q()));
        return coefficients;
    }

    /** Returns the input of a chunk in the middle of a long series. */
    static TaskInput createInput(Order order, DerivativeOrder derivativeOrder, Seeding seeding) {
        Recurrence recurrence = new Recurrence(order, createCoefficients(order), derivativeOrder);
        ChunkTask task = RecurrenceTask.of(recurrence, SERIES_ROW_COUNT, seeding);
        return new TaskInput(task, SERIES_ROW_COUNT / 2, createValues(task.historyLength()), new double[0]);
    }
}
