package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadOptions.formatOption;
import static io.arimadb.cli.load.TypeInference.isMajority;

import com.google.common.base.Ascii;
import com.google.common.collect.Comparators;
import com.google.common.primitives.Doubles;
import io.arimadb.cli.client.ColumnNames;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.text.DateFormat;
import io.arimadb.cli.load.text.DateFormats;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.PrimaryKey;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeRange;
import io.arimadb.storage.TimeResolution;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the schema of a new table: its time column, and through {@link TypeInference} the other columns' types. */
final class SchemaInference {
    private static final Pattern INTEGER = Pattern.compile("-?\\d{1,19}");
    private static final Pattern CALENDAR_NAME =
            Pattern.compile(".*(date|datum|day|week|month)s?", Pattern.CASE_INSENSITIVE);

    private final SourceFile file;
    private final List<Integer> seriesColumns;
    private final List<List<String>> samples = new ArrayList<>();
    private final List<ColumnType> types = new ArrayList<>();
    private final Map<Integer, ColumnType> givenTypes = new HashMap<>();

    private @Nullable CandidateTimeCheck candidateCheck;

    /** @param candidateCheck must get all files of the load, and is null if the time column needs no check */
    record Result(TableSchema schema, @Nullable CandidateTimeCheck candidateCheck) {}

    private SchemaInference(SourceFile file, List<Integer> seriesColumns) {
        this.seriesColumns = seriesColumns;
        this.file = file;
        file.options()
                .columnTypes
                .forEach((name, type) -> givenTypes.put(file.getColumnIndex(name), LoadOptions.parseType(type)));
        seriesColumns.forEach(column -> givenTypes.putIfAbsent(
                column,
                file.findDeclaredType(column).filter(ColumnType::isSeriesType).orElse(ColumnType.TEXT)));
        String periodColumn = file.options().getPeriodColumn();
        if (periodColumn != null) {
            givenTypes.putIfAbsent(file.getColumnIndex(periodColumn), ColumnType.INTEGER);
        }
        for (int column = 0; column < file.columnNames().size(); column++) {
            samples.add(file.readSampleValues(column));
            types.add(givenTypes.containsKey(column) ? givenTypes.get(column) : chooseType(column));
        }
    }

    /** A declared type holds, except that text may have a unit, or be a candidate for the time of a file that declares none. */
    private ColumnType chooseType(int column) {
        if (file.layout().isPartitionColumn(column)) {
            return ColumnType.TEXT;
        }
        Optional<ColumnType> declaredType = file.findDeclaredType(column);
        if (declaredType.isPresent() && declaredType.get() != ColumnType.TEXT) {
            return declaredType.get();
        }
        ColumnType type = TypeInference.inferType(file, column);
        boolean declaresTime = IntStream.range(0, file.columnNames().size())
                .anyMatch(index -> file.findDeclaredType(index)
                        .filter(ColumnType::isTemporal)
                        .isPresent());
        return declaredType.isEmpty() || file.units().containsKey(column) || (type.isTemporal() && !declaresTime)
                ? type
                : ColumnType.TEXT;
    }

    /** The columns of {@code firstFile} at {@code seriesColumns} are text by default. A single one, of text or integers, forms a primary key with the time. */
    static Result inferSchema(SourceFile firstFile, List<Integer> seriesColumns) {
        SchemaInference inference = new SchemaInference(firstFile, seriesColumns);
        TableSchema schema = inference.createSchema();
        return new Result(schema, inference.candidateCheck);
    }

    private TableSchema createSchema() {
        int timeIndex = file.options().isLookup ? types.size() : resolveTimeColumn();
        for (int column = 0; column < types.size(); column++) {
            if (column != timeIndex
                    && types.get(column).isTemporal()
                    && file.findDeclaredType(column).equals(Optional.of(ColumnType.TEXT))) {
                types.set(column, ColumnType.TEXT);
            }
        }
        if (file.options().timeZone != null) {
            Collections.replaceAll(types, ColumnType.TIMESTAMP, ColumnType.TIMESTAMPTZ);
        }
        List<Column> columns = new ArrayList<>();
        for (int column = 0; column < types.size(); column++) {
            columns.add(new Column(file.columnNames().get(column), givenTypes.getOrDefault(column, types.get(column))));
            if (types.get(column) == ColumnType.TEXT
                    && !givenTypes.containsKey(column)
                    && !file.layout().isPartitionColumn(column)) {
                TypeInference.reportNumbersInText(file, column);
            }
        }
        checkNamesDiffer();
        boolean hasKey = seriesColumns.size() == 1
                && seriesColumns.getFirst() != timeIndex
                && columns.get(seriesColumns.getFirst()).type().isSeriesType();
        if (!hasKey && !seriesColumns.isEmpty()) {
            file.printNotice(
                    seriesColumns.getFirst(),
                    "the table gets no primary key, which needs a single series column of text or integers");
        }
        PrimaryKey key = hasKey ? new PrimaryKey(seriesColumns.getFirst(), TimeResolution.SECOND) : null;
        if (file.options().isLookup) {
            return TableSchema.createLookup(columns, key);
        }
        TableSchema schema = new TableSchema(columns, timeIndex, key);
        return hasKey && schema.getTimeColumn().type().isInteger() ? fitTimeResolution(schema) : schema;
    }

