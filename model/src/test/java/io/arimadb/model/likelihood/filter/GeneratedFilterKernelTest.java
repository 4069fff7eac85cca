package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static io.arimadb.model.series.ChunkValues.SPECIES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.filter.FilterBuffers.Buffer;
import io.arimadb.model.likelihood.filter.FilterKernel.Operation;
import io.arimadb.model.likelihood.filter.FilterShape.Tier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class GeneratedFilterKernelTest {
    private static final int STEP_COUNT = 7;

    static List<Order> listOrders() {
        List<Order> orders = new ArrayList<>(List.of(Order.of(5, 3, 3), Order.of(0, 3, 7)));
        for (int p : new int[] {0, 1, 2, 5}) {
            for (int d = 0; d <= 2; d++) {
                for (int q : new int[] {0, 1, 3}) {
                    orders.add(Order.of(p, d, q));
                }
            }
        }
        return orders;
    }

    @ParameterizedTest
    @MethodSource("listOrders")
    void generatedLoopsGiveTheBitsOfTheScalarKernel(Order order) {
        assertLoopsMatchScalarKernel(order, 1);
        assertLoopsMatchScalarKernel(order, LANE_COUNT);
    }

    private static void assertLoopsMatchScalarKernel(Order order, int laneCount) {
        for (Operation operation : Operation.values()) {
            for (Tier tier : Tier.values()) {
                FilterBuffers expected = createBuffers(order, laneCount, tier);
                FilterBuffers actual = createBuffers(order, laneCount, tier);
                TileLoop loop =
                        TileLoopGenerator.generateLoop(new TileLoop.Key(actual.shape, laneCount, operation, tier));

                new ScalarFilterKernel(expected.shape, expected.weights)
                        .runTile(operation, tier, expected, 2, STEP_COUNT - 3);
                for (int lane = 0; lane < laneCount; lane += SPECIES.length()) {
                    loop.runSteps(actual, lane, 2, STEP_COUNT - 3);
                }

                assertBuffersEqual(actual, expected);
            }
        }
    }

    @Test
    void switchesToOptimizedLoopWithoutChangingBits() {
        Order order = Order.of(1, 1, 1);
        FilterBuffers expected = createBuffers(order, LANE_COUNT, Tier.FULL);
        FilterBuffers actual = createBuffers(order, LANE_COUNT, Tier.FULL);

        assertThat(GeneratedFilterKernel.compileLoop(
                        new TileLoop.Key(actual.shape, LANE_COUNT, Operation.SMOOTH, Tier.FULL)))
                .isTrue();
        new GeneratedFilterKernel(actual).runTile(Operation.SMOOTH, Tier.FULL, actual, 0, STEP_COUNT);

        new ScalarFilterKernel(expected.shape, expected.weights)
                .runTile(Operation.SMOOTH, Tier.FULL, expected, 0, STEP_COUNT);
        assertBuffersEqual(actual, expected);
    }

    /** Ignores only the sign of a zero. */
    private static void assertBuffersEqual(FilterBuffers actual, FilterBuffers expected) {
        for (Buffer buffer : Buffer.values()) {
            assertThat(actual.getArray(buffer))
                    .as("%s", buffer)
                    .containsExactly(expected.getArray(buffer), within(0.0));
        }
    }

    private static FilterBuffers createBuffers(Order order, int laneCount, Tier tier) {
        Random random = new Random(1);
        double[] coefficients =
                random.doubles(order.getCoefficientCount(), -0.3, 0.3).toArray();
        FilterModel model = new FilterModel(
                new LikelihoodSpec(order, false), DoubleDoubles.fromDoubles(coefficients), Precision.DOUBLE);
        FilterBuffers buffers =
                new FilterBuffers(model.shape, Precision.DOUBLE, model.encodeWeights(), laneCount, STEP_COUNT);
        for (Buffer buffer : Buffer.values()) {
            if (buffer != Buffer.WEIGHTS) {
                Arrays.setAll(buffers.getArray(buffer), _ -> random.nextDouble() / 4);
            }
        }
        Arrays.setAll(buffers.missing, _ -> tier == Tier.FULL ? random.nextInt(2) : 0);
        return buffers;
    }
}
