package io.arimadb.model.readings;

/** How one model covers several series. They follow each other in the order of their ids. */
public enum SeriesMode {
    /** A series' first reading is one interval after the last reading of the series before it. */
    CONCATENATE,

    /** Each series is an independent segment of the likelihood, as if a long gap preceded it. */
    POOL
}
