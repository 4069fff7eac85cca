package io.arimadb.model.readings;

/** What the estimation of a fit does where readings are missing. Searches store these names. */
public enum OnGap {
    /** Maximizes the likelihood of the readings. The rows of a gap are masked, and their values only guide the start. */
    LIKELIHOOD,
    ERROR,
    /** Joins the readings on either side. */
    IGNORE,
    INTERPOLATE,
    /** Fills with {@code GapFill.BRIDGE}, and counts only the readings as rows. */
    BRIDGE,
    /** Declares that nothing is missing: the rows are consecutive whatever their times, in forecasts and diagnostics too. */
    CONSECUTIVE,
    /** Fills with the conditional draws of {@code GapSampler}, and counts only the readings as rows. */
    DRAW;

    /** The policy of a search that names none. */
    public static final OnGap DEFAULT = LIKELIHOOD;
}
