package io.arimadb.model.diagnostics;

/**
 * Sample autocovariances from lag 0 on.
 *
 * @param values NaN at a lag without pairs
 * @param pairCounts for each lag, the pairs of values that it separates
 */
record Autocovariances(double[] values, double[] pairCounts) {}
