package io.arimadb.coordinator.backup;

import com.google.protobuf.ByteString;
import io.arimadb.common.Blocking;
import io.arimadb.coordinator.catalog.CatalogBackup;
import io.arimadb.coordinator.catalog.CatalogMessages;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.RowCursor;
import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.rpc.proto.BackupRecord;
import io.arimadb.rpc.proto.StoredCatalog;
import io.arimadb.rpc.proto.StoredTable;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.codec.RowBatchCodec;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.stream.IntStream;

/** Writes one snapshot of all tables, users and searches. It streams the visible rows, and copies no block file. */
public final class ClusterBackup {
    private static final int SERIES_PER_RECORD = 1 << 14;

    private final ReadView view;
    private final CatalogBackup catalog;
    private final long snapshotMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());

    /** Refuses an {@code actor} who is not an administrator, and pins every table until {@code view} is closed. */
    public ClusterBackup(ReadView view, UserIdentity actor) {
        this.view = view;
        catalog = new CatalogBackup(view.getCatalogState());
        catalog.checkAdministrator(actor);
        catalog.state().getTables().forEach(table -> view.getTable(table.name()));
    }

    /** Returns the number of rows. A failure leaves {@code output} without a trailer. */
    public long writeBackup(OutputStream output) throws IOException {
        BackupWriter writer = new BackupWriter(output);
        writer.writeRecord(BackupRecord.newBuilder()
                .setHeader(BackupRecord.Header.newBuilder()
                        .setSnapshotMicros(snapshotMicros)
                        .setCatalog(catalog.exportUsersAndIds())));
        BackupRecord.Trailer.Builder trailer = BackupRecord.Trailer.newBuilder();
        for (StoredCatalog.Search search :
                catalog.exportSearches(snapshotMicros).toList()) {
            writer.writeRecord(BackupRecord.newBuilder().setSearch(search));
            trailer.setSearchCount(trailer.getSearchCount() + 1);
        }
        for (StoredTable table : catalog.exportTables().toList()) {
            writer.writeRecord(BackupRecord.newBuilder().setTable(table));
            writeSeries(catalog.state().getTable(table.getName()).series(), writer);
            trailer.setTableCount(trailer.getTableCount() + 1)
                    .setRowCount(trailer.getRowCount() + writeRows(table, writer));
        }
        writer.writeRecord(BackupRecord.newBuilder().setTrailer(trailer));
        return trailer.getRowCount();
    }

    /** The series keep their ordinals, on which the keys in the table's change log depend. */
    private static void writeSeries(SeriesDictionary series, BackupWriter writer) throws IOException {
        for (int ordinal = 0; ordinal < series.size(); ordinal += SERIES_PER_RECORD) {
            writer.writeRecord(BackupRecord.newBuilder()
                    .setSeries(CatalogMessages.toMessage(
                            series, ordinal, Math.min(series.size(), ordinal + SERIES_PER_RECORD))));
        }
    }

    private long writeRows(StoredTable table, BackupWriter writer) throws IOException {
        ScanRequest request = new ScanRequest(
                table.getName(),
                IntStream.range(0, table.getSchema().getColumnsCount()).boxed().toList(),
                KeyRange.ALL,
                ScanRequest.RowOrder.UNORDERED,
                ScanRequest.NO_LIMIT);
        long rowCount = 0;
        try (RowCursor scan = view.scanRows(request)) {
            for (RowBatch rows = scan.readBatch(); rows != null; rows = scan.readBatch()) {
                Blocking.checkInterrupted();
                writer.writeRecord(BackupRecord.newBuilder().setRows(ByteString.copyFrom(RowBatchCodec.encode(rows))));
                rowCount += rows.getRowCount();
            }
        }
        return rowCount;
    }
}
