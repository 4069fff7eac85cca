package io.arimadb.sql.type;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.TimeZones;
import io.arimadb.sql.ByteMutator;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PgTypeTest {
    private static final ZoneId MELBOURNE = ZoneId.of("Australia/Melbourne");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            BOOL         | ` Yes `                          | t
            INT2         | +12                              | 12
            INT8         | -9223372036854775808             | -9223372036854775808
            OID          | 4294967295                       | 4294967295
            FLOAT8       | 100000000000000                  | 100000000000000
            FLOAT8       | 1e15                             | 1e+15
            FLOAT8       | 0.0001                           | 0.0001
            FLOAT8       | .00001234                        | 1.234e-05
            FLOAT8       | 4.9e-324                         | 5e-324
            FLOAT8       | -0.0                             | -0
            FLOAT8       | -inf                             | -Infinity
            FLOAT8       | -nan                             | NaN
            FLOAT8       | 0x1.8p1                          | 3
            FLOAT4       | 1234567                          | 1.234567e+06
            NUMERIC      | -12345.678900                    | -12345.678900
            NUMERIC      | 1e8                              | 100000000
            NUMERIC      | nan                              | NaN
            DATE         | 2020-2-29 +11                    | 2020-02-29
            TIME         | 1:02                             | 01:02:00
            TIMESTAMP    | 1969-12-31T23:59:59.1234567+05   | 1969-12-31 23:59:59.123457
            TIMESTAMP    | 2020/01/31 24:00:00              | 2020-02-01 00:00:00
            TIMESTAMPTZ  | 2020-01-01T00:00:00Z             | 2020-01-01 11:00:00+11
            TIMESTAMPTZ  | 2014-04-06 02:30                 | 2014-04-06 02:30:00+10
            TIMESTAMPTZ  | 2014-10-05 02:30                 | 2014-10-05 03:30:00+11
            TIMESTAMPTZ  | 2020-06-01 00:00 asia/kolkata    | 2020-06-01 04:30:00+10
            INTERVAL     | -14 months 1.5 days              | -1 years -2 mons +1 day 12:00:00
            BYTEA        | a\\000                            | \\x6100
            FLOAT8_ARRAY | { 1.50, null ,"2"}               | {1.5,NULL,2}
            TEXT_ARRAY   | {"a,b","",NULL,"NULL","q\\"",x y} | {"a,b","",NULL,"NULL","q\\"","x y"}
            INT4_ARRAY   | {}                               | {}
            """)
    void convertsBetweenFormatsAndRefusesMutationsCleanly(PgType type, String input, String expected) {
        Object value = type.parseText(input, MELBOURNE);
        byte[] binary = type.encodeBinary(value);

        assertThat(type.formatText(value, MELBOURNE)).isEqualTo(expected);
        assertThat(type.formatText(type.decodeBinary(ByteBuffer.wrap(binary)), MELBOURNE))
                .isEqualTo(expected);
        assertThat(ByteMutator.countRefusedMutations(
                        input.getBytes(UTF_8),
                        1000,
                        bytes -> type.encodeBinary(type.parseText(new String(bytes, UTF_8), MELBOURNE))))
                .isPositive();
        assertThat(ByteMutator.countRefusedMutations(
                        binary, 1000, bytes -> type.formatText(type.decodeBinary(ByteBuffer.wrap(bytes)), MELBOURNE)))
                .isGreaterThanOrEqualTo(type == PgType.BYTEA ? 0 : 1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INT2       | 32768               | 22003
            INT8       | 9223372036854775808 | 22003
            INT8       | 1.0                 | 22P02
            INT8       | -                   | 22P02
            FLOAT8     | 1d                  | 22P02
            FLOAT8     | 1,5                 | 22P02
            FLOAT8     | 1e309               | 22003
            FLOAT8     | 1e-400              | 22003
            FLOAT8     | 0xep-2000           | 22003
            FLOAT8     | 0x10                | 0A000
            FLOAT8     | -0x1.f              | 0A000
            FLOAT8     | nan(1)              | 0A000
            FLOAT8     | 0xg                 | 22P02
            NUMERIC    | -nan                | 22P02
            NUMERIC    | 1e400               | 22003
            NUMERIC    | -1e-400             | 22003
            FLOAT4     | 1e39                | 22003
            NUMERIC    | 1e999999999         | 22003
            DATE       | 2021-02-29          | 22008
            DATE       | 01/02/2020          | 0A000
            TIMESTAMP  | 2020-01-01 24:00:01 | 22008
            TIMESTAMP  | 2020-01-01 01:00 PM | 0A000
            TIMESTAMP  | 0044-03-15 BC       | 0A000
            TIMESTAMP  | infinity            | 0A000
            TIMESTAMP  | 20200101 010000     | 0A000
            TIMESTAMP  | n/a                 | 22007
            TIMESTAMP  | 2020-01-01 1:00 xyz | 22007
            DATE       | 12                  | 22007
            TIME       | 24:00               | 0A000
            TIME       | 24:01               | 22008
            TIME       | 1:30 pm             | 0A000
            INTERVAL   | 1:2.5               | 0A000
            INTERVAL   | 1:70                | 22007
            INTERVAL   | 1 day 1 day         | 22007
            BOOL       | o                   | 22P02
            INT4_ARRAY | {{1},{2}}           | 0A000
            INT4_ARRAY | {1,{2}}             | 22P02
            """)
    void refusesInvalidTextAndNamesIt(PgType type, String input, String expectedSqlState) {
        assertSqlError(expectedSqlState, () -> type.parseText(input, MELBOURNE)).hasMessageContaining(input);
    }

    @Property(seed = "1", tries = 20_000)
    void roundTripsEveryFloatingPointValueThroughText(@ForAll long seed) {
        long bits = new SplittableRandom(seed).nextLong();
        Map.of(PgType.FLOAT8, Double.longBitsToDouble(bits), PgType.FLOAT4, Float.intBitsToFloat((int) bits))
                .forEach((type, value) -> assertThat(type.parseText(type.formatText(value, MELBOURNE), MELBOURNE))
                        .isEqualTo(value));
    }

    @Test
    void roundsNumericAwayFromZeroAndFloatingPointToEven() {
        assertThat(Casts.castValue(new BigDecimal("2.5"), PgType.NUMERIC, PgType.INT4, MELBOURNE))
                .isEqualTo(3);
        assertThat(Casts.castValue(2.5, PgType.FLOAT8, PgType.INT4, MELBOURNE)).isEqualTo(2);
        assertThat(Casts.castValue(0x1p62, PgType.FLOAT8, PgType.INT8, MELBOURNE))
                .isEqualTo(1L << 62);
        assertSqlError("22003", () -> Casts.castValue(Double.NaN, PgType.FLOAT8, PgType.INT8, MELBOURNE));
        assertSqlError("42804", () -> Casts.castValue(1L, PgType.INT8, PgType.DATE, MELBOURNE));
    }

    @Test
    void readsPosixOffsetsAsWestOfUtc() {
        assertThat(TimeZones.findTimeZone("GMT-02:00")).contains(ZoneOffset.ofHours(2));
        assertThat(TimeZones.findTimeZone("-7")).contains(ZoneOffset.ofHours(-7));
        assertThat(TimeZones.findTimeZone("Unknown/Zone")).isEmpty();
    }
}
