package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.SweepLoop.AR_SUMS;
import static io.arimadb.model.likelihood.filter.SweepLoop.MAX_P;
import static io.arimadb.model.likelihood.filter.SweepLoop.MAX_Q;
import static io.arimadb.model.likelihood.filter.SweepLoop.MA_SUMS;
import static io.arimadb.model.likelihood.filter.SweepLoop.MA_WEIGHTS;
import static io.arimadb.model.likelihood.filter.SweepLoop.MEAN_WEIGHT;
import static io.arimadb.model.likelihood.filter.SweepLoop.OUTPUT_SUM;
import static io.arimadb.model.likelihood.filter.SweepLoop.SQUARE_SUM;
import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Doubles;
import io.arimadb.model.likelihood.filter.HessianSweep.Signal;
import io.arimadb.model.likelihood.filter.SweepLoop.Key;
import io.arimadb.model.likelihood.filter.SweepLoop.Operation;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SweepLoopGeneratorTest {
    private static final int STEP_COUNT = 13;

    /** The forward loops run in two calls, which meet at this step. */
    private static final int SPLIT_STEP = 2;

    private static final int VALUE_OFFSET = 2 * LANE_COUNT;

    private final SplittableRandom random = new SplittableRandom(1);

    /** The general loop runs until that of an order is compiled, so their bits must be equal. */
    @ParameterizedTest
    @EnumSource(Operation.class)
    void loopOfEachOrderHasTheBitsOfTheGeneralLoop(Operation operation) {
        Key generalKey = Key.of(operation, MAX_P, MAX_Q, true);
        SweepLoop general = SweepLoopGenerator.generateLoop(generalKey);
        for (int p = 0; p <= MAX_P; p++) {
            for (int q = 0; q <= MAX_Q; q++) {
                for (boolean hasMean : new boolean[] {false, true}) {
                    Key key = Key.of(operation, p, q, hasMean);
                    double[] weights = random.doubles(SweepLoop.WEIGHT_COUNT).toArray();
                    Arrays.fill(weights, p, MAX_P, -0.0);
                    Arrays.fill(weights, MA_WEIGHTS + q, MA_WEIGHTS + MAX_Q, -0.0);
                    weights[MEAN_WEIGHT] *= hasMean ? 1 : 0;
                    long seed = random.nextLong();

                    assertThat(runLoop(SweepLoopGenerator.generateLoop(key), key, key, weights, seed))
                            .as("%s", key)
                            .isEqualTo(runLoop(general, generalKey, key, weights, seed));
                }
            }
        }
    }

    /** Returns the results that {@code resultKey} defines. */
    private static double[] runLoop(SweepLoop loop, Key key, Key resultKey, double[] weights, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        double[] values = random.doubles(VALUE_OFFSET + STEP_COUNT * LANE_COUNT).toArray();
        double[] signals = random.doubles(HessianSweep.SIGNAL_ARRAY_LENGTH).toArray();
        double[] state = random.doubles(LaggedProduct.ROW_COUNT * LANE_COUNT).toArray();
        int[] steps = key.operation().isForward() && key.operation() != Operation.DERIVATIVE_LAGS
                ? new int[] {0, SPLIT_STEP, STEP_COUNT}
                : new int[] {0, STEP_COUNT};
        for (int i = 1; i < steps.length; i++) {
            for (int lane = 0; lane < LANE_COUNT; lane += key.getLaneCount()) {
                loop.runSteps(
                        weights,
                        values,
                        VALUE_OFFSET,
                        signals,
                        state,
                        steps[i - 1] * LANE_COUNT + lane,
                        steps[i] * LANE_COUNT + lane);
            }
        }
        if (key.operation() == Operation.DERIVATIVE_LAGS) {
            return Doubles.concat(
                    copyLags(signals, Signal.Y, Math.max(resultKey.p(), resultKey.q())),
                    copyLags(signals, Signal.Z, resultKey.q()));
        }
        return Doubles.concat(
                signals,
                IntStream.range(0, state.length)
                        .filter(index -> definesSum(resultKey, index / LANE_COUNT))
                        .mapToDouble(index -> state[index])
                        .toArray());
    }

    private static double[] copyLags(double[] signals, Signal signal, int lagCount) {
        return Arrays.copyOfRange(signals, signal.getIndex(STEP_COUNT - lagCount), signal.getIndex(STEP_COUNT));
    }

    private static boolean definesSum(Key key, int row) {
        if (key.operation().sumsProducts()) {
            return key.listProducts().stream().anyMatch(product -> product.getRow() == row);
        }
        return key.operation() == Operation.BACKWARD_SUMS
                && (row == SQUARE_SUM
                        || (row == OUTPUT_SUM && key.hasMean())
                        || (row >= AR_SUMS && row < AR_SUMS + key.p())
                        || (row >= MA_SUMS && row < MA_SUMS + key.q()));
    }
}
