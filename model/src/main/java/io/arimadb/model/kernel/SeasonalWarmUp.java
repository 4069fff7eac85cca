package io.arimadb.model.kernel;

import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import io.arimadb.model.kernel.KernelWarmUp.IdleWait;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Compiles the loops that seasonal gradients share, and the code of a {@link FoldedEvaluation} around them. */
final class SeasonalWarmUp {
    private static final String ORDERS = "(0..3,0,0..2)(0..1,0,1)[6](0,1,1)[21]; (0..1,0,0)(0,1,1)[21]";
    private static final long FIRST_ROW_INDEX = 1L << 32;
    private static final int PASS_COUNT = 300;

    /** The first decays within a lane, and the second within the history. */
    private static final double[] LAST_MA_COEFFICIENTS = {-0.5, -0.95};

    private static final double OTHER_COEFFICIENT = 0.2;

    private SeasonalWarmUp() {}

    /** {@code chunk} and {@code history} have some 40,000 rows each. */
    static void compileKernels(ChunkValues chunk, double[] history, IdleWait idleWait) throws InterruptedException {
        List<TaskInput> inputs = new ArrayList<>();
        for (Recurrence recurrence : listRecurrences()) {
            idleWait.waitUntilIdle();
            recurrence.getGraphs().steady().sumKernels().interleaved().compileLoops();
            RecurrenceTask task = RecurrenceTask.of(recurrence, 2 * FIRST_ROW_INDEX, Seeding.CHUNKS);
            double[] taskHistory = Arrays.copyOfRange(history, history.length - task.historyLength(), history.length);
            inputs.add(new TaskInput(task, FIRST_ROW_INDEX, taskHistory, new double[0]));
        }
        for (int pass = 0; pass < PASS_COUNT; pass++) {
            idleWait.waitUntilIdle();
            int firstIndex = pass % (inputs.size() - 1);
            // An order with other periods starts on the generic kernel.
            FoldedEvaluation.evaluateTasks(
                    chunk,
                    inputs.subList(firstIndex, firstIndex + 2),
                    pass % 4 == 0 ? KernelKind.GENERIC : KernelKind.TIERED);
        }
    }

    static List<Recurrence> listRecurrences() {
        List<Recurrence> recurrences = new ArrayList<>();
        for (Order order : OrderList.parse(ORDERS)) {
            double[] coefficients = new double[order.getCoefficientCount()];
            Arrays.fill(coefficients, OTHER_COEFFICIENT);
            coefficients[coefficients.length - 1] =
                    LAST_MA_COEFFICIENTS[recurrences.size() % LAST_MA_COEFFICIENTS.length];
            recurrences.add(new Recurrence(order, coefficients, DerivativeOrder.GRADIENT));
        }
        return recurrences;
    }
}
