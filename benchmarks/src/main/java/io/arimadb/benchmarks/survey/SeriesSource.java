package io.arimadb.benchmarks.survey;

/** Supplies the series of a survey's cases. */
interface SeriesSource {
    /** Returns at most {@code rowCount} values, which depend only on the arguments. */
    double[] createValues(int rowCount, long seed);

    /** Returns whether a small share of fits may fail, as on a series that is integrated more than once. */
    boolean allowsFailures();

    /** Returns the command-line option that selects this source alone. */
    String formatOption();
}
