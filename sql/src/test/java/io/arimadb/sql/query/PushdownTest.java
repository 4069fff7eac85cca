package io.arimadb.sql.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.table.Aggregates;
import io.arimadb.coordinator.table.Aggregates.ColumnAggregates;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.coordinator.table.TableBlocks;
import io.arimadb.coordinator.table.TableDescription;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.sql.engine.DuckDbQueryEngine;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RankRange;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks which requests a query sends to the workers. */
class PushdownTest {
    private static final TableDescription TABLE = new TableDescription(
            1,
            "t",
            "owner",
            TableSchema.of(
                    List.of(
                            new Column("ts", ColumnType.BIGINT),
                            new Column("value", ColumnType.DOUBLE_PRECISION),
                            new Column("note", ColumnType.TEXT)),
                    null),
            1,
            3000,
            3_000_000_000L,
            0);

    private static QueryEngine engine;

    @BeforeAll
    static void startEngine() {
        engine = new DuckDbQueryEngine(null, new MemoryBudget(1 << 30), Path.of("target"));
    }

    @AfterAll
    static void closeEngine() {
        engine.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT value FROM t                                          | scan [1] _.._ UNORDERED _
            SELECT value FROM t WHERE ts >= 2 * 5 AND 20.5 > ts          | scan [1] 10..20 UNORDERED _
            SELECT * FROM t LIMIT 5                                      | scan [0, 1, 2] _.._ UNORDERED 5
            SELECT value + 1 FROM t WHERE ts < $1 ORDER BY ts LIMIT $2   | scan [1] _..41 ASCENDING 42
            SELECT * FROM t ORDER BY 1 DESC LIMIT 5 OFFSET 2             | scan [0, 1, 2] _.._ DESCENDING 7
            SELECT value FROM t WHERE value > 0 ORDER BY ts LIMIT 5      | scan [1] _.._ ASCENDING 5 where 1 in [1.._]
            SELECT value FROM t WHERE value > ts ORDER BY ts LIMIT 5     | scan [1, 0] _.._ ASCENDING _
            SELECT ts FROM t WHERE value <= 0 AND note IS NULL           | scan [0] _.._ UNORDERED _ where 1 in [_..0] where 2 in [] or null
            SELECT count(*) FROM t WHERE value <= 0 AND ts < $1          | aggregate [] _..41 where 1 in [_..0]
            SELECT sum(value) FROM t WHERE value <> 0 AND note IS NOT NULL | aggregate [1] _.._ where 1 in [_..-1, 1.._] where 2 in [_.._]
            SELECT count(*) FROM t WHERE ts NOT BETWEEN 2.5 AND $1       | aggregate [] _.._ where 0 in [_..2, 43.._]
            SELECT count(*) FROM t WHERE value BETWEEN 1 AND -1          | aggregate [] _.._ where 1 in []
            SELECT value FROM t ORDER BY value LIMIT 5                   | scan [1] _.._ UNORDERED _
            SELECT ts FROM t WHERE ts < random()                         | scan [0] _.._ UNORDERED _
            SELECT ts FROM t, (VALUES (1), (2)) v WHERE t.ts > 7         | scan [0] 8.._ UNORDERED _
            SELECT count(*) FROM t                                       | aggregate [] _.._
            SELECT count(1) FROM t                                       | aggregate [] _.._
            SELECT max(ts) - min(ts), round(avg(value), 2), sum(value) FROM t WHERE ts BETWEEN 1 AND 9 | aggregate [0, 1] 1..9
            SELECT note FROM t WHERE ts > (SELECT max(ts) FROM t) - 10   | aggregate [0] _.._; scan [2] 91.._ UNORDERED _
            SELECT count(*) FROM t WHERE ts > 5 AND ts < 6               | ``
            SELECT * FROM t LIMIT 0                                      | ``
            """)
    void sendsOnlyTheNecessaryRequests(String sql, String expectedRequests) {
        RecordingSession session = new RecordingSession();
        PreparedQuery query = engine.prepare(sql, List.of(), session);
        assertThat(session.requests).isEmpty();
        try (RowCursor cursor = query.execute(List.of(42L, 42L), session)) {
            cursor.next();
        }
        assertThat(String.join("; ", session.requests)).isEqualTo(expectedRequests);
        assertThat(session.openResourceCount).isZero();
    }

    /** A session whose only table returns no rows, and 100 for each aggregate. */
    private static final class RecordingSession
            implements QueryContext, ReadView, io.arimadb.coordinator.table.RowCursor {
        final List<String> requests = new ArrayList<>();
        int openResourceCount;

        @Override
        public UserIdentity getUserIdentity() {
            return UserIdentity.FIRST_ADMINISTRATOR;
        }

        @Override
        public TableBlocks listBlocks(String tableName, KeyRangeSet keys, List<ColumnFilter> filters) {
            throw new UnsupportedOperationException("this session has no min_fragment_rows");
        }

        @Override
        public ZoneId getTimeZone() {
            return ZoneOffset.UTC;
        }

        @Override
        public Instant getTransactionStartTime() {
            return Instant.EPOCH;
        }

        @Override
        public Transaction getTransaction() {
            return Reflection.newProxy(Transaction.class, (_, method, _) -> {
                assertThat(method.getName()).isEqualTo("openView");
                openResourceCount++;
                return this;
            });
        }

        @Override
        public Map<String, String> getSettings() {
            return Map.of();
        }

        @Override
        public SessionControl getSessionControl() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void sendNotice(String message) {}

        @Override
        public CatalogState getCatalogState() {
            return CatalogState.EMPTY;
        }

        @Override
        public long getLastTableId() {
            throw new UnsupportedOperationException();
        }

        @Override
        public List<TableDescription> listTables() {
            return List.of(TABLE);
        }

        @Override
        public Optional<TableDescription> findTable(String tableName) {
            return Optional.of(TABLE);
        }

        @Override
        public TableDescription getTable(String tableName) {
            return TABLE;
        }

        @Override
        public void pinAllTables() {}

        @Override
        public RecordingSession scanRows(ScanRequest request) {
            requests.add("scan %s %s %s %s%s"
                    .formatted(
                            request.columnIndexes(),
                            formatRange(Iterables.getOnlyElement(request.keys().ranges())),
                            request.order(),
                            formatBound(request.limit()),
                            formatFilters(request.filters())));
            openResourceCount++;
            return this;
        }

        @Override
        public Aggregates aggregateRows(
                String tableName, KeyRangeSet keys, List<ColumnFilter> filters, List<Integer> columnIndexes) {
            requests.add("aggregate %s %s%s"
                    .formatted(
                            columnIndexes,
                            formatRange(Iterables.getOnlyElement(keys.ranges())),
                            formatFilters(filters)));
            return new Aggregates(
                    100, Collections.nCopies(columnIndexes.size(), new ColumnAggregates(100, 100.0, 100L, 100L)));
        }

        @Override
        public RowBatch readBatch() {
            return null;
        }

        @Override
        public void close() {
            openResourceCount--;
        }

        private static String formatFilters(List<ColumnFilter> filters) {
            return filters.stream()
                    .map(filter -> " where %d in %s%s"
                            .formatted(
                                    filter.columnIndex(),
                                    Lists.transform(filter.ranks(), RecordingSession::formatRanks),
                                    filter.matchesNull() ? " or null" : ""))
                    .collect(Collectors.joining());
        }

        private static String formatRange(KeyRange range) {
            return formatBound(range.firstKey()) + ".." + formatBound(range.lastKey());
        }

        private static String formatRanks(RankRange range) {
            return formatBound(range.firstRank()) + ".." + formatBound(range.lastRank());
        }

        private static String formatBound(long bound) {
            return bound == Long.MIN_VALUE || bound == Long.MAX_VALUE ? "_" : Long.toString(bound);
        }
    }
}
