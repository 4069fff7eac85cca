package io.arimadb.model.kernel;

import static io.arimadb.model.DoubleDoubles.getProductError;
import static io.arimadb.model.DoubleDoubles.getSumError;

import io.arimadb.model.kernel.Program.Filter;
import io.arimadb.model.kernel.Program.Product;

/**
 * Executes a program in {@link Precision#COMPENSATED}, for any lane count. The weights and the lane sums are all high
 * parts followed by all low parts. The scalar twin of {@link CompensatedVectorKernel}.
 */
record CompensatedScalarKernel(Program program) implements Kernel {
    @Override
    public void runTile(double[] weights, SignalBuffer signals, int stepCount, double[] laneSums) {
        for (Filter filter : program.filters()) {
            signals.reserveTile(filter.signal(), stepCount);
            applyFilter(filter, weights, signals, stepCount);
        }
        int sumIndex = 0;
        for (Product product : program.products()) {
            for (int lane = 0; lane < signals.getLaneCount(); lane++) {
                addProduct(product, signals, lane, stepCount, laneSums, sumIndex++);
            }
        }
    }

    /** Adds {@code sum + error} to the lane sum at {@code sumIndex}. */
    static void addToLaneSum(double sum, double error, double[] laneSums, int sumIndex) {
        int lowIndex = sumIndex + laneSums.length / 2;
        double high = laneSums[sumIndex] + sum;
        double low = laneSums[lowIndex] + error + getSumError(laneSums[sumIndex], sum);
        laneSums[sumIndex] = high + low;
        laneSums[lowIndex] = getSumError(high, low);
    }

    private static void applyFilter(Filter filter, double[] weights, SignalBuffer signals, int stepCount) {
        BoundTerms terms = BoundTerms.of(filter.terms(), weights, signals);
        BoundTerms lowTerms = BoundTerms.ofLowParts(filter.terms(), weights, signals);
        double[] input = signals.getWindow(filter.input());
        double[] lowInput = signals.getLowWindow(filter.input());
        double[] output = signals.getWindow(filter.getOutput());
        double[] lowOutput = signals.getLowWindow(filter.getOutput());
        int inputIndex = signals.getIndex(filter.input());
        int outputIndex = signals.getIndex(filter.getOutput());
        for (int i = 0; i < stepCount * signals.getLaneCount(); i++) {
            double sum = input[inputIndex + i];
            double error = lowInput[inputIndex + i];
            for (int term = 0; term < terms.indexes().length; term++) {
                int index = terms.indexes()[term] + i;
                double value = terms.window()[index];
                double weight = terms.weights()[term];
                error += getProductError(value, lowTerms.window()[index], weight, lowTerms.weights()[term])
                        + getSumError(sum, value * weight);
                sum += value * weight;
            }
            output[outputIndex + i] = sum + error;
            lowOutput[outputIndex + i] = getSumError(sum, error);
        }
    }

    private static void addProduct(
            Product product, SignalBuffer signals, int lane, int stepCount, double[] laneSums, int sumIndex) {
        double[] left = signals.getWindow(product.left());
        double[] lowLeft = signals.getLowWindow(product.left());
        double[] right = signals.getWindow(product.right());
        double[] lowRight = signals.getLowWindow(product.right());
        int leftIndex = signals.getIndex(product.left());
        int rightIndex = signals.getIndex(product.right());
        int laneCount = signals.getLaneCount();
        double sum = 0;
        double error = 0;
        for (int i = lane; i < stepCount * laneCount; i += laneCount) {
            double leftValue = left[leftIndex + i];
            double rightValue = right[rightIndex + i];
            error += getProductError(leftValue, lowLeft[leftIndex + i], rightValue, lowRight[rightIndex + i])
                    + getSumError(sum, leftValue * rightValue);
            sum += leftValue * rightValue;
        }
        addToLaneSum(sum, error, laneSums, sumIndex);
    }
}
