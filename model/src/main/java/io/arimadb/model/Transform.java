package io.arimadb.model;

/** The function of the readings that a model describes. Fits store these names. */
public enum Transform {
    NONE,
    /** The natural logarithm. */
    LOG;

    public double apply(double reading) {
        return this == LOG ? StrictMath.log(reading) : reading;
    }

    public double invert(double value) {
        return this == LOG ? StrictMath.exp(value) : value;
    }

    /** Returns the standard deviation of a reading whose transform is normal with {@code mean} and {@code standardDeviation}. */
    public double invertDeviation(double mean, double standardDeviation) {
        double variance = standardDeviation * standardDeviation;
        return this == LOG
                ? StrictMath.exp(mean + variance / 2) * Math.sqrt(StrictMath.expm1(variance))
                : standardDeviation;
    }
}
