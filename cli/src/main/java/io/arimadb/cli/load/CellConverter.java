package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadOptions.formatOption;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.math.DoubleMath;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.file.CellTable;
import io.arimadb.cli.load.file.Row;
import io.arimadb.cli.load.file.SharedTexts;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.common.ArimadbException;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.TextValues;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.TableSchema;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Converts the cells of one file, apart from its times, to the types of the table. Thread-safe. */
final class CellConverter {

    private final SourceFile file;
    private final int seriesColumnIndex;
    private final int periodColumn;
    private final int timeOfDayColumn;
    private final DecimalSeparator decimalSeparator;
    private final NullMarkers nullMarkers;

    /** Whether the spaces around a text may belong to the file's layout, since names, numbers or times have them too. */
    private final boolean hasAmbiguousPadding;

    /** {@code periodColumn} is a column of the file, or {@link ColumnMapping#ABSENT}. */
    CellConverter(SourceFile file, TableSchema schema, List<Field> fields, int periodColumn) {
        this.file = file;
        this.periodColumn = periodColumn;
        seriesColumnIndex = schema.getSeriesColumnIndex();
        decimalSeparator = FormatDetector.detectDecimalSeparator(
                file,
                fields.stream()
                        .filter(field -> field.type().isNumeric() && field.source() != ColumnMapping.ABSENT)
                        .map(Field::source)
                        .filter(source -> !file.layout().isPartitionColumn(source))
                        .toList());
        nullMarkers = new NullMarkers(file.options(), decimalSeparator);
        String timeOfDayName = file.options().timeOfDayColumn;
        timeOfDayColumn = timeOfDayName == null ? ColumnMapping.ABSENT : file.getColumnIndex(timeOfDayName);
        hasAmbiguousPadding = file.options().textPadding == null
                && (file.input().hasPaddedHeader()
                        || fields.stream()
                                .filter(field -> !storesCharacters(field) && field.source() != ColumnMapping.ABSENT)
                                .anyMatch(field -> file.sample().stream()
                                        .anyMatch(row -> row.hasPadding(field.source())
                                                && !row.getCell(field.source()).isEmpty())));
    }

    /** Appends the value of {@code field} in {@code row} to {@code column}. An error names the row and the cell. For {@code rowTime}, see {@link SecondaryTimeParser#parseValue}. */
    void appendCell(Row row, Field field, @Nullable Instant rowTime, ColumnVector column) {
        String cell = field.source() == ColumnMapping.ABSENT ? "" : getCell(row, field);
        if (field.source() != ColumnMapping.ABSENT) {
            checkCell(row, field, cell);
            cell = isErrorText(row, field) ? "" : cell;
        }
        try {
            appendValue(cell, field, getSeparator(row, field), rowTime, column);
        } catch (ArimadbException e) {
            throw field.source() == ColumnMapping.ABSENT
                    ? new InvalidInputException(
                            "%s lacks the column of the table's series",
                            file.input().getPath())
                    : file.createCellError(
                            row,
                            field.source(),
                            e.getMessage() + CellAdvice.formatAdvice(file, field.source(), field.type(), cell));
        }
    }

    /** Returns the text that the value of {@code field} is converted from. The file must have the column. */
    String getCell(Row row, Field field) {
        return storesCharacters(field)
                ? file.options().applyTextPadding(row.getPaddedCell(field.source()))
                : file.getValue(row, field.source());
    }

