package io.arimadb.model.readings;

/** What a fit does with several readings of one time. */
public enum OnDuplicate {
    ERROR,
    MEAN,
    MIN,
    MAX
}
