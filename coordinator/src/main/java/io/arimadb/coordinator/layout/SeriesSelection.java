package io.arimadb.coordinator.layout;

import com.google.common.primitives.Longs;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.expression.type.TextValues;
import io.arimadb.model.readings.SeriesMode;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.TableSchema;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which series of a table that is keyed by series a search reads.
 *
 * @param ids as text; null for all
 * @param mode null for one series at its own times
 * @param ordinalLimit without {@code ids}, only lower ordinals are selected. A table gives each new id the next ordinal
 */
public record SeriesSelection(
        @Nullable List<String> ids, @Nullable SeriesMode mode, int ordinalLimit) {
    public static final SeriesSelection NONE = new SeriesSelection(null, null);

    public SeriesSelection(@Nullable List<String> ids, @Nullable SeriesMode mode) {
        this(ids, mode, Integer.MAX_VALUE);
    }

    /** Returns this selection of a complete fit of {@code table}. One that names no series and no mode has read the table's only id, which is its first. */
    public SeriesSelection resolveOnlySeries(TableSnapshot table) {
        return equals(NONE) && table.series().size() > 0 ? ofOrdinal(table, 0) : this;
    }

    /** Returns this selection without the series that its table has got since it had {@code seriesCount}, which is 0 if unknown. */
    public SeriesSelection omitLaterSeries(int seriesCount) {
        return ids == null && seriesCount > 0
                ? new SeriesSelection(null, mode, Math.min(ordinalLimit, seriesCount))
                : this;
    }

    /** Throws unless the selection gives one series of values on {@code table}. */
    public void checkSingleSequence(TableSnapshot table) {
        if (!table.schema().hasSeriesColumn()) {
            checkNone(table.name());
            return;
        }
        checkSeriesCount(
                table.name(),
                ids == null ? Math.min(ordinalLimit, table.series().size()) : listOrdinals(table).length);
    }

    /** Throws unless this suits a table of one series. */
    public void checkNone(String tableName) {
        if (!equals(NONE)) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "table \"%s\" holds one series, so it takes no %s; a table of many series has a PRIMARY KEY of the series' id and the time"
                            .formatted(tableName, ids == null ? "series_mode" : "series_ids"));
        }
    }

    /** Throws if {@code seriesCount} selected series need a mode. */
    public void checkSeriesCount(String tableName, int seriesCount) {
        if (mode == null && seriesCount > 1) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    ("%s %d series; select one with series_ids => ARRAY[...], join them end to end with series_mode => 'concatenate', fit one model to them"
                                    + " as independent series with series_mode => 'pool', or fit a model to each with arima_fit_each")
                            .formatted(
                                    ids == null ? "table \"%s\" has".formatted(tableName) : "series_ids selects",
                                    seriesCount));
        }
    }

    /** Returns the selected ordinals in ascending order, or throws for an id that the table has never had. */
    public int[] listOrdinals(TableSnapshot table) {
        return streamOrdinals(table).toArray();
    }

    /** As {@link #listOrdinals}. Without {@code ids}, it takes no memory for each series. */
    public IntStream streamOrdinals(TableSnapshot table) {
        return ids == null
                ? IntStream.range(0, Math.min(ordinalLimit, table.series().size()))
                : ids.stream().mapToInt(id -> getOrdinal(table, id)).sorted().distinct();
    }

    /** As {@link #listOrdinals}, in the order of their ids. Without {@code ids}, it takes no memory for each series. */
    public IntStream streamOrdinalsById(TableSnapshot table) {
        return ids == null
                ? table.series().streamOrdinalsById().filter(ordinal -> ordinal < ordinalLimit)
                : Arrays.stream(listOrdinals(table))
                        .mapToObj(ordinal -> Map.entry(table.series().getEncodedId(ordinal), ordinal))
                        .sorted(Map.Entry.comparingByKey(Arrays::compareUnsigned))
                        .mapToInt(Map.Entry::getValue);
    }

    /** Selects the series at {@code ordinal} alone. */
    public static SeriesSelection ofOrdinal(TableSnapshot table, int ordinal) {
        return new SeriesSelection(List.of(getId(table, ordinal).toString()), null);
    }

    /** Returns a Long or a String. */
    public static Object getId(TableSnapshot table, int ordinal) {
        return table.series().getId(ordinal, table.schema().getSeriesColumn().type());
    }

    /** Returns the ordinal of the id with {@code text} in a table of {@code schema}, or {@link SeriesDictionary#NOT_FOUND}. */
    public static int findOrdinal(SeriesDictionary series, TableSchema schema, String text) {
        Object id = schema.getSeriesColumn().type().isInteger() ? Longs.tryParse(text.strip()) : text;
        return id == null ? SeriesDictionary.NOT_FOUND : series.findOrdinal(id);
    }

    private static int getOrdinal(TableSnapshot table, String text) {
        int ordinal = findOrdinal(table.series(), table.schema(), text);
        if (ordinal == SeriesDictionary.NOT_FOUND) {
            throw new ArimadbException(
                    ErrorCode.UNDEFINED_OBJECT,
                    "series_ids has %s, but table \"%s\" has no such series"
                            .formatted(TextValues.quoteForMessage(text), table.name()));
        }
        return ordinal;
    }
}
