package io.arimadb.model.kernel;

/** Selects the implementation of a program. All give identical bits, so only tests and benchmarks choose one. */
public enum KernelKind {
    /** The readable scalar twin. */
    SCALAR,
    /** The Vector API loops that serve any order. */
    GENERIC,
    /** Loops generated for the order, without waiting for the JIT compiler. */
    FUSED,
    /** {@link #GENERIC} until a program has run long enough to repay compilation and is compiled, then {@link #FUSED}. */
    TIERED
}
