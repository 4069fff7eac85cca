package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadOptions.formatOption;

import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.cli.load.text.Quantities;
import io.arimadb.storage.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Names the options that make an invalid cell loadable. */
final class CellAdvice {
    static final String MISSING_RESULT =
            "the cell holds a formula without its result, or with one that the workbook marks as outdated, so recalculate and save the file in a spreadsheet program; if its writer has stored the real results, pass --cached-results";

    private CellAdvice() {}

    /** Returns text to append to the error, or an empty string. Never advises --null for a cell with a reading. */
    static String formatAdvice(SourceFile file, int column, ColumnType type, String cell) {
        String name = file.columnNames().get(column);
        Optional<String> unit = Quantities.findUnit(cell).filter(_ -> type.isNumeric());
        Optional<String> periodAdvice = TimeColumnCheck.findPeriodAdvice(name, cell);
        List<String> advice = new ArrayList<>();
        if (unit.isPresent() && file.units().containsKey(column)) {
            return "; its unit differs from " + file.units().get(column) + ", so convert the column to one unit";
        } else if (isFormula(cell)) {
            advice.add(
                    "the cell holds a formula without its result, so recalculate and save the file in a spreadsheet program");
        } else if (periodAdvice.isPresent()) {
            advice.add("if the column numbers the periods of each date, pass " + periodAdvice.get());
        } else if (unit.isPresent()) {
            advice.add("to remove the unit, pass " + formatOption("--unit", name + "=" + unit.get()));
        } else if (cell.chars().noneMatch(Character::isDigit) || cell.startsWith("#")) {
            advice.add("if this marks a missing value, pass " + formatOption("--null", cell));
        }
        if (type.isNumeric() && cell.matches("\\(\\d.*\\)|\\d.*-")) {
            advice.add("write a negative number with a leading minus sign");
        } else if (file.isNewTable() && !DecimalSeparator.isNumber(cell)) {
            advice.add("if the column holds text, pass " + formatOption("--column-type", name + "=text"));
        }
        return advice.isEmpty() ? "" : "; " + String.join("; ", advice);
    }

    static String describeErrorValue(String cell) {
        return "the cell holds an error of the spreadsheet; if this marks a missing value, pass "
                + formatOption("--null", cell);
    }

    /** Excludes ="0012", with which a CSV file marks text. */
    static boolean isFormula(String cell) {
        return cell.matches("=[^\"=].*");
    }
}
