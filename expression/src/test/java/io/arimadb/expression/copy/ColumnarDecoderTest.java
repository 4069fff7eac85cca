package io.arimadb.expression.copy;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.codec.RowBatchCodec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ColumnarDecoderTest {
    @ParameterizedTest
    @CsvSource({
        "SMALLINT, -32768, -32769",
        "INTEGER, 2147483647, 2147483648",
        "BOOLEAN, 1, 2",
        "BOOLEAN, 0, -1",
        "DATE, 20000, 3000000",
        "TIMESTAMP, 0, 300000000000000000",
        "TIMESTAMPTZ, -1, -100000000000000000",
        "REAL, 0x3FE0000000000000, 0x3FB999999999999A",
        "DOUBLE_PRECISION, 0x7FF8000000000000, 0x7FF8000000000001"
    })
    void refusesAValueOutsideItsType(ColumnType type, long validValue, long invalidValue) {
        assertThat(decodeColumn(ColumnVector.ofLongs(type, new long[] {validValue}), type)
                        .getLong(0, 0))
                .isEqualTo(validValue);
        assertRefused(ColumnVector.ofLongs(type, new long[] {validValue, invalidValue}), type);
    }

    @Test
    void refusesTextsThatCopyCannotStore() {
        assertThat(decodeColumn(createText(ColumnType.INTEGER_ARRAY, "{1,2}"), ColumnType.INTEGER_ARRAY)
                        .getText(0, 0))
                .isEqualTo("{1,2}");
        assertRefused(createText(ColumnType.INTEGER_ARRAY, "{1, 2}"), ColumnType.INTEGER_ARRAY);
        assertRefused(createText(ColumnType.TEXT, "a\0"), ColumnType.TEXT);
    }

    @Test
    void refusesAnotherTypeAndAnOversizedBatch() {
        assertRefused(ColumnVector.ofLongs(ColumnType.INTEGER, new long[1]), ColumnType.BIGINT);
        assertRefused(
                ColumnVector.ofLongs(ColumnType.BIGINT, new long[ColumnarFrame.MAX_BATCH_VALUE_COUNT + 1]),
                ColumnType.BIGINT);
    }

    /** An error of another class would be retried on other workers, or be reported as a fault of the server. */
    @Test
    void damagedBytesGiveRowsOrAFormatError() {
        List<ColumnType> types = List.of(ColumnType.BIGINT, ColumnType.DOUBLE_PRECISION, ColumnType.TEXT);
        Random random = new Random(1);
        RowBatch.Builder rows = RowBatch.builder(types);
        for (int row = 0; row < 300; row++) {
            rows.appendLong(0, row * 7L + random.nextInt(3));
            rows.appendDouble(1, row % 50 == 0 ? Math.PI : row / 8.0);
            if (row % 9 == 0) {
                rows.appendNull(2);
            } else {
                rows.appendText(2, "t" + row % 4);
            }
            rows.endRow();
        }
        TableSchema schema = new TableSchema(
                types.stream().map(type -> new Column(type.name(), type)).toList(), 0);
        byte[] batches = ColumnarFrame.encodeRows(List.of(rows.build()), schema).batches();
        int refusedCount = 0;
        for (int trial = 0; trial < 20_000; trial++) {
            byte[] damaged = batches.clone();
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
            try {
                var _ = new ColumnarDecoder(ByteBuffer.wrap(damaged), types).readBatch();
            } catch (ArimadbException e) {
                assertThat(e.getCode()).isEqualTo(ErrorCode.BAD_COPY_FILE_FORMAT);
                refusedCount++;
            }
        }
        assertThat(refusedCount).isPositive();
    }

    private static ColumnVector createText(ColumnType type, String text) {
        ColumnVector column = new ColumnVector(type);
        column.appendText(text);
        return column;
    }

    private static void assertRefused(ColumnVector column, ColumnType tableType) {
        assertThatThrownBy(() -> decodeColumn(column, tableType))
                .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_COPY_FILE_FORMAT);
    }

    private static RowBatch decodeColumn(ColumnVector column, ColumnType tableType) {
        byte[] batch = RowBatchCodec.encode(new RowBatch(List.of(column), column.size()));
        ByteBuffer batches = ByteBuffer.wrap(Bytes.concat(Ints.toByteArray(batch.length), batch));
        return requireNonNull(new ColumnarDecoder(batches, List.of(tableType)).readBatch());
    }
}
