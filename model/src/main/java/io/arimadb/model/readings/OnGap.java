package io.arimadb.model.readings;

/** What the estimation of a fit does where readings are missing. Searches store these names. */
public enum OnGap {
    ERROR,
    /** Joins the readings on either side. */
    IGNORE,
    INTERPOLATE,
    /** Fills with {@code GapFill.BRIDGE}, and counts only the readings as rows. */
    BRIDGE,
    /** Declares that nothing is missing: the rows are consecutive whatever their times, in forecasts and diagnostics too. */
    CONSECUTIVE,
    /** Fills with the conditional draws of {@code GapSampler}, and counts only the readings as rows. */
    DRAW
}
