package io.arimadb.testing.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.arimadb.cli.client.Client;
import io.arimadb.expression.copy.ColumnarFrame;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.PrimaryKey;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeResolution;
import io.arimadb.testing.ProcessCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Sends small frames by hand, so that a statement has many blocks. */
@Tag("process")
class ColumnarCopyTest {
    private static final int METER_COUNT = 30;
    private static final int TIME_COUNT = 40;
    private static final int FRAME_ROW_COUNT = 170;

    /** Forty of these span several partitions. */
    private static final long TIME_STEP = 200_000;

    private final ProcessCluster cluster = ProcessCluster.getShared();
    private Client client;

    private record Reading(int meter, long time) {}

    enum Order {
        BY_TIME,
        BY_METER,
        SHUFFLED
    }

    @BeforeEach
    void createTable() throws SQLException {
        client = new Client(cluster.connect());
        client.executeUpdate("CREATE TABLE columnar (meter text, ts bigint, kwh float8, PRIMARY KEY (meter, ts))");
    }

    @AfterEach
    void dropTables() throws SQLException {
        client.executeUpdate("DROP TABLE IF EXISTS columnar, columnar_copy");
        client.close();
    }

    @ParameterizedTest
    @EnumSource
    void storesEachRowUnderItsSeries(Order order) throws Exception {
        assertThat(copyReadings(listReadings(order))).isEqualTo(METER_COUNT * TIME_COUNT);

        assertThat(countRows("columnar WHERE kwh = substring(meter, 2)::int + ts"))
                .isEqualTo(METER_COUNT * TIME_COUNT);
        assertThat(countRows("columnar WHERE meter = 'm7'")).isEqualTo(TIME_COUNT);
        assertThat(countRows("columnar WHERE meter = 'm7' AND ts = -200000 AND kwh = -199993"))
                .isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource
    void refusesAKeyThatAnyTwoRowsShare(Order order) throws Exception {
        Random random = new Random(order.ordinal());
        // The first two pairs are within a frame, and on both sides of a boundary.
        List<int[]> pairs = Lists.newArrayList(new int[] {3, 9}, new int[] {FRAME_ROW_COUNT - 1, FRAME_ROW_COUNT});
        while (pairs.size() < 5) {
            pairs.add(random.ints(2, 0, METER_COUNT * TIME_COUNT).toArray());
        }
        for (int[] pair : pairs) {
            List<Reading> readings = listReadings(order);
            Reading repeated = readings.get(pair[0]);
            readings.add(pair[1], repeated);
            assertViolation(readings, repeated);
        }
        assertThat(countRows("columnar")).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void refusesAStoredKeyUnlessItIsDeleted(Order order) throws Exception {
        List<Reading> readings = listReadings(order);
        copyReadings(readings.subList(0, 500));

        assertViolation(readings.subList(499, readings.size()), readings.get(499));

        client.executeUpdate("DELETE FROM columnar WHERE meter = 'm%d' AND ts = %d"
                .formatted(readings.get(499).meter, readings.get(499).time));
        copyReadings(readings.subList(499, readings.size()));
        assertThat(countRows("columnar")).isEqualTo(readings.size());
    }

    @Test
    void refusesAKeyOfAnEarlierStatementOrOfAConcurrentCommit() throws Exception {
        List<Reading> readings = listReadings(Order.BY_TIME);
        client.executeUpdate("BEGIN; INSERT INTO columnar VALUES ('m3', 0, 1)");
        assertViolation(readings, new Reading(3, 0));
        client.executeUpdate("ROLLBACK");

        client.executeUpdate("BEGIN");
        copyReadings(readings);
        try (Client other = new Client(cluster.connect())) {
            other.executeUpdate("INSERT INTO columnar VALUES ('m3', 0, 1)");
        }
        assertThatThrownBy(() -> client.executeUpdate("COMMIT")).hasFieldOrPropertyWithValue("SQLState", "23505");
        assertThat(countRows("columnar")).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource
    void insertsAQuerysRowsOfNewSeriesOnTheWorkers(Order order) throws Exception {
        client.executeUpdate("BEGIN; SET LOCAL min_fragment_rows = 1");
        copyReadings(listReadings(order));
        client.executeUpdate(
                "CREATE TABLE columnar_copy (kwh float8, ts timestamptz, id integer, PRIMARY KEY (id, ts))");
        String insert =
                "INSERT INTO columnar_copy SELECT kwh, timestamptz '1970-01-01 00:00Z' + ts * interval '%s', substring(meter, 2)::int FROM columnar";
        assertThat(client.executeQuery("EXPLAIN " + insert.formatted("1 s")).getColumn("QUERY PLAN", String.class))
                .endsWith("  Write blocks of columnar_copy", "Coordinator: commit");

        client.executeUpdate("SAVEPOINT empty");
        assertThatThrownBy(() -> client.executeUpdate(insert.formatted("0.000001 s")))
                .hasMessageContaining("is finer than the time_resolution 'second'");
        client.executeUpdate("ROLLBACK TO empty");
        client.executeUpdate(insert.formatted("1 s"));
        client.executeUpdate("COMMIT");

        assertThat(countRows("columnar_copy WHERE kwh = id + extract(epoch FROM ts)"))
                .isEqualTo(METER_COUNT * TIME_COUNT);
        assertThat(countRows("columnar_copy WHERE id = 29")).isEqualTo(TIME_COUNT);
    }

    @Test
    void refusesInvalidFrames() throws Exception {
        ColumnarFrame frame = encodeReadings(listReadings(Order.BY_TIME));
        byte[] stream = encodeStream(List.of(frame));
        ColumnarFrame oneSeries = encodeReadings(List.of(new Reading(1, 0)));

        assertRefused(Arrays.copyOf(stream, stream.length - 1), "22P04", "ends within");
        assertRefused(Arrays.copyOfRange(stream, 1, stream.length), "22P04", "signature");
        assertRefused(Bytes.concat(ColumnarFrame.STREAM_HEADER, Longs.toByteArray(-1)), "54000", "size of a frame");
        assertRefused(
                encodeStream(List.of(new ColumnarFrame(oneSeries.ids(), frame.batches()))), "22P04", "series index 1");
        assertRefused(
                encodeStream(List.of(new ColumnarFrame(new byte[0], frame.batches()))), "22P04", "invalid columnar");
        assertRefused(
                encodeStream(List.of(frame, new ColumnarFrame(frame.ids(), Arrays.copyOf(frame.batches(), 9)))),
                "22P04",
                "exceeds its frame");
        assertRefused(
                encodeStream(List.of(encodeReadings(List.of(new Reading(1, Long.MAX_VALUE))))),
                "22008",
                "outside the range");

        RowBatch.Builder row = RowBatch.builder(client.getSchema("columnar").getColumnTypes());
        row.appendNull(0);
        row.appendLong(1, 0);
        row.appendNull(2);
        row.endRow();
        assertRefused(
                encodeStream(List.of(ColumnarFrame.encodeRows(List.of(row.build()), client.getSchema("columnar")))),
                "23502",
                "\"meter\"");
        assertThat(countRows("columnar")).isZero();
    }

    @Test
    void needsOnlyThePrivilegeToInsert() throws Exception {
        byte[] stream = encodeStream(List.of(encodeReadings(List.of(new Reading(1, 0)))));
        client.executeUpdate("CREATE USER columnar_user PASSWORD 'columnar-password'");
        try (Client user = new Client(cluster.connect("columnar_user", "columnar-password"))) {
            assertThat(user.getClusterVersion()).isEqualTo(client.getClusterVersion());
            assertThatThrownBy(() -> copyStream(user, stream)).hasFieldOrPropertyWithValue("SQLState", "42501");
            client.executeUpdate("GRANT INSERT ON columnar TO columnar_user");
            assertThat(copyStream(user, stream)).isEqualTo(1);
            assertThatThrownBy(() -> copyStream(user, stream)).hasFieldOrPropertyWithValue("SQLState", "23505");
        } finally {
            client.executeUpdate("DROP TABLE columnar");
            client.executeUpdate("DROP USER columnar_user");
        }
    }

    private static List<Reading> listReadings(Order order) {
        List<Reading> readings = new ArrayList<>();
        for (int index = 0; index < METER_COUNT * TIME_COUNT; index++) {
            readings.add(new Reading(index % METER_COUNT, (index / METER_COUNT - 10) * TIME_STEP));
        }
        if (order == Order.BY_METER) {
            readings.sort(Comparator.comparingInt(Reading::meter));
        } else if (order == Order.SHUFFLED) {
            Collections.shuffle(readings, new Random(1));
        }
        return readings;
    }

    private void assertViolation(List<Reading> readings, Reading repeated) {
        assertThatThrownBy(() -> copyReadings(readings))
                .hasFieldOrPropertyWithValue("SQLState", "23505")
                .hasMessageContaining("(meter, ts)=(m%d, %d)", repeated.meter, repeated.time);
    }

    private void assertRefused(byte[] stream, String sqlState, String text) {
        assertThatThrownBy(() -> copyStream(client, stream))
                .hasMessageContaining(text)
                .hasFieldOrPropertyWithValue("SQLState", sqlState);
    }

    private long copyReadings(List<Reading> readings) throws SQLException, IOException {
        return copyStream(
                client,
                encodeStream(
                        Lists.transform(Lists.partition(readings, FRAME_ROW_COUNT), ColumnarCopyTest::encodeReadings)));
    }

    private static ColumnarFrame encodeReadings(List<Reading> readings) {
        TableSchema schema = new TableSchema(
                List.of(
                        new Column("meter", ColumnType.TEXT),
                        new Column("ts", ColumnType.BIGINT),
                        new Column("kwh", ColumnType.DOUBLE_PRECISION)),
                1,
                new PrimaryKey(0, TimeResolution.SECOND));
        RowBatch.Builder rows = RowBatch.builder(schema.getColumnTypes());
        for (Reading reading : readings) {
            rows.appendText(0, "m" + reading.meter);
            rows.appendLong(1, reading.time);
            rows.appendDouble(2, reading.meter + (double) reading.time);
            rows.endRow();
        }
        return ColumnarFrame.encodeRows(List.of(rows.build()), schema);
    }

    private static byte[] encodeStream(List<ColumnarFrame> frames) {
        return frames.stream()
                .map(frame -> Bytes.concat(frame.encodeHeader(), frame.ids(), frame.batches()))
                .reduce(ColumnarFrame.STREAM_HEADER, Bytes::concat);
    }

    private static long copyStream(Client user, byte[] stream) throws SQLException, IOException {
        return user.getCopyManager()
                .copyIn("COPY columnar FROM STDIN (FORMAT columnar)", new ByteArrayInputStream(stream));
    }

    private long countRows(String source) throws SQLException {
        return client.executeQuery("SELECT count(*) FROM " + source)
                .getColumn("count", Long.class)
                .getFirst();
    }
}
