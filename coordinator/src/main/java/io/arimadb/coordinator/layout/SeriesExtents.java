package io.arimadb.coordinator.layout;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.batch.SeriesBatches;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.model.Order;
import io.arimadb.model.plan.SeriesSpan;
import io.arimadb.rpc.proto.AnalysisResponse;
import io.arimadb.rpc.proto.RowOptionsMessage;
import io.arimadb.rpc.proto.SeriesBatchRequest;
import io.arimadb.rpc.proto.SeriesExtent;
import io.arimadb.rpc.proto.SeriesResult;
import io.arimadb.rpc.search.SeriesRanges;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.TimeRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has the workers describe the series that a merged series joins. It keeps the latest descriptions of a column, so that after a write
 * only the changed series are read. Thread-safe.
 */
final class SeriesExtents {
    /** A description, with an error or a warning in some. */
    static final long BYTES_PER_SERIES = 192;

    /** A task reads a series as a whole, and its rows must fit in one message. */
    private static final int MAX_ROW_COUNT = 1 << 22;

    private final SeriesBatches batches;
    private final BudgetedCache cache;

    /** {@code error} is null unless the row options refuse the series. */
    record Extent(SeriesSpan span, @Nullable AnalysisResponse error) {}

    private record Key(long tableId, int columnIndex, RowOptionsMessage options) {}

    /** {@code extents} is by ordinal, and null for a series that no search has selected. */
    private record Entry(long version, List<@Nullable Extent> extents) {}

    SeriesExtents(SeriesBatches batches, BudgetedCache cache) {
        this.batches = batches;
        this.cache = cache;
    }

    /** Returns an extent for each of {@code ordinals}. */
    List<Extent> describeSeries(SeriesContext context, int columnIndex, RowOptionsMessage options, int[] ordinals) {
        TableSnapshot table = context.getSnapshot();
        Key key = new Key(table.id(), columnIndex, options);
        Entry earlier = (Entry) cache.findValue(key).orElse(new Entry(0, List.of()));
        KeyRangeSet changed = SeriesRanges.findOrdinals(
                table.schema().getKeyCodec(),
                table.getRangesChangedSince(earlier.version),
                new TimeRange(options.getFirstTime(), options.getLastTime()));
        List<@Nullable Extent> extents = new ArrayList<>();
        for (int ordinal = 0; ordinal < table.series().size(); ordinal++) {
            extents.add(
                    ordinal < earlier.extents.size() && !changed.contains(ordinal)
                            ? earlier.extents.get(ordinal)
                            : null);
        }
        SeriesBatchRequest.Builder template = SeriesBatchRequest.newBuilder()
                .setDescribeExtent(true)
                .setColumns(SeriesSchemas.toMessage(table.schema(), columnIndex))
                .setMaxRowCount(MAX_ROW_COUNT);
        template.getModelBuilder().setOrder(Order.of(0, 0, 0).toString()).setRowOptions(options);
        List<Integer> unknown = Arrays.stream(ordinals)
                .filter(ordinal -> extents.get(ordinal) == null)
                .sorted()
                .boxed()
                .toList();
        try (Stream<List<SeriesResult>> results = batches.mapSeries(
                new SeriesBatches.Operation(context, template.build(), BYTES_PER_SERIES),
                unknown,
                Function.identity())) {
            Interner<String> intervals = Interners.newStrongInterner();
            results.flatMap(List::stream)
                    .forEach(result -> extents.set(result.getOrdinal(), toExtent(table, result, intervals)));
        }
        if (table.version() >= earlier.version) {
            // The cache keeps the size that an entry had at first.
            cache.removeValues(key::equals);
            cache.putValue(
                    key,
                    extents.stream()
                                    .filter(Objects::nonNull)
                                    .mapToLong(extent -> BYTES_PER_SERIES
                                            + extent.span.warning().length())
                                    .sum()
                            + (long) Long.BYTES * extents.size(),
                    new Entry(table.version(), extents));
        }
        return Arrays.stream(ordinals)
                .mapToObj(ordinal -> requireNonNull(extents.get(ordinal)))
                .toList();
    }

    private static Extent toExtent(TableSnapshot table, SeriesResult result, Interner<String> intervals) {
        if (result.getIsTooLong()) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "series %s has %d rows, but series_mode takes series of at most %d rows that fit in a worker's memory budget; narrow time_from and time_to, or give the workers a larger heap"
                            .formatted(
                                    SeriesSelection.getId(table, result.getOrdinal()),
                                    result.getRowCount(),
                                    MAX_ROW_COUNT));
        }
        SeriesExtent extent = result.getExtent();
        return new Extent(
                new SeriesSpan(
                        extent.getReadingCount(),
                        extent.getPositionCount(),
                        extent.getGapCount(),
                        intervals.intern(extent.getInterval()),
                        extent.getWarning()),
                result.hasAnalysis() ? result.getAnalysis() : null);
    }
}