    private void checkNamesDiffer() {
        Map<String, String> namesByLowerCase = new HashMap<>();
        for (String name : file.columnNames()) {
            String otherName = namesByLowerCase.put(Ascii.toLowerCase(name), name);
            if (otherName != null) {
                throw new InvalidInputException(
                        "%s has the columns \"%s\" and \"%s\", but no query can read a table whose column names differ only in case; rename them with --columns",
                        file.input().getPath(), otherName, name);
            }
        }
    }

    /** Gives {@code schema} the coarsest resolution whose keys hold the first integer times, as that allows the most series. */
    private TableSchema fitTimeResolution(TableSchema schema) {
        int column = schema.timeColumnIndex();
        List<Double> times = samples.get(column).stream()
                .flatMap(value -> Stream.ofNullable(Doubles.tryParse(value)))
                .toList();
        return Stream.of(TimeResolution.values())
                .map(resolution -> new TableSchema(
                        schema.columns(), column, new PrimaryKey(schema.getSeriesColumnIndex(), resolution)))
                .filter(candidate -> {
                    TimeRange limits = candidate.getKeyCodec().getTimeLimits();
                    return times.stream().allMatch(time -> time >= limits.firstTime() && time <= limits.lastTime());
                })
                .findFirst()
                .orElseThrow(
                        () -> file.createValueError(
                                column,
                                samples.get(column).getFirst(),
                                "the primary key of a table of many series holds integer times only within ±2^52; write the times as timestamps or in a coarser unit, or omit --series-columns"));
    }

    /** Returns the index of the time column, and sets its type. */
    private int resolveTimeColumn() {
        String timeColumn = file.layout().getTimeColumn();
        int timeIndex =
                timeColumn != null ? file.getColumnIndex(timeColumn) : resolvePeriodConflict(chooseTimeColumn());
        if (timeColumn == null
                && file.options().getSecondTimeColumn() == null
                && types.get(timeIndex).isTemporal()) {
            candidateCheck = new CandidateTimeCheck(file, List.copyOf(types), timeIndex);
        }
        if (!givenTypes.containsKey(timeIndex)) {
            types.set(timeIndex, inferTimeType(timeIndex));
        }
        return timeIndex;
    }

    private ColumnType inferTimeType(int column) {
        List<String> values = samples.get(column);
        if (file.options().getSecondTimeColumn() != null) {
            return ColumnType.TIMESTAMP;
        }
        if (types.get(column).isTemporal()) {
            return types.get(column);
        }
        if (isTemporalPartition(column)) {
            return TypeInference.inferType(file, column);
        }
        if (file.options().isoWeeks || file.options().compactMonths) {
            return ColumnType.DATE;
        }
        if (file.options().serialDates) {
            return file.getForms(column).stream().allMatch(INTEGER.asMatchPredicate())
                    ? ColumnType.DATE
                    : ColumnType.TIMESTAMP;
        }
        if (file.input().isExport() && types.get(column).isInteger()) {
            return types.get(column);
        }
        String name = file.columnNames().get(column);
        String integerOption = formatOption("--column-type", name + "=bigint");
        Optional<ColumnType> compactType = findCompactType(column);
        if (compactType.isPresent()) {
            file.printNotice(
                    column,
                    "reading %s as a %s; for integers, pass %s"
                            .formatted(values.getFirst(), compactType.get().getSqlName(), integerOption));
            return compactType.get();
        }
        if (!isMajority(values, DecimalSeparator::isNumber)) {
            return ColumnType.TIMESTAMP;
        }
        if (isCompactWeek(column)) {
            throw file.createValueError(
                    column,
                    values.getFirst(),
                    "the time column may hold years with their weeks, or integers; pass --iso-weeks or "
                            + integerOption);
        }
        if (isSerial(column) && (hasCalendarName(column) || !isInteger(column))) {
            throw file.createValueError(
                    column,
                    values.getFirst(),
                    "the time column may hold a spreadsheet's serial numbers or integers; pass --serial-dates or %s"
                            .formatted(integerOption));
        }
        if (isSerial(column)) {
            file.printNotice(column, "storing integer times; for a spreadsheet's serial numbers, pass --serial-dates");
        } else if (hasCalendarName(column)) {
            file.printNotice(
                    column, "storing integer times, as they are not dates in a known format; see --column-type");
        }
        return file.findDeclaredType(column).filter(ColumnType::isInteger).orElse(ColumnType.BIGINT);
    }

