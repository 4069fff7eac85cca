package io.arimadb.model.kernel;

import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.kernel.RecurrenceTask.Output;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.NextPassCache;
import io.arimadb.model.series.TaskInput;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Carries the end states that a chunk's lanes reach from zero, from a pass that computes states to the next pass of the
 * same recurrence. That saves it one of two sweeps. A miss recomputes the same bits.
 */
record LaneStateCache(ChunkValues values, RecurrenceTask task, TaskInput input) {
    /** A chunk's entries hold at most one state element for this many of its rows. */
    private static final int ROWS_PER_ELEMENT = 32;

    /** With the Hessian, the lanes of one weekly order already exceed {@link #ROWS_PER_ELEMENT} (journal/seasonal-roots.md). */
    private static final int ROWS_PER_SEASONAL_ELEMENT = 8;

    private record Key(
            Recurrence.Parameters parameters,
            long seriesRowCount,
            long decayLength,
            Seeding seeding,
            long firstRowIndex,
            ImmutableDoubleArray history)
            implements NextPassCache.Key {
        @Override
        public int countElements() {
            return history.length() + parameters.coefficients().length();
        }
    }

    /** Returns the lanes' end states and evicts them, or returns null on a miss. */
    @Nullable
    List<double[]> removeStates() {
        return getCache().removeArrays(createKey());
    }

    /** Keeps {@code endStates} if another pass of the recurrence is certain to follow. */
    void offerStates(List<double[]> endStates) {
        if (task.output() == Output.END_STATE) {
            getCache().offerArrays(createKey(), endStates);
        }
    }

    private Key createKey() {
        return new Key(
                task.recurrence().getParameters(),
                task.seriesRowCount(),
                task.decayLength(),
                task.seeding(),
                input.firstRowIndex(),
                ImmutableDoubleArray.copyOf(input.history()));
    }

    private NextPassCache getCache() {
        boolean isSeasonal = task.recurrence().getShape().order().isSeasonal();
        return new NextPassCache(values, isSeasonal ? ROWS_PER_SEASONAL_ELEMENT : ROWS_PER_ELEMENT);
    }
}
