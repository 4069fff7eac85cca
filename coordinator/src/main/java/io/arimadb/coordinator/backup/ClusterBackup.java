package io.arimadb.coordinator.backup;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.Iterators;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogBackup;
import io.arimadb.coordinator.catalog.CatalogMessages;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.TemporaryNames;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.rpc.proto.BackupBase;
import io.arimadb.rpc.proto.BackupRecord;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.StoredCatalog;
import io.arimadb.storage.SeriesDictionary;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** Writes one snapshot of all tables, users and searches, or of chosen tables. It streams the visible rows, and copies no block file. */
public final class ClusterBackup {
    private static final int SERIES_PER_RECORD = 1 << 14;
    private static final Set<ErrorCode> TABLE_FAILURE_CODES = Set.of(ErrorCode.UNAVAILABLE, ErrorCode.DATA_CORRUPTED);

    private final ReadView view;
    private final CatalogBackup catalog;
    private final List<TableSnapshot> tables;
    private final boolean hasOnlyTables;
    private final BackupBase base;
    private final long snapshotMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    private final BackupRecord.Trailer.Builder trailer = BackupRecord.Trailer.newBuilder();

    /**
     * Refuses an {@code actor} who is not an administrator, and pins the tables until {@code view} is closed.
     *
     * @param tableNames empty for the whole cluster
     * @param base the default instance for a full backup
     */
    public ClusterBackup(ReadView view, UserIdentity actor, List<String> tableNames, BackupBase base) {
        CatalogState state = view.getCatalogState();
        this.view = view;
        this.base = base;
        catalog = new CatalogBackup(state);
        catalog.checkAdministrator(actor);
        hasOnlyTables = !tableNames.isEmpty();
        tables = (hasOnlyTables
                        ? tableNames.stream().distinct().map(state::getTable)
                        : state.getTables().stream().filter(table -> !TemporaryNames.isTemporary(table.name())))
                .sorted(comparingLong(TableSnapshot::id))
                .toList();
        checkBase(state, base);
        tables.forEach(table -> view.getTable(table.name()));
    }

    /** Returns the number of rows. A failure leaves {@code output} without a trailer, unless only a table's rows are unreadable. */
    public long writeBackup(OutputStream output) throws IOException {
        BackupWriter writer = new BackupWriter(
                output, BackupWriter.getFormatVersion(catalog.state().getClusterVersion()));
        writer.writeRecord(BackupRecord.newBuilder().setHeader(createHeader()));
        for (StoredCatalog.Search search : hasOnlyTables
                ? List.<StoredCatalog.Search>of()
                : catalog.exportSearches(snapshotMicros).toList()) {
            writer.writeRecord(BackupRecord.newBuilder().setSearch(search));
            trailer.setSearchCount(trailer.getSearchCount() + 1);
        }
        try (TableScans scans = new TableScans(Iterators.transform(tables.iterator(), this::createScan))) {
            for (TableSnapshot table : tables) {
                try (EncodedScan scan = scans.takeScan()) {
                    writeTable(table, scan, writer);
                }
            }
        }
        writer.writeRecord(BackupRecord.newBuilder().setTrailer(trailer));
        return trailer.getRowCount();
    }

    /** A table's id and version identify its rows only within one history of one cluster. */
    private static void checkBase(CatalogState state, BackupBase base) {
        CatalogPosition position = base.getPosition();
        if (!base.getBackupId().isEmpty()
                && !(position.getClusterId().equals(state.getClusterId())
                        && state.getLineage().includesRecord(position.getIncarnation(), position.getLogIndex()))) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the base backup is of another cluster, or has commits that this cluster has lost; take a full backup");
        }
    }

    private BackupRecord.Header.Builder createHeader() {
        CatalogState state = catalog.state();
        BackupBase.Builder identity = BackupBase.newBuilder()
                .setBackupId(UUID.randomUUID().toString())
                .setPosition(state.getLineage().position().toBuilder().setClusterId(state.getClusterId()));
        tables.forEach(table -> identity.putVersionsByTableId(table.id(), table.version()));
        BackupRecord.Header.Builder header = BackupRecord.Header.newBuilder()
                .setSnapshotMicros(snapshotMicros)
                .setIdentity(identity)
                .setBaseBackupId(base.getBackupId())
                .setHasOnlyTables(hasOnlyTables);
        return hasOnlyTables ? header : header.setCatalog(catalog.exportUsersAndIds());
    }

    private void writeTable(TableSnapshot table, EncodedScan scan, BackupWriter writer) throws IOException {
        writer.writeRecord(BackupRecord.newBuilder().setTable(CatalogBackup.exportTable(table)));
        trailer.setTableCount(trailer.getTableCount() + 1);
        writeSeries(table.series(), writer);
        if (base.containsVersionsByTableId(table.id())) {
            writer.writeRecord(
                    BackupRecord.newBuilder().setReplacedKeys(selectRows(table).toMessage()));
        }
        try {
            writeRows(scan, writer);
        } catch (ArimadbException e) {
            if (!TABLE_FAILURE_CODES.contains(e.getCode())) {
                throw e;
            }
            trailer.addFailuresBuilder()
                    .setTableId(table.id())
                    .setTableName(table.name())
                    .setMessage(e.getMessage());
        }
    }

    /** The series keep their ordinals, on which the keys in the table's change log depend. */
    private static void writeSeries(SeriesDictionary series, BackupWriter writer) throws IOException {
        for (int ordinal = 0; ordinal < series.size(); ordinal += SERIES_PER_RECORD) {
            writer.writeRecord(BackupRecord.newBuilder()
                    .setSeries(CatalogMessages.toMessage(
                            series, ordinal, Math.min(series.size(), ordinal + SERIES_PER_RECORD))));
        }
    }

    private ReplacedRows selectRows(TableSnapshot table) {
        if (!base.containsVersionsByTableId(table.id())) {
            return ReplacedRows.ALL;
        }
        long baseVersion = base.getVersionsByTableIdOrThrow(table.id());
        return new ReplacedRows(
                ChangedKeys.findChangedKeys(table, baseVersion), ChangedKeys.findChangedTimes(table, baseVersion));
    }

    private EncodedScan createScan(TableSnapshot table) {
        ReplacedRows rows = selectRows(table);
        if (rows.keys().isEmpty()) {
            return new EncodedScan(List.of());
        }
        ScanRequest request = new ScanRequest(
                table.name(),
                table.schema().listColumnIndexes(),
                rows.keys(),
                rows.createFilters(table.schema()),
                ScanRequest.RowOrder.UNORDERED,
                ScanRequest.NO_LIMIT);
        return new EncodedScan(view.splitScan(request, EncodedScan.THREAD_COUNT));
    }

    private void writeRows(EncodedScan scan, BackupWriter writer) throws IOException {
        for (Optional<EncodedScan.Batch> batch = scan.readBatch(); batch.isPresent(); batch = scan.readBatch()) {
            Blocking.checkInterrupted();
            writer.writeRecord(BackupRecord.newBuilder().setRows(batch.get().bytes()));
            trailer.setRowCount(trailer.getRowCount() + batch.get().rowCount());
        }
    }
}
