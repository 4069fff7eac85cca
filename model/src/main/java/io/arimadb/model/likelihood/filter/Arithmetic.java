package io.arimadb.model.likelihood.filter;

import io.arimadb.model.likelihood.filter.FilterBuffers.Buffer;

/** The operations of one step of a filter, on numbers of type {@code T}. */
interface Arithmetic<T> {
    T getZero();

    T getOne();

    /** In a buffer that has elements for each step, {@code index} counts from those of the current step. */
    T load(Buffer buffer, int index);

    void store(Buffer buffer, int index, T value);

    T add(T left, T right);

    T subtract(T left, T right);

    T negate(T value);

    T multiply(T left, T right);

    /** Returns {@code left * right + addend}, rounded once. */
    T multiplyAdd(T left, T right, T addend);

    T divide(T dividend, T divisor);
}
