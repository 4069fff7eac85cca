package io.arimadb.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Splitter;
import com.google.common.collect.ObjectArrays;
import io.arimadb.cli.Main;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The schema and the rows that {@code load} would send for one file. Values are formatted as PostgreSQL does. */
record LoadedFile(TableSchema schema, List<String> rows, List<String> notices) {
    private static final Pattern OPTION =
            Pattern.compile(" ?(?<name>--[a-z-]+)([ =](?!--|or )('(?<quoted>[^']*)'|(?<plain>[^ ;]*[^ ;.)])))?");

    static LoadedFile loadIntoNewTable(Path path, String... arguments) throws Exception {
        return loadIntoTable(null, path, arguments);
    }

    static LoadedFile loadIntoTable(TableSchema existingSchema, Path path, String... arguments) throws Exception {
        return loadWithSeriesColumns(existingSchema, List.of(), path, arguments);
    }

    static LoadedFile loadWithSeriesColumns(
            TableSchema existingSchema, List<Integer> seriesColumns, Path path, String... arguments) throws Exception {
        return loadFile(existingSchema, seriesColumns, List.of(), path, arguments);
    }

    static LoadedFile loadFile(
            TableSchema existingSchema,
            List<Integer> seriesColumns,
            List<String> seriesNames,
            Path path,
            String... arguments)
            throws Exception {
        return loadFiles(existingSchema, seriesColumns, seriesNames, List.of(), List.of(path), arguments);
    }

    static LoadedFile loadFiles(
            TableSchema existingSchema,
            List<Integer> seriesColumns,
            List<String> seriesNames,
            List<String> columnNames,
            List<Path> paths,
            String... arguments)
            throws Exception {
        LoadOptions options = new LoadOptions();
        Main.createCommandLine(options).parseArgs(arguments);
        options.validate();
        options.resolveLookup(existingSchema);
        Set<String> notices = Collections.synchronizedSet(new LinkedHashSet<>());
        LoadPlan plan = LoadPlan.create(
                paths,
                path -> SourceFile.open(path, options, columnNames, seriesNames, existingSchema, notices::add),
                file -> existingSchema == null
                        ? SchemaInference.inferSchema(file, seriesColumns)
                        : new SchemaInference.Result(existingSchema, null),
                _ -> seriesColumns);
        LoadedFile result = new LoadedFile(plan.schema(), new ArrayList<>(), new ArrayList<>());
        ParallelEncoder.encodeFiles("Test", plan.encoders(), (_, rows) -> result.formatRows(rows.toBatch()));
        result.notices.addAll(notices);
        return result;
    }

    /** Returns the options, ready for the command line, that follow {@code lead} in a {@code message}. */
    static String[] extractOptions(String message, String lead) {
        assertThat(message).contains(lead);
        Matcher matcher = OPTION.matcher(message).region(message.indexOf(lead) + lead.length(), message.length());
        List<String> options = new ArrayList<>();
        while (matcher.lookingAt()) {
            String value = matcher.group("quoted") != null ? matcher.group("quoted") : matcher.group("plain");
            options.add(matcher.group("name") + (value == null ? "" : "=" + value));
            matcher.region(matcher.end(), message.length());
        }
        assertThat(options).as(message).isNotEmpty();
        return options.toArray(String[]::new);
    }

    /** Loads a file that is refused at first, with the options that the first advice in the error names. */
    static LoadedFile loadWithAdvice(Path path, String... arguments) throws Exception {
        String message = catchThrowable(() -> loadIntoNewTable(path, arguments)).getMessage();
        return loadIntoNewTable(path, ObjectArrays.concat(arguments, extractOptions(message, " pass "), String.class));
    }

    /** Asserts that the rows, in order of time, start at {@code firstTime} and have the values 0, 1, 2 and so on. */
    void assertIsSeries(String firstTime, int stepMinutes, int rowCount) {
        LocalDateTime start = LocalDateTime.parse(firstTime);
        List<String> expectedRows = IntStream.range(0, rowCount)
                .mapToObj(index -> start.plusMinutes((long) index * stepMinutes) + "|" + index)
                .toList();
        assertThat(rows.stream()
                        .map(row -> getTime(row) + row.substring(row.lastIndexOf('|')))
                        .sorted()
                        .toList())
                .isEqualTo(expectedRows);
    }

    /** Returns the time of a row, which for a timestamptz is in UTC. */
    LocalDateTime getTime(String row) {
        String text = Splitter.on('|').splitToList(row).get(schema.timeColumnIndex());
        return text.contains(" ")
                ? LocalDateTime.parse(text.replace(' ', 'T').replace("+00", ""))
                : LocalDate.parse(text).atStartOfDay();
    }

    String getNotice(String text) {
        assertThat(notices).filteredOn(notice -> notice.contains(text)).hasSize(1);
        return notices.stream()
                .filter(notice -> notice.contains(text))
                .findFirst()
                .orElseThrow();
    }

    private void formatRows(RowBatch batch) {
        for (int row = 0; row < batch.getRowCount(); row++) {
            String[] texts = new String[schema.getNamedColumns().size()];
            for (int index = 0; index < texts.length; index++) {
                Object value = ColumnTypes.getValue(batch.getColumn(index), row);
                texts[index] = value == null
                        ? "NULL"
                        : ColumnTypes.toPgType(schema.columns().get(index).type())
                                .formatText(value, ZoneOffset.UTC);
            }
            rows.add(String.join("|", texts));
        }
    }
}