    /** Returns what {@link #appendCell} gives for all rows without their times. It reads them as text only if an option or a cell needs that. */
    ColumnVector convertColumn(CellTable cells, Field field) {
        boolean isSeries = field.index() == seriesColumnIndex;
        Optional<ColumnVector> values = findPlainValues(cells, field)
                .filter(found -> !isSeries || found.getNulls(0, found.size()).isEmpty());
        if (values.isPresent()) {
            return values.get();
        }
        ColumnVector column = new ColumnVector(field.type());
        if (storesCharacters(field)
                && !(refusesPadding(field) && cells.findPaddedCells().isPresent())
                && !(field.isIdentifier() && file.storesFloatingPoint(field.source()))) {
            CellTable paddedCells = cells.findPaddedCells().orElse(cells);
            String[] texts = new String[cells.getRowCount()];
            for (int row = 0; row < texts.length; row++) {
                texts[row] = file.options().applyTextPadding(paddedCells.getText(field.source(), row));
            }
            SharedTexts.INSTANCE.shareTexts(texts);
            for (String text : texts) {
                appendValue(text, field, decimalSeparator, null, column);
            }
        } else {
            for (int row = 0; row < cells.getRowCount(); row++) {
                appendCell(cells.getRow(row), field, null, column);
            }
        }
        return column;
    }

    /** Returns the values of {@code field}, if they follow from the cells without any option or rule. */
    Optional<ColumnVector> findPlainValues(CellTable cells, Field field) {
        boolean isPlain = field.source() != ColumnMapping.ABSENT
                && field.source() != periodColumn
                && !file.units().containsKey(field.source())
                && !(field.isIdentifier() && field.type().isFloatingPoint())
                && (!field.isDeclaredNumeric() || cells.hasOnlyShortNumbers(field.source()))
                && (field.isKey() || file.options().nullMarkers.isEmpty())
                && (field.timeParser() == null || field.timeParser().parser().readsIsoTimes());
        return isPlain ? cells.findValues(field.source(), field.type(), decimalSeparator) : Optional.empty();
    }

    boolean isMissing(Row row, Field field) {
        return isMissing(file.getValue(row, field.source()), field, getSeparator(row, field));
    }

    long parseIntegerKey(Row row, Field field) {
        try {
            return parseInteger(row.getCell(field.source()), getSeparator(row, field), field.getPgType());
        } catch (ArimadbException e) {
            throw file.createCellError(row, field.source(), e.getMessage());
        }
    }

    String describeIdentifierLoss(Field field) {
        String name = file.columnNames().get(field.source());
        return "the type %s drops leading zeros and final zeros of a fraction, and rounds long numbers, so identifiers could become equal; for identifiers, %s; for readings, pass %s"
                .formatted(
                        field.type().getSqlName(),
                        file.isNewTable()
                                ? "pass " + formatOption("--column-type", name + "=text")
                                : "use a table in which the column is text",
                        formatOption("--column-type", name + "=" + field.type().getSqlName()));
    }

    private boolean storesCharacters(Field field) {
        return field.type() == ColumnType.TEXT
                && field.source() != ColumnMapping.ABSENT
                && field.source() != timeOfDayColumn
                && !file.units().containsKey(field.source());
    }

    /** The table may hold a series with or without the spaces of its id, so either default could split it or merge two. */
    private boolean refusesPadding(Field field) {
        return hasAmbiguousPadding || (field.isIdentifier() && file.options().textPadding == null);
    }

    /** Refuses a {@code cell} that the type of {@code field} would accept although it may not be the value. */
    private void checkCell(Row row, Field field, String cell) {
        int source = field.source();
        if (row.hasDefect(source, Row.Defect.MISSING_RESULT)) {
            throw file.createCellError(row, source, CellAdvice.MISSING_RESULT);
        }
        if (isErrorText(row, field) && !file.options().nullMarkers.contains(cell)) {
            throw file.createCellError(row, source, CellAdvice.describeErrorValue(cell));
        }
        if (row.hasDefect(source, Row.Defect.INVALID_BYTES)) {
            throw file.createCellError(
                    row,
                    file.columnNames().get(source),
                    cell.replace("\0", ""),
                    "the bytes are not UTF-8 text; write the column as a string, or create the table without it");
        }
        if (refusesPadding(field) && storesCharacters(field) && row.hasPadding(source)) {
            throw file.createCellError(
                    row,
                    file.columnNames().get(source),
                    cell,
                    (hasAmbiguousPadding
                                    ? "the file also has spaces around names, numbers or times, so these may not belong to the text"
                                    : "the spaces around this id would make it another series than the id without them")
                            + "; to remove them, pass --text-padding trim; to store them, pass --text-padding keep");
        }
        // Only a number beyond the exact integers of its type has a positive exponent.
        if (field.isIdentifier()
                && !field.type().isFloatingPoint()
                && row.numericCells().test(source)
                && cell.indexOf('+') >= 0) {
            throw file.createCellError(
                    row,
                    source,
                    "the file stores the identifier as a floating-point number, which has lost its last digits; write the column as text");
        }
    }

