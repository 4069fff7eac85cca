package io.arimadb.coordinator.backup;

import io.arimadb.coordinator.catalog.CatalogRestore;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.rpc.proto.BackupRecord;
import io.arimadb.rpc.proto.StoredCatalog;
import io.arimadb.rpc.proto.StoredTable;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.codec.RowBatchCodec;
import java.io.IOException;
import java.io.InputStream;

/** Loads a backup in one transaction. Its rows are written as any others, so they get new blocks and placements. */
public final class ClusterRestore {
    private final BackupReader reader;
    private final Transaction transaction;
    private final StoredCatalog.Builder catalog;
    private long rowCount;

    /** {@code transaction} must have no statements. The caller closes it. */
    public ClusterRestore(InputStream input, Transaction transaction) throws IOException {
        reader = new BackupReader(input);
        this.transaction = transaction;
        catalog = reader.getHeader().getCatalog().toBuilder();
    }

    /** Commits once the whole backup is read and verified, and returns the number of rows. */
    public long restoreBackup() throws IOException {
        BackupRecord record = reader.readRecord();
        for (; record.hasSearch(); record = reader.readRecord()) {
            catalog.addSearches(record.getSearch());
        }
        while (record.hasTable()) {
            record = restoreTable(record.getTable());
        }
        BackupRecord.Trailer expected = BackupRecord.Trailer.newBuilder()
                .setTableCount(catalog.getTablesCount())
                .setRowCount(rowCount)
                .setSearchCount(catalog.getSearchesCount())
                .build();
        reader.checkIntact(
                record.hasTrailer() && record.getTrailer().equals(expected), "the trailer does not match the records");
        transaction.commitRestore(catalog.build());
        return rowCount;
    }

    /** Returns the record after the table's rows. */
    private BackupRecord restoreTable(StoredTable definition) throws IOException {
        catalog.addTables(definition);
        TableSnapshot table = CatalogRestore.createEmptyTable(definition);
        transaction.createRestoredTable(table);
        BackupRecord record = reader.readRecord();
        for (; record.hasRows(); record = reader.readRecord()) {
            RowBatch rows = RowBatchCodec.decode(record.getRows().toByteArray());
            reader.checkIntact(
                    rows.getColumnTypes().equals(table.schema().getColumnTypes()),
                    "rows do not have their table's column types");
            transaction.append(table.name(), rows);
            rowCount += rows.getRowCount();
        }
        return record;
    }
}
