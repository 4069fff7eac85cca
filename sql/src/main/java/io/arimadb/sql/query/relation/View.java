package io.arimadb.sql.query.relation;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.duckdb.ScanSource;
import io.arimadb.storage.RankRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A system view.
 *
 * @param keyColumns the integer and text columns whose conditions are applied before any other column is computed, and by which {@code reader} may look rows up
 * @param reader reads at least the rows that have the given values in some of the key columns; its result lists the same rows each time
 */
public record View<T>(
        String name,
        RowType<T> rowType,
        Set<String> keyColumns,
        BiFunction<StatementScope, Map<String, Object>, Supplier<Stream<T>>> reader) {
    private static final int ESTIMATED_ROW_COUNT = 100;

    public View(String name, RowType<T> rowType, Function<StatementScope, Stream<T>> reader) {
        this(name, rowType, Set.of(), (scope, _) -> reader.apply(scope).toList()::stream);
    }

    /**
     * Returns the rows whose integer key columns, given by index, lie in {@code ranges}.
     *
     * @param textKeys the required values of text key columns, by name
     */
    public ScanSource toScanSource(StatementScope scope, Map<Integer, RankRange> ranges, Map<String, String> textKeys) {
        Map<String, Object> keys = new HashMap<>(textKeys);
        ranges.forEach((index, range) -> {
            if (range.firstRank() == range.lastRank()) {
                keys.put(rowType.getColumns().get(index).name(), range.firstRank());
            }
        });
        Predicate<T> isInRanges = row -> ranges.entrySet().stream()
                .allMatch(entry -> rowType.getValue(row, entry.getKey()) instanceof Number value
                        && entry.getValue().contains(value.longValue()));
        List<String> names = Lists.transform(rowType.getColumns(), ResultColumn::name);
        Predicate<T> hasTextKeys = row -> textKeys.entrySet().stream()
                .allMatch(entry -> entry.getValue().equals(rowType.getValue(row, names.indexOf(entry.getKey()))));
        // The query and a function's argument can each scan the view through one common table, and must agree.
        Supplier<Supplier<Stream<T>>> listing = Suppliers.memoize(() -> reader.apply(scope, keys));
        return rowType.toScanSource(ESTIMATED_ROW_COUNT, () -> {
            Stream<T> rows = listing.get().get();
            scope.checkUserExists();
            return rows.filter(hasTextKeys.and(isInRanges));
        });
    }
}
