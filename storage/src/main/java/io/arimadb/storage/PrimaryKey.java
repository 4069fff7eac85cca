package io.arimadb.storage;

/**
 * The columns that identify a row: the time column, after the column of the series' id if there is one.
 *
 * @param seriesColumnIndex {@link #NO_SERIES_COLUMN} in a table of one series
 * @param resolution applies only with a series column
 */
public record PrimaryKey(int seriesColumnIndex, TimeResolution resolution) {
    public static final int NO_SERIES_COLUMN = -1;
    public static final PrimaryKey TIME_ONLY = new PrimaryKey(NO_SERIES_COLUMN, TimeResolution.MICROSECOND);
}
