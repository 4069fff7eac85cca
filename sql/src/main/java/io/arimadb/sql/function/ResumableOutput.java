package io.arimadb.sql.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import com.google.common.hash.Hashing;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.coordinator.fit.SeriesAnalyses;
import io.arimadb.coordinator.option.OptionValues;
import io.arimadb.coordinator.option.SearchOptions;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.TableSchema;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The output table of {@code arima_fit_each} with {@code resume}. Its rows are committed every few seconds in transactions of their own,
 * so that they outlast the statement and its coordinator. Not thread-safe.
 */
final class ResumableOutput implements AutoCloseable {
    private static final Duration COMMIT_INTERVAL = Duration.ofSeconds(5);

    private final StatementScope scope;
    private final String tableName;
    private final Stopwatch sinceCommit = Stopwatch.createStarted();
    private Transaction transaction;

    ResumableOutput(StatementScope scope, String tableName) {
        this.scope = scope;
        this.tableName = tableName;
        transaction = beginTransaction();
    }

    /** Returns a number that is not 0, and is equal for the calls on one table that give a series the same rows, given the same readings. */
    static long computeCallDigest(SearchRequest request, TableSnapshot source) {
        OptionValues options = request.options().withoutArgument(SearchOptions.SERIES_IDS);
        List<?> parts = List.of(
                source.getLegacyId(),
                request.valueColumn(),
                request.orders(),
                new TreeMap<>(options.arguments()),
                new TreeMap<>(options.defaults()));
        return Hashing.farmHashFingerprint64()
                        .hashString(parts.toString(), UTF_8)
                        .asLong()
                | 1;
    }

    /** Creates the table unless it exists, and returns the ordinals in {@code source} of the series that it has. */
    BitSet openTable(TableSchema schema, TableSnapshot source, long callDigest) {
        BitSet ordinals = new BitSet();
        if (!transaction.hasTable(tableName)) {
            transaction.createTable(tableName, schema);
            commitRows();
            return ordinals;
        }
        try (ReadView view = transaction.openView()) {
            checkResumable(view.getTable(tableName).schema().equals(schema), "it has other columns");
            try (Stream<SeriesAnalyses.Model> models =
                    ModelTable.open(view, tableName).scanModels()) {
                models.forEach(model -> {
                    checkResumable(
                            source.isSourceOf(model.stored().getDefinition()),
                            "series %s was fitted on another table than \"%s\""
                                    .formatted(model.seriesId(), source.name()));
                    checkResumable(
                            model.stored().getCallDigest() == callDigest,
                            "series %s was fitted without resume, or with other arguments".formatted(model.seriesId()));
                    int ordinal = source.series().findOrdinal(model.seriesId());
                    if (ordinal != SeriesDictionary.NOT_FOUND) {
                        ordinals.set(ordinal);
                    }
                });
            }
        }
        return ordinals;
    }

    /** {@code rows} must have all rows of their series. */
    void appendRows(RowBatch rows) {
        transaction.append(tableName, rows);
        if (sinceCommit.elapsed().compareTo(COMMIT_INTERVAL) >= 0) {
            commitRows();
        }
    }

    void commitRows() {
        transaction.commit();
        transaction.close();
        transaction = beginTransaction();
        sinceCommit.reset().start();
    }

    @Override
    public void close() {
        transaction.close();
    }

    private Transaction beginTransaction() {
        return scope.getCoordinator().getTables().begin(scope.getContext().getUserIdentity());
    }

    private void checkResumable(boolean isResumable, String reason) {
        if (!isResumable) {
            throw new ArimadbException(
                    ErrorCode.DUPLICATE_TABLE,
                    "output table \"%s\" already exists and cannot be resumed: %s".formatted(tableName, reason));
        }
    }
}
