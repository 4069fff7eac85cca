package io.arimadb.model.readings;

/** What a fit does where readings are missing. */
public enum OnGap {
    ERROR,
    IGNORE,
    INTERPOLATE
}
