package io.arimadb.model.diagnostics;

/**
 * A root of one factor's polynomial in {@code B^period}. A modulus above 1 means stationary or invertible.
 *
 * @param polynomial "ar" or "ma"
 */
public record Root(String polynomial, int period, double real, double imaginary, double modulus) {}