    /** Readings can be integers too, so an integer column needs its name, its position or its order as evidence. */
    private int chooseTimeColumn() {
        return findColumn(
                        column -> types.get(column).isTemporal()
                                && types.get(column) != ColumnType.DATE
                                && file.options().getSecondTimeColumn() == null,
                        column -> types.get(column) == ColumnType.DATE,
                        column -> types.get(column).isTemporal(),
                        column -> ColumnNames.isTimeName(file.columnNames().get(column)) && !isClockTime(column),
                        column -> (column == 0 || hasCalendarName(column))
                                && (isSerial(column)
                                        || isCompactWeek(column)
                                        || findCompactType(column).isPresent())
                                && (hasCalendarName(column) || isInteger(column)),
                        column -> column == 0 && isIncreasing(column))
                .orElseGet(this::guessTimeColumn);
    }

    /**
     * Returns {@code defaultColumn}, unless it holds pandas' periods and an integer column is named like a time. That column is the time if it orders the rows
     * within the periods. Otherwise, either can be.
     */
    private int resolvePeriodConflict(int defaultColumn) {
        Optional<Integer> integerColumn = findColumn(column -> file.isPeriod(defaultColumn)
                && types.get(column).isNumeric()
                && ColumnNames.isTimeName(file.columnNames().get(column))
                && isInteger(column));
        if (integerColumn.isEmpty()) {
            return defaultColumn;
        }
        List<String> periods = samples.get(defaultColumn);
        if (isIncreasing(integerColumn.get()) && periods.stream().distinct().count() < periods.size()) {
            return integerColumn.get();
        }
        throw new InvalidInputException(
                "%s has two candidates for the time column, integers and periods; to choose one, pass %s or %s",
                file.input().getPath(),
                formatOption("--time-column", file.columnNames().get(integerColumn.get())),
                formatOption("--time-column", file.columnNames().get(defaultColumn)));
    }

    private int guessTimeColumn() {
        int column = findColumn(index -> index == 0 && isInteger(index) && !isConstant(index), this::isIncreasing)
                .orElseThrow(() -> new InvalidInputException(
                        "%s: found no column of timestamps, dates or integer times among %s; name it with --time-column, or the columns of its parts with --date-columns; for a table without times, pass --lookup",
                        file.input().getPath(), file.columnNames()));
        file.printNotice(
                column,
                "using these integers as times; to choose other columns, pass --time-column or --date-columns; for a table without times, --lookup");
        return column;
    }

    /** Returns the first column of the file itself that satisfies the first of {@code rules} that any column satisfies. */
    private Optional<Integer> findColumn(IntPredicate... rules) {
        return Stream.of(rules)
                .flatMap(rule -> IntStream.range(0, types.size()).filter(rule).boxed())
                .filter(column ->
                        !seriesColumns.contains(column) && !file.layout().isPartitionColumn(column))
                .findFirst();
    }

    /** Requires every value to be a date, since a counter such as 200001 can start with twelve. */
    private Optional<ColumnType> findCompactType(int column) {
        List<Optional<ColumnType>> compactTypes = samples.get(column).stream()
                .filter(DecimalSeparator::isNumber)
                .map(DateFormats::findCompactType)
                .distinct()
                .toList();
        return compactTypes.size() == 1 ? compactTypes.getFirst() : Optional.empty();
    }

    private boolean isTemporalPartition(int column) {
        return file.layout().isPartitionColumn(column)
                && TypeInference.inferType(file, column).isTemporal();
    }

    private boolean hasCalendarName(int column) {
        return CALENDAR_NAME.matcher(file.columnNames().get(column)).matches();
    }

    private boolean isSerial(int column) {
        return !samples.get(column).isEmpty() && isMajority(samples.get(column), DateFormat::isRecentSerialDate);
    }

    private boolean isCompactWeek(int column) {
        return !samples.get(column).isEmpty() && samples.get(column).stream().allMatch(DateFormats::isCompactWeek);
    }

    private boolean isClockTime(int column) {
        return !samples.get(column).isEmpty() && isMajority(samples.get(column), DateFormats::isClockTime);
    }

    private boolean isInteger(int column) {
        return !samples.get(column).isEmpty()
                && !file.storesFloatingPoint(column)
                && isMajority(samples.get(column), INTEGER.asMatchPredicate());
    }

    private boolean isConstant(int column) {
        return samples.get(column).stream().distinct().count() == 1;
    }

    private boolean isIncreasing(int column) {
        return isInteger(column)
                && Comparators.isInStrictOrder(
                        samples.get(column),
                        Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));
    }
}
