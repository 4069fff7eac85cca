package io.arimadb.model.kernel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.arimadb.model.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FactorTransferTest {
    /** The root and its square are exact doubles, so the response to a start state of (0, 1) is {@code (n + 1) r^n}. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 1000, 1 << 20, 1_000_000_007})
    void propagatesThroughRepeatedNearUnitRootAtFullPrecision(int rowCount) {
        double root = 1 - 0x1p-26;
        Recurrence recurrence =
                new Recurrence(Order.of(0, 0, 2), new double[] {-2 * root, root * root}, DerivativeOrder.VALUE);
        double[] endState = new double[2];
        recurrence
                .getTransfer(0)
                .propagateChange(
                        recurrence.getGraphs().exact().stateBlocks().getFirst(),
                        new double[] {0, 1},
                        rowCount,
                        endState);
        assertThat(endState[0]).isCloseTo(rowCount * Math.pow(root, rowCount - 1), withinPercentage(1e-8));
        assertThat(endState[1]).isCloseTo((rowCount + 1.0) * Math.pow(root, rowCount), withinPercentage(1e-8));
    }

    @Test
    void decayLengthFollowsRootAndPeriod() {
        // 0.5^47 is the first power below 1e-14.
        assertThat(computeDecayLength("(0,0,1)", 0.5)).isEqualTo(47 + 1);
        assertThat(computeDecayLength("(0,0,0)(0,0,1)[48]", 0.5)).isEqualTo((47 + 1) * 48);
        assertThat(computeDecayLength("(1,0,0)", 0.999)).isZero();
        assertThat(computeDecayLength("(0,0,1)", -1 + 1 / 3e9)).isGreaterThan(10_000_000_000L);
    }

    private static long computeDecayLength(String order, double... coefficients) {
        return new Recurrence(Order.parse(order), coefficients, DerivativeOrder.VALUE).computeDecayLength();
    }
}
