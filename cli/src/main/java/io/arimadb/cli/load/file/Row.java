package io.arimadb.cli.load.file;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import io.arimadb.cli.load.text.DateFormats;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.cli.load.text.Quantities;
import io.arimadb.cli.load.text.TimeRanges;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A row of a file, as text. An empty cell is an empty string.
 *
 * @param number the line of a CSV file or the row of a worksheet or Parquet file, counted from 1
 * @param cells without their padding: the spaces and control characters at both ends of a cell of a CSV file or a worksheet
 * @param numericCells the indexes of the cells that the file stores as numbers. Their text has a decimal point.
 * @param paddedCells the cells with their padding; may be null if none has any
 * @param defects by the index of a cell, why its text may not be its value
 */
public record Row(
        long number,
        List<String> cells,
        IntPredicate numericCells,
        @Nullable List<String> paddedCells,
        Map<Integer, Defect> defects) {
    /** Why the text of a cell may not be its value. */
    public enum Defect {
        /** A formula without a valid result. The text is its source. */
        MISSING_RESULT,
        /** The number 1 in the format of a time of day, which displays it as 0:00. The text is 24:00. */
        WHOLE_DAY,
        /** An error of a worksheet, such as #N/A. */
        ERROR_VALUE,
        /** Parquet bytes that are not UTF-8, or that include a zero. */
        INVALID_BYTES
    }

    private static final Splitter ANY_DELIMITER =
            Splitter.on(CharMatcher.anyOf(",;\t|")).trimResults(CharMatcher.anyOf(" \""));
    private static final Pattern NOTE_LABEL = Pattern.compile(
            "((grand )?totals?|sum|average|mean|min(imum)?|max(imum)?|count|exported|created|generated)\\b.*|[^\\d].*:|# .*",
            Pattern.CASE_INSENSITIVE);

    public Row(long number, List<String> cells) {
        this(number, cells, _ -> false, null, Map.of());
    }

    /** Creates a row from cells that may have padding. */
    static Row createTrimmed(long number, List<String> cells, IntPredicate numericCells, Map<Integer, Defect> defects) {
        for (String cell : cells) {
            if (cell.trim().length() < cell.length()) {
                return new Row(number, cells.stream().map(String::trim).toList(), numericCells, cells, defects);
            }
        }
        return new Row(number, cells, numericCells, null, defects);
    }

    /** Returns an equal row that is no view of a {@link CellTable}. */
    public Row copyCells() {
        return new Row(
                number,
                List.copyOf(cells),
                numericCells,
                paddedCells == null ? null : List.copyOf(paddedCells),
                defects);
    }

    /** Returns a row of {@code newCells}. {@code sourceFinder} gives the index of the cell of this row that each copies, or -1 if it is computed. */
    public Row replaceCells(List<String> newCells, IntUnaryOperator sourceFinder) {
        List<String> newPaddedCells = paddedCells == null ? null : new ArrayList<>(newCells);
        Map<Integer, Defect> newDefects = defects.isEmpty() ? defects : new HashMap<>();
        for (int index = 0; index < newCells.size(); index++) {
            int source = sourceFinder.applyAsInt(index);
            if (newPaddedCells != null && source >= 0) {
                newPaddedCells.set(index, getPaddedCell(source));
            }
            if (defects.containsKey(source)) {
                newDefects.put(index, defects.get(source));
            }
        }
        return new Row(
                number,
                newCells,
                index -> sourceFinder.applyAsInt(index) >= 0 && numericCells.test(sourceFinder.applyAsInt(index)),
                newPaddedCells,
                newDefects);
    }

    Row addDefect(int index, Defect defect) {
        Map<Integer, Defect> newDefects = new HashMap<>(defects);
        newDefects.put(index, defect);
        return new Row(number, cells, numericCells, paddedCells, newDefects);
    }

    /** Returns all characters of a cell, which a text column stores. */
    public String getPaddedCell(int index) {
        return paddedCells == null || index >= paddedCells.size() ? getCell(index) : paddedCells.get(index);
    }

    public boolean hasPadding(int index) {
        return paddedCells != null
                && getPaddedCell(index).length() > getCell(index).length();
    }

    public boolean hasDefect(int index, Defect defect) {
        return !defects.isEmpty() && defects.get(index) == defect;
    }

    /** Returns an empty string past the last cell. */
    public String getCell(int index) {
        return index < cells.size() ? cells.get(index) : "";
    }

    /** Returns whether a cell holds a number, a date or a formula without its result, as opposed to a label. */
    boolean hasValue(int index) {
        return isValue(getCell(index)) || hasDefect(index, Defect.MISSING_RESULT);
    }

    /** Returns whether the row has the form of a time with a reading, with its file's delimiter or with another. */
    public boolean resemblesReading() {
        if (cells.stream().filter(cell -> !cell.isEmpty()).allMatch(Row::isTime)) {
            return false;
        }
        return resemblesReading(cells) || resemblesReading(ANY_DELIMITER.splitToList(String.join(",", cells)));
    }

    /** Returns whether most cells are numbers, as in a row with a label and an integer time, or in a detail of an export. */
    boolean hasMostlyNumbers() {
        return 2 * cells.stream().filter(DecimalSeparator::isNumber).count() > getWidth();
    }

    /** Returns whether this row has a time in the column of the first time of {@code other}, or else of its first number. */
    public boolean hasTimeLike(Row other) {
        int timeIndex = Iterables.indexOf(other.cells, Row::isTime);
        int numberIndex = Iterables.indexOf(other.cells, DecimalSeparator::isNumber);
        return timeIndex >= 0 ? isTime(getCell(timeIndex)) : numberIndex >= 0 && hasValue(numberIndex);
    }

    public boolean hasValues() {
        return IntStream.range(0, cells.size()).anyMatch(this::hasValue);
    }

    /** Returns whether the row can be part of a footer: it has no values, or a label such as Total or Source:. */
    public boolean isNote() {
        return NOTE_LABEL.matcher(getCell(0)).matches()
                || (!hasValues()
                        && cells.stream().noneMatch(cell -> !cell.isEmpty() && Character.isDigit(cell.charAt(0))));
    }

    /** Returns the number of cells up to the last one that is not empty. */
    public int getWidth() {
        int width = cells.size();
        while (width > 0 && cells.get(width - 1).isEmpty()) {
            width--;
        }
        return width;
    }

    private static boolean resemblesReading(List<String> cells) {
        List<String> texts = cells.stream().filter(cell -> !cell.isEmpty()).toList();
        return texts.size() >= 2
                && (isValue(texts.getFirst())
                        || (texts.stream().anyMatch(Row::isTime)
                                && texts.stream()
                                        .anyMatch(text -> DecimalSeparator.isNumber(text)
                                                || Quantities.findUnit(text).isPresent())));
    }

    private static boolean isValue(String cell) {
        return DecimalSeparator.isNumber(cell) || isTime(cell);
    }

    private static boolean isTime(String cell) {
        return DateFormats.findType(TimeRanges.removeSeparatedEnd(cell)).isPresent();
    }
}
