package io.arimadb.model.kernel;

import io.arimadb.model.kernel.Program.Filter;
import io.arimadb.model.kernel.Program.Product;

/** The scalar twin of {@link VectorKernel}, for any lane count. With one lane it is the textbook recurrence. */
final class ScalarKernel implements Kernel {
    static final Kernel INSTANCE = new ScalarKernel();

    private ScalarKernel() {}

    @Override
    public void runTile(Program program, double[] weights, SignalBuffer signals, int stepCount, double[] laneSums) {
        for (Filter filter : program.filters()) {
            applyFilter(filter, weights, signals, stepCount);
        }
        int sumIndex = 0;
        for (Product product : program.products()) {
            for (int lane = 0; lane < signals.getLaneCount(); lane++) {
                laneSums[sumIndex++] += sumProduct(product, signals, lane, stepCount);
            }
        }
    }

    private static void applyFilter(Filter filter, double[] weights, SignalBuffer signals, int stepCount) {
        double[] elements = signals.getElements();
        int inputIndex = signals.getIndex(filter.input());
        int outputIndex = signals.getIndex(filter.signal());
        int[] termIndexes = signals.getTermIndexes(filter);
        double[] termWeights = filter.selectWeights(weights);
        for (int i = 0; i < stepCount * signals.getLaneCount(); i++) {
            double value = elements[inputIndex + i];
            for (int term = 0; term < termIndexes.length; term++) {
                value = Math.fma(elements[termIndexes[term] + i], termWeights[term], value);
            }
            elements[outputIndex + i] = value;
        }
    }

    private static double sumProduct(Product product, SignalBuffer signals, int lane, int stepCount) {
        double[] elements = signals.getElements();
        int leftIndex = signals.getIndex(product.left());
        int rightIndex = signals.getIndex(product.right());
        int laneCount = signals.getLaneCount();
        double sum = 0;
        for (int i = lane; i < stepCount * laneCount; i += laneCount) {
            sum = Math.fma(elements[leftIndex + i], elements[rightIndex + i], sum);
        }
        return sum;
    }
}
