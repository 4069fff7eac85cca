package io.arimadb.model.kernel;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.kernel.Program.Filter;
import io.arimadb.model.kernel.Program.Product;
import io.arimadb.model.series.ChunkValues;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/** Executes any program on a chunk's lanes with the Vector API, one filter or product at a time. */
record VectorKernel(Program program) implements Kernel {
    static final VectorSpecies<Double> SPECIES = ChunkValues.SPECIES;

    @Override
    public void runTile(double[] weights, SignalBuffer signals, int stepCount, double[] laneSums) {
        for (Filter filter : program.filters()) {
            signals.reserveTile(filter.signal(), stepCount);
            applyFilter(filter, BoundTerms.of(filter.terms(), weights, signals), signals, stepCount);
        }
        for (int i = 0; i < program.products().size(); i++) {
            addProduct(program.products().get(i), signals, stepCount, laneSums, i * LANE_COUNT);
        }
    }

    /** Calls no helper that takes or returns a vector, since one that is not inlined allocates it on the heap. */
    private static void applyFilter(Filter filter, BoundTerms terms, SignalBuffer signals, int stepCount) {
        double[] window = terms.window();
        int[] indexes = terms.indexes();
        double[] weights = terms.weights();
        double[] input = signals.getWindow(filter.input());
        int inputIndex = signals.getIndex(filter.input());
        double[] output = signals.getWindow(filter.getOutput());
        int outputIndex = signals.getIndex(filter.getOutput());
        int interleavedCount = filter.getInterleavedTermCount();
        for (int i = 0; i < stepCount * LANE_COUNT; i += SPECIES.length()) {
            DoubleVector value = DoubleVector.fromArray(SPECIES, input, inputIndex + i);
            if (interleavedCount > 0) {
                DoubleVector sum0 = DoubleVector.zero(SPECIES);
                DoubleVector sum1 = sum0;
                DoubleVector sum2 = sum0;
                DoubleVector sum3 = sum0;
                for (int term = 0; term < interleavedCount; term += 4) {
                    sum0 = DoubleVector.fromArray(SPECIES, window, indexes[term] + i)
                            .fma(DoubleVector.broadcast(SPECIES, weights[term]), sum0);
                    sum1 = DoubleVector.fromArray(SPECIES, window, indexes[term + 1] + i)
                            .fma(DoubleVector.broadcast(SPECIES, weights[term + 1]), sum1);
                    sum2 = DoubleVector.fromArray(SPECIES, window, indexes[term + 2] + i)
                            .fma(DoubleVector.broadcast(SPECIES, weights[term + 2]), sum2);
                    sum3 = DoubleVector.fromArray(SPECIES, window, indexes[term + 3] + i)
                            .fma(DoubleVector.broadcast(SPECIES, weights[term + 3]), sum3);
                }
                value = value.add(sum0.add(sum1).add(sum2.add(sum3)));
            }
            for (int term = interleavedCount; term < indexes.length; term++) {
                value = DoubleVector.fromArray(SPECIES, window, indexes[term] + i)
                        .fma(DoubleVector.broadcast(SPECIES, weights[term]), value);
            }
            value.intoArray(output, outputIndex + i);
        }
    }

    private static void addProduct(
            Product product, SignalBuffer signals, int stepCount, double[] laneSums, int sumIndex) {
        double[] left = signals.getWindow(product.left());
        int leftIndex = signals.getIndex(product.left());
        double[] right = signals.getWindow(product.right());
        int rightIndex = signals.getIndex(product.right());
        for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
            DoubleVector sum = DoubleVector.zero(SPECIES);
            for (int i = lane; i < stepCount * LANE_COUNT; i += LANE_COUNT) {
                sum = DoubleVector.fromArray(SPECIES, left, leftIndex + i)
                        .fma(DoubleVector.fromArray(SPECIES, right, rightIndex + i), sum);
            }
            DoubleVector.fromArray(SPECIES, laneSums, sumIndex + lane).add(sum).intoArray(laneSums, sumIndex + lane);
        }
    }
}
