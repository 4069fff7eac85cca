package io.arimadb.model.kernel;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.kernel.Program.Filter;
import io.arimadb.model.kernel.Program.Product;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/** Executes a program on a chunk's lanes with the Vector API, at the hardware's vector width. */
final class VectorKernel implements Kernel {
    static final Kernel INSTANCE = new VectorKernel();

    private static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED;

    private VectorKernel() {}

    @Override
    public void runTile(Program program, double[] weights, SignalBuffer signals, int stepCount, double[] laneSums) {
        for (Filter filter : program.filters()) {
            applyFilter(filter, weights, signals, stepCount);
        }
        int sumIndex = 0;
        for (Product product : program.products()) {
            for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length(), sumIndex += SPECIES.length()) {
                addProduct(product, signals, lane, stepCount, laneSums, sumIndex);
            }
        }
    }

    private static void applyFilter(Filter filter, double[] weights, SignalBuffer signals, int stepCount) {
        double[] elements = signals.getElements();
        int inputIndex = signals.getIndex(filter.input());
        int outputIndex = signals.getIndex(filter.signal());
        int[] termIndexes = signals.getTermIndexes(filter);
        double[] termWeights = filter.selectWeights(weights);
        for (int i = 0; i < stepCount * LANE_COUNT; i += SPECIES.length()) {
            DoubleVector value = DoubleVector.fromArray(SPECIES, elements, inputIndex + i);
            for (int term = 0; term < termIndexes.length; term++) {
                value = DoubleVector.fromArray(SPECIES, elements, termIndexes[term] + i)
                        .fma(DoubleVector.broadcast(SPECIES, termWeights[term]), value);
            }
            value.intoArray(elements, outputIndex + i);
        }
    }

    private static void addProduct(
            Product product, SignalBuffer signals, int lane, int stepCount, double[] laneSums, int sumIndex) {
        double[] elements = signals.getElements();
        int leftIndex = signals.getIndex(product.left());
        int rightIndex = signals.getIndex(product.right());
        DoubleVector sum = DoubleVector.zero(SPECIES);
        for (int i = lane; i < stepCount * LANE_COUNT; i += LANE_COUNT) {
            sum = DoubleVector.fromArray(SPECIES, elements, leftIndex + i)
                    .fma(DoubleVector.fromArray(SPECIES, elements, rightIndex + i), sum);
        }
        DoubleVector.fromArray(SPECIES, laneSums, sumIndex).add(sum).intoArray(laneSums, sumIndex);
    }
}
