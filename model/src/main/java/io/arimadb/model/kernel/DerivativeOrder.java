package io.arimadb.model.kernel;

/** The highest derivative of the SSE that an evaluation computes. Each constant includes the earlier ones. */
public enum DerivativeOrder {
    VALUE,
    GRADIENT,
    HESSIAN
}
