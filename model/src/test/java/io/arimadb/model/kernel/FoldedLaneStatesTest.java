package io.arimadb.model.kernel;

import static io.arimadb.model.FitAssertions.assertRelativelyClose;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.TestSeries;
import io.arimadb.model.iteration.ChunkedObjective;
import io.arimadb.model.iteration.Evaluation;
import io.arimadb.model.iteration.SequentialObjective;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.LocalSeries;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Hessians at a seasonal MA root that outlasts a chunk. The first case leaves the exact form within the series. */
class FoldedLaneStatesTest {
    private static final int CHUNK_COUNT = 5;
    private static final int ROW_COUNT = CHUNK_COUNT * 200_003;

    private final double[] values = TestSeries.simulateArma22(ROW_COUNT, 1);

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "(2,0,1)(1,0,1)[48](0,1,1)[336]; 1.3 -0.33 0.2 0.08 -0.07 -0.97",
                "(2,0,1)(1,0,1)[48](0,1,1)[336]; 1.3 -0.33 0.2 0.08 -0.07 -0.9997",
                "(0,1,1)[48]; -0.999999",
                "(1,1,2)(1,1,1)[7]; 0.5 -0.4 0.2 0.1 -0.9999",
                "(0,0,1)(2,0,1)[24]; 0.6 0.3 -0.2 0.999",
                "(1,0,0)(0,1,1)[12](1,0,0)[100]; 0.5 -0.9995 0.2"
            })
    void twoPassesGiveTheSequentialSums(String orderText, String coefficientText) {
        Order order = Order.parse(orderText);
        double[] coefficients = Splitter.on(' ')
                .splitToStream(coefficientText)
                .mapToDouble(Double::parseDouble)
                .toArray();
        Arrays.setAll(values, i -> values[i] + 10 * Math.sin(2 * Math.PI * i / 336));
        RecurrenceTask task = RecurrenceTask.of(
                new Recurrence(order, coefficients, DerivativeOrder.HESSIAN), ROW_COUNT, Seeding.LANES);
        assertThat(FoldedLaneStates.supportsTask(task, ROW_COUNT / CHUNK_COUNT / ChunkValues.LANE_COUNT))
                .isTrue();
        List<Double> mismatches = new ArrayList<>();

        Evaluation actual = new ChunkedObjective(
                        LocalSeries.of(values, CHUNK_COUNT),
                        order,
                        FitOptions.DEFAULT,
                        (_, mismatch) -> mismatches.add(mismatch))
                .evaluate(DoubleDoubles.fromDoubles(coefficients), DerivativeOrder.HESSIAN, Precision.DOUBLE);

        Evaluation expected = new SequentialObjective(MemorySegment.ofArray(values), order)
                .evaluate(coefficients, DerivativeOrder.HESSIAN);
        assertThat(mismatches).hasSize(2);
        assertThat(actual.boundaryMismatch()).isLessThan(1e-10);
        assertRelativelyClose("SSE", new double[] {actual.sse()}, new double[] {expected.sse()}, 1e-11);
        assertRelativelyClose("gradient", actual.gradient(), expected.gradient(), 1e-9);
        for (int row = 0; row < coefficients.length; row++) {
            assertRelativelyClose("Hessian row " + row, actual.hessian()[row], expected.hessian()[row], 1e-8);
        }
    }
}
