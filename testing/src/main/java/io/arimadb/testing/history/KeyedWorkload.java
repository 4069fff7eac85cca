package io.arimadb.testing.history;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import io.arimadb.cli.client.Endpoint;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.testing.history.Event.KeyedWrite;
import io.arimadb.testing.history.Event.RowKey;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Clients that contend for the rows of one table with a primary key. Each write appends its id to a text column, so a row
 * shows all its writes and their order. Thread-safe.
 */
final class KeyedWorkload {
    /** The change log merges the ranges of a write to all of them. */
    private static final int METER_COUNT = 2100;

    private static final int CONTENDED_METER_COUNT = 6;
    /** Four times share a partition. */
    private static final long TIME_STEP = 1 << 19;

    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final int MAX_DELAY_MILLIS = 600;

    private final Endpoint endpoint;
    private final Consumer<Event> recorder;
    private final AtomicInteger lastId = new AtomicInteger();
    private final String table;

    /** Creates and loads the table. */
    KeyedWorkload(Endpoint endpoint, TableNames names, Consumer<Event> recorder) {
        this.endpoint = endpoint;
        this.recorder = recorder;
        try (SqlSession session = new SqlSession(endpoint, recorder)) {
            table = session.sendWithRetries("", () -> createTable(session, names.createName()))
                    .orElseThrow(() ->
                            new ArimadbException(ErrorCode.UNAVAILABLE, "cannot create a table with a primary key"));
        }
    }

    void runClient(BooleanSupplier condition, RandomGenerator random) {
        try (SqlSession session = new SqlSession(endpoint, recorder)) {
            while (condition.getAsBoolean()) {
                try {
                    recorder.accept(session.sendOnce(
                            table,
                            TIMEOUT,
                            () -> random.nextInt(8) == 0 ? scanRows(session) : writeRows(session, random)));
                } catch (SQLException _) {
                    // The session has recorded the failure.
                }
                Blocking.sleep(Duration.ofMillis(random.nextInt(MAX_DELAY_MILLIS)));
            }
        }
    }

    /** Requires a scan to succeed. */
    void finishHistory() {
        try (SqlSession session = new SqlSession(endpoint, recorder)) {
            session.sendWithRetries(table, () -> scanRows(session)).ifPresent(recorder);
        }
    }

    private String createTable(SqlSession session, String name) throws SQLException {
        long start = Interval.readClock();
        Set<RowKey> keys = listKeys(0, METER_COUNT, 0, 2);
        session.executeStatement("CREATE TABLE %s (meter text, ts bigint, writes text, PRIMARY KEY (meter, ts)); %s"
                .formatted(name, formatStatement(name, 0, KeyedWrite.Kind.INSERT, keys)));
        recorder.accept(new KeyedWrite(
                name, Interval.measureFrom(start), 0, KeyedWrite.Kind.INSERT, keys, Outcome.ACKNOWLEDGED, keys.size()));
        return name;
    }

    /** Records a write that fails before it throws. */
    private KeyedWrite writeRows(SqlSession session, RandomGenerator random) throws SQLException {
        int id = lastId.incrementAndGet();
        KeyedWrite.Kind kind = KeyedWrite.Kind.values()[random.nextInt(KeyedWrite.Kind.values().length)];
        Set<RowKey> keys = chooseKeys(id, kind, random);
        boolean isAutocommit = random.nextBoolean();
        boolean isCommitSent = isAutocommit;
        long start = Interval.readClock();
        try {
            if (!isAutocommit) {
                session.executeStatement("BEGIN");
            }
            long rowCount = session.executeUpdate(formatStatement(table, id, kind, keys));
            if (!isAutocommit) {
                Blocking.sleep(Duration.ofMillis(random.nextInt(MAX_DELAY_MILLIS)));
                isCommitSent = random.nextInt(5) > 0;
                session.executeStatement(isCommitSent ? "COMMIT" : "ROLLBACK");
            }
            return new KeyedWrite(
                    table,
                    Interval.measureFrom(start),
                    id,
                    kind,
                    keys,
                    isCommitSent ? Outcome.ACKNOWLEDGED : Outcome.ABORTED,
                    rowCount);
        } catch (SQLException e) {
            if (kind == KeyedWrite.Kind.INSERT
                    && SqlStates.getState(e).equals(ErrorCode.UNIQUE_VIOLATION.getSqlState())) {
                session.close();
                return new KeyedWrite(
                        table, Interval.measureFrom(start), id, kind, keys, Outcome.ABORTED, KeyedWrite.DUPLICATE_KEY);
            }
            recorder.accept(new KeyedWrite(
                    table,
                    Interval.measureFrom(start),
                    id,
                    kind,
                    keys,
                    isCommitSent ? SqlStates.getCommitOutcome(e) : Outcome.ABORTED,
                    0));
            throw e;
        }
    }

    /** The contended meters and times advance with {@code id}, so that clients also race for new series and new keys. */
    private static Set<RowKey> chooseKeys(int id, KeyedWrite.Kind kind, RandomGenerator random) {
        if (kind == KeyedWrite.Kind.UPSERT && random.nextInt(6) == 0) {
            return listKeys(0, METER_COUNT, random.nextInt(2), 1);
        }
        int firstMeter = METER_COUNT - CONTENDED_METER_COUNT / 2 + id / 8 + random.nextInt(CONTENDED_METER_COUNT);
        return listKeys(firstMeter, random.nextInt(1, 4), id / 8 + random.nextInt(4), random.nextInt(1, 3));
    }

    private static Set<RowKey> listKeys(int firstMeter, int meterCount, int firstStep, int stepCount) {
        return IntStream.range(0, meterCount * stepCount)
                .mapToObj(index ->
                        new RowKey(firstMeter + index / stepCount, TIME_STEP * (firstStep + index % stepCount)))
                .collect(ImmutableSet.toImmutableSet());
    }

    private static String formatStatement(String table, int id, KeyedWrite.Kind kind, Set<RowKey> keys) {
        String insert = keys.stream()
                .map(key -> "('%d', %d, '%d')".formatted(key.meter(), key.time(), id))
                .collect(joining(", ", "INSERT INTO " + table + " AS t VALUES ", ""));
        return switch (kind) {
            case INSERT -> insert;
            case DO_NOTHING -> insert + " ON CONFLICT DO NOTHING";
            case UPSERT ->
                insert + " ON CONFLICT (meter, ts) DO UPDATE SET writes = t.writes || ' ' || excluded.writes";
            case UPDATE ->
                "UPDATE %s SET writes = writes || ' %d' WHERE meter IN (%s) AND ts IN (%s)"
                        .formatted(
                                table,
                                id,
                                keys.stream()
                                        .map(key -> "'" + key.meter() + "'")
                                        .distinct()
                                        .collect(joining(", ")),
                                keys.stream()
                                        .map(key -> Long.toString(key.time()))
                                        .distinct()
                                        .collect(joining(", ")));
        };
    }

    private Event.KeyedScan scanRows(SqlSession session) throws SQLException {
        long start = Interval.readClock();
        List<Map.Entry<RowKey, List<Integer>>> rows = session.executeQuery(
                "SELECT * FROM " + table,
                row -> Map.entry(
                        new RowKey(row.getInt(1), row.getLong(2)),
                        Splitter.on(' ')
                                .splitToStream(row.getString(3))
                                .map(Integer::valueOf)
                                .toList()));
        return new Event.KeyedScan(table, Interval.measureFrom(start), rows);
    }
}
