package io.arimadb.model;

/** A term of the differenced series that one coefficient multiplies. The ARMA model describes what the regressors leave. */
public sealed interface Regressor {
    Regressor MEAN = new Mean();

    /** The constant 1. With differencing, its coefficient is the drift. */
    record Mean() implements Regressor {}
}
