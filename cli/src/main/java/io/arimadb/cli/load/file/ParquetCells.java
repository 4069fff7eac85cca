package io.arimadb.cli.load.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.math.LongMath;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Rows of a Parquet file. A cell becomes text only for a message, a sample, or a conversion that has rules of its own. */
final class ParquetCells implements CellTable {
    private final List<ColumnVector> columns;
    private final long firstRowNumber;
    private final IntPredicate numericColumns;

    /** {@code columns} has the values of the {@link ParquetColumn#expression}s of {@code fileColumns}. */
    ParquetCells(List<ParquetColumn> fileColumns, List<ColumnVector> columns, long firstRowNumber) {
        this.columns = columns;
        numericColumns =
                index -> index < fileColumns.size() && fileColumns.get(index).isNumeric();
        this.firstRowNumber = firstRowNumber;
    }

    @Override
    public int getRowCount() {
        return columns.getFirst().size();
    }

    @Override
    public long getFirstRowNumber() {
        return firstRowNumber;
    }

    @Override
    public int getColumnCount() {
        return columns.size();
    }

    @Override
    public IntPredicate getNumericColumns() {
        return numericColumns;
    }

    @Override
    public String getText(int column, int row) {
        ColumnVector values = columns.get(column);
        ColumnType type = values.getType();
        if (values.isNull(row) || type.isStoredAsText()) {
            return values.isNull(row) ? "" : values.getText(row);
        }
        long value = values.getLongs()[row];
        if (type == ColumnType.BOOLEAN) {
            return Boolean.toString(value != 0);
        }
        if (!ColumnTypes.isStorable(type, value)) {
            return "a time outside the years 1 to 9999";
        }
        if (type.isFloatingPoint() && isExactInteger(values.getDouble(row), type)) {
            return Long.toString((long) values.getDouble(row));
        }
        return ColumnTypes.toPgType(type).formatText(ColumnTypes.decodeValue(type, value), ZoneOffset.UTC);
    }

    @Override
    public boolean hasOnlyShortNumbers(int column) {
        ColumnVector values = columns.get(column);
        double limit = Math.pow(10, Casts.DOUBLE_DIGIT_COUNT);
        return values.getType().isFloatingPoint()
                || (values.getType().isInteger()
                        && IntStream.range(0, values.size()).allMatch(row -> Math.abs(values.getDouble(row)) < limit));
    }

    /** The number of a value's decimals is left out, since no rule depends on it where the type is known. */
    @Override
    public long hashShape(int column, int row) {
        ColumnVector values = columns.get(column);
        ColumnType type = values.getType();
        if (values.isNull(row)) {
            return 0;
        }
        if (type.isStoredAsText()) {
            byte[] bytes = values.getText(row).getBytes(UTF_8);
            return CsvCells.hashShape(bytes, 0, bytes.length);
        }
        long value = values.getLongs()[row];
        if (type.isInteger()) {
            return value == 0
                    ? 1
                    : Long.signum(value)
                            * (2L
                                    + LongMath.log10(
                                            value < 0 ? LongMath.saturatedSubtract(0, value) : value,
                                            RoundingMode.FLOOR));
        }
        return type.isFloatingPoint() && values.getDouble(row) != Math.rint(values.getDouble(row)) ? 2 : 1;
    }

    @Override
    public Optional<ColumnVector> findValues(int column, ColumnType type, DecimalSeparator separator) {
        ColumnVector values = columns.get(column);
        boolean convertsInteger =
                values.getType().isInteger() && (type.isInteger() || type == ColumnType.DOUBLE_PRECISION);
        if (type.isStoredAsText() || (values.getType() != type && !convertsInteger)) {
            return Optional.empty();
        }
        for (int row = 0; row < values.size(); row++) {
            if (!type.isFloatingPoint() && !ColumnTypes.isStorable(type, values.getLongs()[row])) {
                return Optional.empty();
            }
        }
        if (values.getType() == type) {
            return Optional.of(values);
        }
        ColumnVector converted = new ColumnVector(type);
        for (int row = 0; row < values.size(); row++) {
            if (values.isNull(row)) {
                converted.appendNull();
            } else if (type.isInteger()) {
                converted.appendLong(values.getLongs()[row]);
            } else {
                converted.appendDouble(values.getDouble(row));
            }
        }
        return Optional.of(converted);
    }

    /** Returns whether {@code value} is an integer to which no other integer is rounded in {@code type}. A negative zero keeps its sign. */
    private static boolean isExactInteger(double value, ColumnType type) {
        return value != 0 && value == Math.rint(value) && Math.abs(value) < (type == ColumnType.REAL ? 0x1p24 : 0x1p53);
    }
}
