package io.arimadb.model.likelihood.solver;

import java.nio.DoubleBuffer;
import java.util.Arrays;

/** The conditional mean and covariance of some variables. The covariance is relative to the residual variance. */
record Estimate(double[] mean, Matrix covariance) {
    static final Estimate EMPTY = createZero(0);

    static Estimate createZero(int size) {
        return new Estimate(new double[size], Matrix.createZero(size, size));
    }

    static Estimate read(DoubleBuffer source, int size) {
        QuadraticForm encoded = QuadraticForm.read(source, size);
        return new Estimate(encoded.vector(), encoded.matrix());
    }

    void write(DoubleBuffer target) {
        new QuadraticForm(covariance, mean).write(target);
    }

    /** Returns the estimate of the variables from {@code first}, which shares this covariance. */
    Estimate sliceFrom(int first) {
        return new Estimate(Arrays.copyOfRange(mean, first, mean.length), covariance.sliceSquare(first, mean.length));
    }
}