    /** No other type than text would accept the name of an error. */
    private static boolean isErrorText(Row row, Field field) {
        return field.type() == ColumnType.TEXT && row.hasDefect(field.source(), Row.Defect.ERROR_VALUE);
    }

    private DecimalSeparator getSeparator(Row row, Field field) {
        return field.source() != ColumnMapping.ABSENT
                        && (row.numericCells().test(field.source())
                                || file.layout().isPartitionColumn(field.source()))
                ? DecimalSeparator.POINT
                : decimalSeparator;
    }

    private boolean isMissing(String cell, Field field, DecimalSeparator separator) {
        if (field.type() == ColumnType.TEXT) {
            return cell.isEmpty();
        }
        return field.type().isNumeric() && field.source() != periodColumn
                ? nullMarkers.isMissing(cell, separator, field.type())
                : file.options().isMissing(cell);
    }

    private void appendValue(
            String cell, Field field, DecimalSeparator separator, @Nullable Instant rowTime, ColumnVector column) {
        if (isMissing(cell, field, separator)) {
            if (field.index() == seriesColumnIndex) {
                throw new InvalidInputException("the series is missing");
            }
            column.appendNull();
        } else if (field.type() == ColumnType.TEXT) {
            if (cell.indexOf(0) >= 0) {
                throw new InvalidInputException("a text cannot hold a zero character");
            }
            column.appendText(cell);
        } else if (field.timeParser() != null) {
            column.appendLong(field.timeParser().parseValue(cell, rowTime));
        } else if (field.type().isNumeric()) {
            nullMarkers.checkIsNoMarker(cell, separator);
            String number = field.source() == periodColumn
                    ? Integer.toString(KeyParser.parsePeriod(cell).number())
                    : cell;
            appendNumber(number, field, separator, column);
        } else {
            ColumnTypes.appendValue(column, field.getPgType().parseText(cell, ZoneOffset.UTC));
        }
    }

    private void appendNumber(String cell, Field field, DecimalSeparator separator, ColumnVector column) {
        if (field.type().isFloatingPoint()) {
            String text = separator.normalizeNumber(cell);
            byte[] bytes = text.getBytes(UTF_8);
            double value = TextValues.parseFloatingPoint(bytes, 0, bytes.length, field.getPgType());
            if (field.isDeclaredNumeric() && text.length() > Casts.DOUBLE_DIGIT_COUNT) {
                Casts.checkFitsInDouble(PgType.NUMERIC.parseText(text, ZoneOffset.UTC));
            }
            if (field.isIdentifier() && cell.endsWith("0") && !DoubleMath.isMathematicalInteger(value)) {
                throw new InvalidInputException("%s", describeIdentifierLoss(field));
            }
            column.appendDouble(value);
        } else {
            column.appendLong(parseInteger(cell, separator, field.getPgType()));
        }
    }

    /** Accepts 12.0 and 1e+05, as pandas and R write integers. */
    private static long parseInteger(String cell, DecimalSeparator separator, PgType type) {
        String text = separator.normalizeNumber(cell);
        if (text.indexOf('.') >= 0 || text.indexOf('e') >= 0 || text.indexOf('E') >= 0) {
            try {
                text = Long.toString(new BigDecimal(text).longValueExact());
            } catch (ArithmeticException | NumberFormatException e) {
                throw new InvalidInputException("expected an integer");
            }
        }
        byte[] bytes = text.getBytes(UTF_8);
        return TextValues.parseInteger(bytes, 0, bytes.length, type);
    }
}
