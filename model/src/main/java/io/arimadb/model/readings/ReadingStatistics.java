package io.arimadb.model.readings;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.util.stream.Collectors;

/**
 * Describes consecutive readings. The statistics of adjacent chunks combine into those of the series.
 *
 * @param keyCount the number of distinct times
 * @param last the last reading, with duplicates resolved
 * @param minimumStep the least distance between consecutive times, or {@link Long#MAX_VALUE} with fewer than two
 */
public record ReadingStatistics(
        long keyCount,
        long firstKey,
        Reading last,
        long minimumStep,
        long maximumStep,
        Occurrences duplicates,
        Occurrences nonFiniteValues) {
    public static final ReadingStatistics EMPTY =
            new ReadingStatistics(0, 0, new Reading(0, 0), Long.MAX_VALUE, 0, Occurrences.NONE, Occurrences.NONE);

    /** Returns the statistics of these readings followed by those of {@code next}. */
    public ReadingStatistics append(ReadingStatistics next) {
        if (keyCount == 0 || next.keyCount == 0) {
            return keyCount == 0 ? next : this;
        }
        long boundaryStep = Readings.getDistance(last.key(), next.firstKey);
        return new ReadingStatistics(
                keyCount + next.keyCount,
                firstKey,
                next.last,
                Math.min(minimumStep, Math.min(boundaryStep, next.minimumStep)),
                Math.max(maximumStep, Math.max(boundaryStep, next.maximumStep)),
                duplicates.append(next.duplicates),
                nonFiniteValues.append(next.nonFiniteValues));
    }

    /** Throws if a value is not finite, or if a time is duplicated and {@code onDuplicate} does not resolve it. */
    public void check(OnDuplicate onDuplicate, SeriesColumns columns) {
        if (nonFiniteValues.count() > 0) {
            throw new ArimadbException(
                    ErrorCode.INVALID_SERIES,
                    "non-finite value (NaN or infinity) at time %s (%s in all); delete such rows or store NULL instead"
                            .formatted(columns.formatKey(nonFiniteValues.firstKey()), nonFiniteValues.count()));
        }
        if (duplicates.count() > 0 && onDuplicate == OnDuplicate.ERROR) {
            throw new ArimadbException(
                    ErrorCode.INVALID_SERIES,
                    "duplicate time %s (%s duplicated in all; arima_gaps lists them); %s"
                            .formatted(
                                    columns.formatKey(duplicates.firstKey()),
                                    duplicates.count(),
                                    createDuplicateAdvice(columns)));
        }
    }

    /** A few duplicates are repeated readings. Many are separate series or periods, which must not be averaged. */
    private String createDuplicateAdvice(SeriesColumns columns) {
        if ((duplicates.count() <= 2 && keyCount > 2 * duplicates.count()) || duplicates.count() < keyCount / 20) {
            return "set on_duplicate => 'mean', 'min' or 'max'"
                    + (columns.keyType() == SeriesColumns.KeyType.TIMESTAMP
                            ? "; but if it is a local time that repeats when clocks go back, load the file into a new table with arimadb load --time-zone"
                            : "");
        }
        String dateAdvice = "if they are periods of a day, make a time from the date and the period"
                + " (arimadb load --period-column)";
        if (columns.labelColumns().isEmpty()) {
            return "if the rows repeat one reading, set on_duplicate => 'mean', 'min' or 'max'"
                    + (columns.keyType() == SeriesColumns.KeyType.DATE ? "; " + dateAdvice : "");
        }
        String names =
                columns.labelColumns().stream().map(name -> '"' + name + '"').collect(Collectors.joining(" or "));
        return "column " + names
                + " may tell these rows apart: if they are separate series, put one in a table of its own"
                + " (CREATE TABLE ... AS SELECT ... WHERE, or arimadb load --where); " + dateAdvice
                + "; if they are copies, load the file once";
    }
}
