package io.arimadb.model.likelihood.solver;

/** Receives the term {@code sign * ar[arLag] * other[otherLag]} of the matrix element at {@code row} and {@code column}. */
interface TermConsumer {
    void accept(int row, int column, double sign, int arLag, int otherLag);
}
