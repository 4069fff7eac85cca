package io.arimadb.model.kernel;

import io.arimadb.model.kernel.Program.Filter;
import io.arimadb.model.kernel.Program.Product;

/** The scalar twin of the vector kernels, for any lane count. With one lane it is the textbook recurrence. */
record ScalarKernel(Program program) implements Kernel {
    @Override
    public void runTile(double[] weights, SignalBuffer signals, int stepCount, double[] laneSums) {
        for (Filter filter : program.filters()) {
            signals.reserveTile(filter.signal(), stepCount);
            applyFilter(filter, BoundTerms.of(filter.terms(), weights, signals), signals, stepCount);
        }
        int sumIndex = 0;
        for (Product product : program.products()) {
            for (int lane = 0; lane < signals.getLaneCount(); lane++) {
                laneSums[sumIndex++] += sumProduct(product, signals, lane, stepCount);
            }
        }
    }

    private static void applyFilter(Filter filter, BoundTerms terms, SignalBuffer signals, int stepCount) {
        double[] input = signals.getWindow(filter.input());
        double[] output = signals.getWindow(filter.getOutput());
        int inputIndex = signals.getIndex(filter.input());
        int outputIndex = signals.getIndex(filter.getOutput());
        int interleavedCount = filter.getInterleavedTermCount();
        for (int i = 0; i < stepCount * signals.getLaneCount(); i++) {
            double value = input[inputIndex + i];
            if (interleavedCount > 0) {
                value += sumInterleavedTerms(terms, interleavedCount, i);
            }
            for (int term = interleavedCount; term < terms.indexes().length; term++) {
                value = addTerm(value, terms, term, i);
            }
            output[outputIndex + i] = value;
        }
    }

    private static double sumInterleavedTerms(BoundTerms terms, int termCount, int element) {
        double sum0 = 0;
        double sum1 = 0;
        double sum2 = 0;
        double sum3 = 0;
        for (int term = 0; term < termCount; term += 4) {
            sum0 = addTerm(sum0, terms, term, element);
            sum1 = addTerm(sum1, terms, term + 1, element);
            sum2 = addTerm(sum2, terms, term + 2, element);
            sum3 = addTerm(sum3, terms, term + 3, element);
        }
        return (sum0 + sum1) + (sum2 + sum3);
    }

    private static double addTerm(double sum, BoundTerms terms, int term, int element) {
        return Math.fma(terms.window()[terms.indexes()[term] + element], terms.weights()[term], sum);
    }

    private static double sumProduct(Product product, SignalBuffer signals, int lane, int stepCount) {
        double[] left = signals.getWindow(product.left());
        double[] right = signals.getWindow(product.right());
        int leftIndex = signals.getIndex(product.left());
        int rightIndex = signals.getIndex(product.right());
        int laneCount = signals.getLaneCount();
        double sum = 0;
        for (int i = lane; i < stepCount * laneCount; i += laneCount) {
            sum = Math.fma(left[leftIndex + i], right[rightIndex + i], sum);
        }
        return sum;
    }
}
