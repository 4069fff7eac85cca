package io.arimadb.cli.load;

import static io.arimadb.sql.type.TextValues.quoteForMessage;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import io.arimadb.cli.client.ColumnNames;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.file.InputFile;
import io.arimadb.cli.load.file.Row;
import io.arimadb.cli.load.text.DateOrder;
import io.arimadb.cli.load.text.DateSpellings;
import io.arimadb.cli.load.text.DecimalSeparator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** An input file with a unique name for each column. Detects the conventions that its values follow. */
record SourceFile(InputFile input, List<String> columnNames, LoadOptions options) {
    /**
     * Opens a file.
     *
     * @param givenNames replace the header's names, unless empty
     * @param defaultNames name the columns of a file without a header, if their number fits
     */
    static SourceFile open(Path path, LoadOptions options, List<String> givenNames, List<String> defaultNames) {
        InputFile input;
        try {
            input = InputFile.open(path, options.csv);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        List<String> names = givenNames.isEmpty() ? input.getHeader() : givenNames;
        if (names.isEmpty() && !input.getSample().isEmpty()) {
            int width = input.getSample().getFirst().cells().size();
            names = defaultNames.size() == width ? defaultNames : Collections.nCopies(width, "");
        }
        List<String> uniqueNames = new ArrayList<>();
        for (String name : names) {
            if (uniqueNames.contains(name)) {
                throw new InvalidInputException(
                        "%s has two columns named \"%s\"; rename them with --columns", path, name);
            }
            uniqueNames.add(name.isEmpty() ? "column_" + (uniqueNames.size() + 1) : name);
        }
        return new SourceFile(input, uniqueNames, options);
    }

    int getColumnIndex(String name) {
        return ColumnNames.getIndex(columnNames, name, input.getPath());
    }

    /** Returns a column's first values that are not missing. Reads past the sample if that has none. */
    List<String> readSampleValues(int column) {
        List<String> values = new ArrayList<>();
        scanColumn(column, values::isEmpty, value -> {
            if (values.size() < InputFile.SAMPLE_ROW_COUNT) {
                values.add(value);
            }
        });
        return values;
    }

    /** Reads the file until only one order fits all dates of the column. */
    DateOrder detectDateOrder(int column) {
        if (options.dateOrder != null) {
            return options.dateOrder;
        }
        Optional<String> example = readSampleValues(column).stream()
                .filter(value -> !DateSpellings.findValidOrders(value).isEmpty())
                .findFirst();
        if (example.isEmpty()) {
            return DateOrder.YMD;
        }
        Set<DateOrder> candidates = EnumSet.allOf(DateOrder.class);
        scanColumn(column, () -> candidates.size() > 1, value -> {
            Set<DateOrder> validOrders = DateSpellings.findValidOrders(value);
            // An invalid date is reported when its row is encoded.
            if (!Collections.disjoint(candidates, validOrders)) {
                candidates.retainAll(validOrders);
            }
        });
        if (candidates.size() > 1) {
            throw createAmbiguityError(
                    column,
                    example.get(),
                    "the order of day and month is ambiguous; pass "
                            + candidates.stream()
                                    .map(order -> "--date-order " + Ascii.toLowerCase(order.name()))
                                    .collect(joining(" or ")));
        }
        return candidates.iterator().next();
    }

    /**
     * Returns the separator that most sampled numbers require. If none requires one, as in 1.234, the dialect's
     * conventional separator is assumed to be decimal, but the other character is never assumed to separate thousands.
     */
    DecimalSeparator detectDecimalSeparator(List<Integer> numericColumns) {
        if (options.decimalSeparator != null) {
            return options.decimalSeparator;
        }
        DecimalSeparator conventional = input.getConventionalSeparator();
        DecimalSeparator opposite = conventional.getOpposite();
        int conventionalCount = 0;
        int oppositeCount = 0;
        InvalidInputException ambiguity = null;
        for (int column : numericColumns) {
            for (String value : readSampleValues(column)) {
                boolean fitsConventional = conventional.accepts(value);
                boolean fitsOpposite = opposite.accepts(value);
                conventionalCount += fitsConventional && !fitsOpposite ? 1 : 0;
                oppositeCount += fitsOpposite && !fitsConventional ? 1 : 0;
                if (ambiguity == null && fitsOpposite && value.indexOf(opposite.getCharacter()) >= 0) {
                    ambiguity = createAmbiguityError(
                            column,
                            value,
                            "the separator may mark decimals or thousands; pass --decimal-separator point or --decimal-separator comma");
                }
            }
        }
        if (ambiguity != null && conventionalCount + oppositeCount == 0) {
            throw ambiguity;
        }
        return oppositeCount > conventionalCount ? opposite : conventional;
    }

    InvalidInputException createCellError(Row row, int column, String problem) {
        String hint = row.equals(input.getSample().getFirst()) && !row.hasValues()
                ? ". If this line holds units, skip it with --data-line " + (row.number() + 1)
                : "";
        return createError(input.describeLocation(row), column, row.getCell(column), problem + hint);
    }

    private InvalidInputException createAmbiguityError(int column, String value, String problem) {
        String location = input.getSample().stream()
                .filter(row -> row.getCell(column).equals(value))
                .findFirst()
                .map(input::describeLocation)
                .orElse(input.getPath().toString());
        return createError(location, column, value, problem);
    }

    private InvalidInputException createError(String location, int column, String value, String problem) {
        return new InvalidInputException(
                "%s, column \"%s\", value %s: %s", location, columnNames.get(column), quoteForMessage(value), problem);
    }

    /** Passes on the sample's values, and then the file's from its start for as long as {@code needsMore} holds. */
    private void scanColumn(int column, BooleanSupplier needsMore, Consumer<String> consumer) {
        Consumer<Row> rowConsumer = row -> {
            if (!options.isMissing(row.getCell(column))) {
                consumer.accept(row.getCell(column));
            }
        };
        input.getSample().forEach(rowConsumer);
        if (needsMore.getAsBoolean()) {
            input.visitParts(part -> {
                part.readRows(rowConsumer);
                return needsMore.getAsBoolean();
            });
        }
    }
}
