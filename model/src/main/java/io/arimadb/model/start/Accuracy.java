package io.arimadb.model.start;

/** How well a summary determines the sum of squares at some coefficients, worst first. */
enum Accuracy {
    NONE(0, 0, 1),
    /** Enough to accept or reject a step, but not to take another. */
    MARGINAL(8, 1e-5, 1e-7),
    /** Enough to locate a minimum and compare it with others. */
    COARSE(14, 1e-2, 1e-7),
    /** Enough for a Hessian. */
    FINE(24, 1e-2, 1e-9),
    /** As accurate as the rows, apart from rounding. */
    EXACT(48, 0.1, 0);

    private final double minDecay;
    private final double minSeparation;
    private final double error;

    Accuracy(double minDecay, double minSeparation, double error) {
        this.error = error;
        this.minDecay = minDecay;
        this.minSeparation = minSeparation;
    }

    /** {@code decay} is the amount by which the logarithm of the MA filter's response falls over the summary's lags. */
    static Accuracy ofDecay(double decay) {
        Accuracy reached = NONE;
        for (Accuracy accuracy : values()) {
            reached = decay >= accuracy.minDecay ? accuracy : reached;
        }
        return reached;
    }

    boolean isAtLeast(Accuracy other) {
        return minDecay >= other.minDecay;
    }

    /** Returns the relative noise that the approximation adds to the sum of squares. */
    double getError() {
        return error;
    }

    double getMinDecay() {
        return minDecay;
    }

    /** Returns the {@link Mode#computeSeparation} that the modal form needs. */
    double getMinSeparation() {
        return minSeparation;
    }
}
