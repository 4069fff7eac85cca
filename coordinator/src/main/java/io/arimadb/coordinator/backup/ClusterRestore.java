package io.arimadb.coordinator.backup;

import com.google.protobuf.ByteString;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.TaskGroup;
import io.arimadb.coordinator.catalog.CatalogMessages;
import io.arimadb.coordinator.catalog.CatalogRestore;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.rpc.proto.BackupRecord;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.StoredCatalog;
import io.arimadb.rpc.proto.StoredTable;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.codec.RowBatchCodec;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Loads a backup in one transaction. Its rows are written as any others, so they get new blocks and placements. */
public final class ClusterRestore {
    private static final long MIB = 1 << 20;

    private final BackupReader reader;
    private final Transaction transaction;
    private final StoredCatalog.Builder catalog;
    private final long maxSearchBytes;
    private final List<FitOutcome> unstagedOutcomes = new ArrayList<>();
    private long unstagedBytes;
    private long searchBytes;
    private long rowCount;

    /** {@code transaction} must have no statements. The caller closes it. */
    public ClusterRestore(InputStream input, Transaction transaction) throws IOException {
        // A coordinator holds its catalog twice while it loads a snapshot, so it could not restart with more.
        this(input, transaction, Runtime.getRuntime().maxMemory() / 5 * 2);
    }

    ClusterRestore(InputStream input, Transaction transaction, long maxSearchBytes) throws IOException {
        this.maxSearchBytes = maxSearchBytes;
        reader = new BackupReader(input);
        this.transaction = transaction;
        catalog = reader.getHeader().getCatalog().toBuilder();
    }

    /** Commits once the whole backup is read and verified, and returns the number of rows. */
    public long restoreBackup() throws IOException {
        checkHeader(false);
        try (ReadView view = transaction.openView()) {
            CatalogRestore.checkUserNames(
                    view.getCatalogState(), reader.getHeader().getCatalog());
        }
        BackupRecord record = reader.readRecord();
        for (; record.hasSearch(); record = reader.readRecord()) {
            restoreSearch(record.getSearch());
        }
        stageOutcomes();
        loadTables(record, _ -> {});
        transaction.commitRestore(catalog.build());
        return rowCount;
    }

    /**
     * As {@link #restoreBackup}, for a backup of chosen tables, which become new tables of the transaction's user.
     *
     * @param nameChecker throws for a name that a new table cannot have
     */
    public long restoreTables(Consumer<String> nameChecker) throws IOException {
        checkHeader(true);
        loadTables(reader.readRecord(), nameChecker);
        transaction.commit();
        return rowCount;
    }

    private void checkHeader(boolean hasOnlyTables) {
        try (ReadView view = transaction.openView()) {
            view.getCatalogState()
                    .getClusterVersion()
                    .checkAtLeast(
                            BackupWriter.getClusterVersion(reader.getFormatVersion()),
                            "a backup of format version " + reader.getFormatVersion());
        }
        if (!reader.getHeader().getBaseBackupId().isEmpty()) {
            throw createUnmergedError("is an increment");
        }
        if (reader.getHeader().getHasOnlyTables() != hasOnlyTables) {
            throw createUnmergedError(hasOnlyTables ? "is of a whole cluster" : "has only chosen tables");
        }
    }

    private static ArimadbException createUnmergedError(String defect) {
        return new ArimadbException(
                ErrorCode.INVALID_PARAMETER_VALUE, "the backup %s; restore it with arimadb restore".formatted(defect));
    }

    /** Reads from {@code firstRecord} to the end, and verifies the trailer. */
    private void loadTables(BackupRecord firstRecord, Consumer<String> nameChecker) throws IOException {
        BackupRecord record = firstRecord;
        while (record.hasTable()) {
            nameChecker.accept(record.getTable().getName());
            record = restoreTable(record.getTable());
        }
        if (record.getTrailer().getFailuresCount() > 0) {
            throw createUnmergedError("has incomplete tables");
        }
        BackupRecord.Trailer expected = BackupRecord.Trailer.newBuilder()
                .setTableCount(catalog.getTablesCount())
                .setRowCount(rowCount)
                .setSearchCount(catalog.getSearchesCount())
                .build();
        reader.checkIntact(
                record.hasTrailer() && record.getTrailer().equals(expected), "the trailer does not match the records");
    }

    /** Hands the models to the catalog as they arrive, except any that is too large for a record of its own. */
    private void restoreSearch(StoredCatalog.Search search) {
        searchBytes += search.getSerializedSize();
        if (searchBytes > maxSearchBytes) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the searches of the backup exceed %d MiB, the limit for this coordinator's heap; give the coordinators a larger heap"
                            .formatted(maxSearchBytes / MIB));
        }
        StoredCatalog.Search.Builder remainder = search.toBuilder().clearOutcomes();
        for (FitOutcome outcome : search.getOutcomesList()) {
            if (outcome.getSerializedSize() > CatalogRestore.FRAGMENT_BYTES) {
                remainder.addOutcomes(outcome);
                continue;
            }
            if (unstagedBytes + outcome.getSerializedSize() > CatalogRestore.FRAGMENT_BYTES) {
                stageOutcomes();
            }
            unstagedOutcomes.add(outcome);
            unstagedBytes += outcome.getSerializedSize();
        }
        catalog.addSearches(remainder.build());
    }

    private void stageOutcomes() {
        if (!unstagedOutcomes.isEmpty()) {
            transaction.stageRestoredOutcomes(List.copyOf(unstagedOutcomes));
            unstagedOutcomes.clear();
            unstagedBytes = 0;
        }
    }

    /** Returns the record after the table's rows. */
    private BackupRecord restoreTable(StoredTable definition) throws IOException {
        catalog.addTables(definition);
        TableSnapshot table = CatalogRestore.createEmptyTable(definition);
        transaction.createRestoredTable(table);
        BackupRecord record = reader.readRecord();
        for (; record.hasSeries() && table.schema().hasSeriesColumn(); record = reader.readRecord()) {
            SeriesDictionary series = CatalogMessages.addSeries(SeriesDictionary.EMPTY, record.getSeries());
            var _ = transaction.addSeries(
                    table.name(),
                    IntStream.range(0, series.size())
                            .mapToObj(ordinal -> series.getId(
                                    ordinal, table.schema().getSeriesColumn().type()))
                            .toList());
        }
        try (TaskGroup<Integer> appends = new TaskGroup<>()) {
            for (; record.hasRows(); record = reader.readRecord()) {
                if (appends.getPendingCount() == EncodedScan.THREAD_COUNT) {
                    rowCount += Blocking.await(appends.takeFinished());
                }
                ByteString encoded = record.getRows();
                appends.start(() -> appendRows(table, encoded));
            }
            while (appends.getPendingCount() > 0) {
                rowCount += Blocking.await(appends.takeFinished());
            }
        }
        return record;
    }

    private int appendRows(TableSnapshot table, ByteString encoded) {
        RowBatch rows = RowBatchCodec.decode(encoded.toByteArray());
        reader.checkIntact(
                rows.getColumnTypes().equals(table.schema().getColumnTypes()),
                "rows do not have their table's column types");
        transaction.append(table.name(), rows);
        return rows.getRowCount();
    }
}
