package io.arimadb.sql.copy;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.copy.ColumnSelection;
import io.arimadb.expression.copy.CopyOptions;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.ByteMutator;
import io.arimadb.sql.protocol.ClientChannel;
import io.arimadb.sql.protocol.MessageReader;
import io.arimadb.sql.protocol.MessageWriter;
import io.arimadb.sql.protocol.ServerMessage;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.statement.Statement;
import io.arimadb.sql.statement.StatementParser;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyFormatTest {
    private static final TableSchema SCHEMA = new TableSchema(
            List.of(
                    new Column("ts", ColumnType.BIGINT),
                    new Column("value", ColumnType.DOUBLE_PRECISION),
                    new Column("note", ColumnType.TEXT)),
            0);
    private static final List<String> TEXT_FRAGMENTS =
            List.of("\n", "\r", "\\", "\"", "'", ",", "|", "\t", "\\N", "\\.", "NA", "é", "abc");

    private static final FairExecutor EXECUTOR = new FairExecutor("copy-test", 4);

    @AfterAll
    static void closeExecutor() {
        EXECUTOR.close();
    }

    /** The stream spans many buffers, whose boundaries fall inside quotes, escapes and values. */
    @ParameterizedTest
    @ValueSource(
            strings = {"", "DELIMITER '|' NULL 'none'", "CSV HEADER", "CSV NULL 'NA' QUOTE '''' ESCAPE '\\'", "BINARY"})
    void roundTripsRowsAcrossBuffers(String options) {
        List<List<Object>> rows = createRows(100_000);

        assertThat(loadRows(options, writeRows(options, rows))).isEqualTo(rows);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "CSV HEADER", "BINARY"})
    void refusesMutatedStreamsCleanly(String options) {
        byte[] stream = writeRows(options, createRows(5));

        assertThat(ByteMutator.countRefusedMutations(stream, 2000, bytes -> loadRows(options, bytes)))
                .isPositive();
    }

    @Test
    void namesTheFirstBadLineColumnAndValue() {
        String data =
                "ts,value,note\n" + "1,2,\"two\nlines\"\r\n".repeat(200_000) + "1,abc,x\n" + "bad\n".repeat(500_000);

        assertSqlError("22P02", () -> loadRows("CSV HEADER", data))
                .hasMessage(
                        "COPY t, line 400002: column \"value\": invalid input syntax for type double precision: \"abc\"");
    }

    @Test
    void distinguishesNullFromTheEmptyString() {
        String data = "1,,\n2,,\"\"\n3,\"1\",a\"b,\"c";

        assertThat(loadRows("CSV", data)).extracting(List::getLast).containsExactly(null, "", "ab,c");
        assertThat(loadRows("CSV FORCE NOT NULL note", data))
                .extracting(List::getLast)
                .containsExactly("", "", "ab,c");
        assertThat(loadRows("CSV FORCE NULL note", data))
                .extracting(List::getLast)
                .containsExactly(null, null, "ab,c");
    }

    @Test
    void acceptsTheEndMarkerOnlyAtTheEnd() {
        assertThat(loadRows("", "1\t2\ta\\\nb\n\\.\n")).containsExactly(List.of(1L, 2.0, "a\nb"));
        assertSqlError("22P04", () -> loadRows("CSV", "\\.\n1,2,a\n")).hasMessageContaining("line 2");
    }

    @Test
    void refusesEndMarkerAfterData() {
        for (String lineEnd : List.of("", "\n", "\r\n")) {
            assertSqlError("22P04", () -> loadRows("", "1\t2\ta\\." + lineEnd))
                    .hasMessageContaining("not alone on its line");
        }
        assertThat(loadRows("", "1\t2\ta\\\\.\n")).containsExactly(List.of(1L, 2.0, "a\\."));
        assertThat(loadRows("CSV", "1,2,a\\.\n")).containsExactly(List.of(1L, 2.0, "a\\."));
    }

    @ParameterizedTest
    @ValueSource(strings = {"1\t2\ta\\.b\n", "1\t2\ta\\. \n", "1\t2\\.\ta\n", "1\t2\t\\.\n"})
    void refusesEndMarkerInsideALine(String data) {
        assertSqlError("22P04", () -> loadRows("", data)).hasMessageContaining("not alone on its line");
    }

    @ParameterizedTest
    @ValueSource(strings = {"NULL '\\.'", "NULL 'a\\.'", "NULL '\\.a'", "CSV NULL '\\.'"})
    void roundTripsNullStringThatContainsTheEndMarker(String options) {
        List<List<Object>> rows =
                List.of(Arrays.asList(1L, null, null), List.of(2L, 2.0, "\\."), Arrays.asList(3L, 3.0, null));

        assertThat(loadRows(options, writeRows(options, rows))).isEqualTo(rows);
    }

    @Test
    void refusesMalformedRows() {
        assertSqlError("22P04", () -> loadRows("CSV", "1,2\n"))
                .hasMessageContaining("missing data for column \"note\"");
        assertSqlError("22P04", () -> loadRows("CSV", "1,2,a,b\n")).hasMessageContainingAll("extra data", "\"b\"");
        assertSqlError("22P04", () -> loadRows("CSV", "1,2,\"a\n")).hasMessageContaining("unterminated");
        assertSqlError("22P04", () -> loadRows("CSV HEADER", "a,b,c\r1,2,x\r")).hasMessageContaining("carriage return");
        assertSqlError("22P04", () -> loadRows("(FORMAT csv, HEADER match)", "ts,note,value\n"));
        assertSqlError("22P04", () -> loadRows("BINARY", "")).hasMessageContaining("signature");
        assertSqlError("23502", () -> loadRows("CSV", ",2,a\n")).hasMessageContaining("\"ts\"");
        assertSqlError("22021", () -> loadRows("CSV", "1,2,é".getBytes(ISO_8859_1)));
    }

    @Test
    void limitsTheRowSize() {
        String longestNote = "x".repeat(SqlLimits.MAX_COPY_ROW_BYTES - "1,2,\n".length());

        assertThat(loadRows("CSV", "1,2,a\n1,2," + longestNote + "\n1,2,b\n")).hasSize(3);
        assertSqlError("54000", () -> loadRows("CSV", "1,2,a\n1,2,x" + longestNote + "\n"))
                .hasMessageContaining("line 2");
    }

    private static List<List<Object>> createRows(int rowCount) {
        Random random = new Random(1);
        List<List<Object>> rows = new ArrayList<>();
        for (int index = 0; index < rowCount; index++) {
            String note = random.ints(random.nextInt(6), 0, TEXT_FRAGMENTS.size())
                    .mapToObj(TEXT_FRAGMENTS::get)
                    .collect(Collectors.joining());
            Double value = index % 7 == 0 ? null : random.nextGaussian();
            rows.add(Arrays.asList(random.nextLong() >> random.nextInt(64), value, index % 11 == 0 ? null : note));
        }
        return rows;
    }

    private static CopyOptions parseOptions(String options) {
        return ((Statement.CopyIn) StatementParser.parseStatements("COPY public.t FROM STDIN " + options)
                        .getFirst())
                .options();
    }

    private static byte[] writeRows(String options, List<List<Object>> rows) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        ClientChannel channel =
                new ClientChannel(new MessageReader(InputStream.nullInputStream()), new MessageWriter(output));
        List<ResultColumn> columns = List.of(
                new ResultColumn("ts", PgType.INT8),
                new ResultColumn("value", PgType.FLOAT8),
                new ResultColumn("note", PgType.TEXT));
        CopyWriter writer = CopyWriter.startCopy(channel, columns, parseOptions(options), ZoneOffset.UTC);
        rows.forEach(row -> writer.writeRow(row::get));
        writer.finishCopy();
        channel.writer().flush();

        ByteArrayOutputStream data = new ByteArrayOutputStream();
        for (ByteBuffer messages = ByteBuffer.wrap(output.toByteArray()); messages.hasRemaining(); ) {
            byte type = messages.get();
            byte[] payload = new byte[messages.getInt() - Integer.BYTES];
            messages.get(payload);
            data.write(payload, 0, type == ServerMessage.COPY_DATA ? payload.length : 0);
        }
        return data.toByteArray();
    }

    private static List<List<Object>> loadRows(String options, String data) {
        return loadRows(options, data.getBytes(UTF_8));
    }

    private static List<List<Object>> loadRows(String options, byte[] data) {
        List<List<Object>> rows = new ArrayList<>();
        Consumer<RowBatch> collector = batch -> IntStream.range(0, batch.getRowCount())
                .forEach(index -> rows.add(
                        Arrays.asList(batch.getValue(0, index), batch.getValue(1, index), batch.getValue(2, index))));
        CopyLoader loader = new CopyLoader(
                "t",
                ColumnSelection.of(SCHEMA, List.of()),
                parseOptions(options),
                ZoneOffset.UTC,
                EXECUTOR,
                new MemoryBudget(1 << 30).openReservation("ann", "COPY FROM"),
                collector);
        assertThat(loader.loadRows(new ByteArrayInputStream(data)::readNBytes)).isEqualTo(rows.size());
        return rows;
    }
}
