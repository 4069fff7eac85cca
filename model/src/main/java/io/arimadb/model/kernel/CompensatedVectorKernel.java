package io.arimadb.model.kernel;

import static io.arimadb.model.kernel.VectorKernel.SPECIES;
import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.kernel.Program.Filter;
import io.arimadb.model.kernel.Program.Product;
import jdk.incubator.vector.DoubleVector;

/**
 * {@link CompensatedScalarKernel} on a chunk's lanes, with the Vector API. The error-free transformations are written
 * out, because a helper that takes or returns a vector allocates it on the heap unless it is inlined.
 */
record CompensatedVectorKernel(Program program) implements Kernel {
    @Override
    public void runTile(double[] weights, SignalBuffer signals, int stepCount, double[] laneSums) {
        for (Filter filter : program.filters()) {
            signals.reserveTile(filter.signal(), stepCount);
            applyFilter(
                    filter,
                    BoundTerms.of(filter.terms(), weights, signals),
                    BoundTerms.ofLowParts(filter.terms(), weights, signals),
                    signals,
                    stepCount);
        }
        double[] tileSums = new double[2 * LANE_COUNT];
        int sumIndex = 0;
        for (Product product : program.products()) {
            sumProduct(product, signals, stepCount, tileSums);
            for (int lane = 0; lane < LANE_COUNT; lane++) {
                CompensatedScalarKernel.addToLaneSum(tileSums[lane], tileSums[LANE_COUNT + lane], laneSums, sumIndex++);
            }
        }
    }

    private static void applyFilter(
            Filter filter, BoundTerms terms, BoundTerms lowTerms, SignalBuffer signals, int stepCount) {
        double[] window = terms.window();
        double[] lowWindow = lowTerms.window();
        int[] indexes = terms.indexes();
        double[] weights = terms.weights();
        double[] lowWeights = lowTerms.weights();
        double[] input = signals.getWindow(filter.input());
        double[] lowInput = signals.getLowWindow(filter.input());
        double[] output = signals.getWindow(filter.getOutput());
        double[] lowOutput = signals.getLowWindow(filter.getOutput());
        int inputIndex = signals.getIndex(filter.input());
        int outputIndex = signals.getIndex(filter.getOutput());
        // The previous output stays in registers. Reloading it would wait for a store that crosses a cache line.
        int lastTerm = indexes.length - 1;
        int previousOutputTerm = window == output && indexes[lastTerm] == outputIndex - LANE_COUNT ? lastTerm : -1;
        for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
            DoubleVector high = DoubleVector.fromArray(SPECIES, window, indexes[lastTerm] + lane);
            DoubleVector low = DoubleVector.fromArray(SPECIES, lowWindow, indexes[lastTerm] + lane);
            for (int i = lane; i < stepCount * LANE_COUNT; i += LANE_COUNT) {
                DoubleVector sum = DoubleVector.fromArray(SPECIES, input, inputIndex + i);
                DoubleVector error = DoubleVector.fromArray(SPECIES, lowInput, inputIndex + i);
                for (int term = 0; term < indexes.length; term++) {
                    DoubleVector value = high;
                    DoubleVector lowValue = low;
                    if (term != previousOutputTerm) {
                        value = DoubleVector.fromArray(SPECIES, window, indexes[term] + i);
                        lowValue = DoubleVector.fromArray(SPECIES, lowWindow, indexes[term] + i);
                    }
                    DoubleVector weight = DoubleVector.broadcast(SPECIES, weights[term]);
                    DoubleVector product = value.mul(weight);
                    DoubleVector productError = lowValue.fma(
                            weight,
                            value.fma(
                                    DoubleVector.broadcast(SPECIES, lowWeights[term]),
                                    value.fma(weight, product.neg())));
                    DoubleVector nextSum = sum.add(product);
                    DoubleVector productPart = nextSum.sub(sum);
                    error = error.add(
                            productError.add(sum.sub(nextSum.sub(productPart)).add(product.sub(productPart))));
                    sum = nextSum;
                }
                high = sum.add(error);
                DoubleVector errorPart = high.sub(sum);
                low = sum.sub(high.sub(errorPart)).add(error.sub(errorPart));
                high.intoArray(output, outputIndex + i);
                low.intoArray(lowOutput, outputIndex + i);
            }
        }
    }

    /** Writes each lane's sum over the tile to {@code tileSums}, followed by each one's error. */
    private static void sumProduct(Product product, SignalBuffer signals, int stepCount, double[] tileSums) {
        double[] left = signals.getWindow(product.left());
        double[] lowLeft = signals.getLowWindow(product.left());
        double[] right = signals.getWindow(product.right());
        double[] lowRight = signals.getLowWindow(product.right());
        int leftIndex = signals.getIndex(product.left());
        int rightIndex = signals.getIndex(product.right());
        for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
            DoubleVector sum = DoubleVector.zero(SPECIES);
            DoubleVector error = sum;
            for (int i = lane; i < stepCount * LANE_COUNT; i += LANE_COUNT) {
                DoubleVector leftValue = DoubleVector.fromArray(SPECIES, left, leftIndex + i);
                DoubleVector rightValue = DoubleVector.fromArray(SPECIES, right, rightIndex + i);
                DoubleVector term = leftValue.mul(rightValue);
                DoubleVector termError = DoubleVector.fromArray(SPECIES, lowLeft, leftIndex + i)
                        .fma(
                                rightValue,
                                leftValue.fma(
                                        DoubleVector.fromArray(SPECIES, lowRight, rightIndex + i),
                                        leftValue.fma(rightValue, term.neg())));
                DoubleVector nextSum = sum.add(term);
                DoubleVector termPart = nextSum.sub(sum);
                error = error.add(termError.add(sum.sub(nextSum.sub(termPart)).add(term.sub(termPart))));
                sum = nextSum;
            }
            sum.intoArray(tileSums, lane);
            error.intoArray(tileSums, LANE_COUNT + lane);
        }
    }
}
