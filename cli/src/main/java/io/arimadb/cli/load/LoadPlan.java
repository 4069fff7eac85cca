package io.arimadb.cli.load;

import com.google.common.collect.Lists;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.storage.TableSchema;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The schema of a load's table, and an encoder for each file that has data rows, or else for the export of an empty table. */
record LoadPlan(TableSchema schema, List<RowEncoder> encoders) {
    /** The files whose samples are in memory at once. A few for each core keep all cores busy if their sizes differ. */
    static final int BATCH_FILE_COUNT = 4 * Runtime.getRuntime().availableProcessors();

    /**
     * Detects the formats of all files.
     *
     * @param schemaFinder gets the first file with data rows
     * @param seriesFinder returns the indexes of the columns that identify a series
     */
    static LoadPlan create(
            List<Path> paths,
            Function<Path, SourceFile> opener,
            Function<SourceFile, SchemaInference.Result> schemaFinder,
            Function<TableSchema, List<Integer>> seriesFinder) {
        SchemaInference.@Nullable Result table = null;
        List<RowEncoder> encoders = new ArrayList<>();
        CompactMonthCheck monthCheck = new CompactMonthCheck();
        List<List<Path>> batches = Lists.partition(paths, BATCH_FILE_COUNT);
        for (int index = 0; index < batches.size(); index++) {
            List<SourceFile> files = openFiles(batches.get(index), opener);
            if (table == null && files.isEmpty()) {
                continue;
            }
            table = table == null ? schemaFinder.apply(files.getFirst()) : table;
            if (table.candidateCheck() != null) {
                files.forEach(table.candidateCheck()::addFile);
                if (index == batches.size() - 1) {
                    table.candidateCheck().checkTimeColumn();
                }
            }
            TableSchema schema = table.schema();
            List<Integer> seriesColumns = seriesFinder.apply(schema);
            List<RowEncoder> batchEncoders = files.parallelStream()
                    .map(file -> new RowEncoder(file, schema, seriesColumns))
                    .toList();
            batchEncoders.stream()
                    .filter(encoder -> encoder.getFile().isNewTable() && encoder.getKeyParser() != null)
                    .forEach(encoder -> monthCheck.addFile(encoder.getFile(), encoder.getTimeColumn()));
            encoders.addAll(batchEncoders);
            files.forEach(SourceFile::releaseSamples);
        }
        if (table == null) {
            return planEmptyTable(opener.apply(paths.getFirst()), schemaFinder, seriesFinder);
        }
        monthCheck.checkFiles();
        return new LoadPlan(table.schema(), encoders);
    }

    /** Without rows, only an export determines a schema. Any other load of no rows is probably a mistake, such as a wrong --where. */
    private static LoadPlan planEmptyTable(
            SourceFile file,
            Function<SourceFile, SchemaInference.Result> schemaFinder,
            Function<TableSchema, List<Integer>> seriesFinder) {
        if (!file.input().isExport() || !file.input().getSample().isEmpty()) {
            throw new InvalidInputException("found no data rows to load");
        }
        TableSchema schema = schemaFinder.apply(file).schema();
        return new LoadPlan(schema, List.of(new RowEncoder(file, schema, seriesFinder.apply(schema))));
    }

    /** Returns the files that have data rows. */
    private static List<SourceFile> openFiles(List<Path> paths, Function<Path, SourceFile> opener) {
        List<SourceFile> filesWithRows = new ArrayList<>();
        for (SourceFile file : paths.parallelStream().map(opener).toList()) {
            List<String> filters = file.options().filters;
            if (file.sample().isEmpty()) {
                file.noticeConsumer()
                        .accept(file.input().getPath() + " has no data rows"
                                + (filters.isEmpty() ? "" : " that match --where " + filters));
            } else {
                filesWithRows.add(file);
            }
        }
        return filesWithRows;
    }
}
