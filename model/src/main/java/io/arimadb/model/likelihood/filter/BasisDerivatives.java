package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;

/** Accumulates the derivatives of the log determinant by the constants of a {@link ResidualBasis}, as {@link PaddedMatrices}. */
final class BasisDerivatives {
    /** Over -2. Only the last row of the core and the impulse are complete. The other elements do not depend on the coefficients. */
    final double[] byStep = new double[WIDTH * WIDTH];

    /** Over -2. */
    final double[] byCross = new double[WIDTH];

    /** By the information of endless readings, where it enters at the ends of ranges. */
    final double[] byGram = new double[WIDTH * WIDTH];

    double byVariance;

    void addMultiple(int factor, BasisDerivatives other) {
        for (int index = 0; index < byStep.length; index += WIDTH) {
            PaddedMatrices.addMultiple(byStep, index, factor, other.byStep, index);
            PaddedMatrices.addMultiple(byGram, index, factor, other.byGram, index);
        }
        PaddedMatrices.addMultiple(byCross, 0, factor, other.byCross, 0);
        byVariance += factor * other.byVariance;
    }
}
