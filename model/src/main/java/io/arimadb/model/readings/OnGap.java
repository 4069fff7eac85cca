package io.arimadb.model.readings;

/** What the estimation of a fit does where readings are missing. Searches store these names. */
public enum OnGap {
    ERROR,
    /** Joins the readings on either side. */
    IGNORE,
    INTERPOLATE,
    /** Fills with {@link GapFill#BRIDGE}, and counts only the readings as rows. */
    BRIDGE,
    /** Declares that nothing is missing: the rows are consecutive whatever their times, in forecasts and diagnostics too. */
    CONSECUTIVE,
    /** Fills with the conditional draws of {@link GapSampler}, and counts only the readings as rows. */
    DRAW
}
