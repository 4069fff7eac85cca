package io.arimadb.sql.command;

import io.arimadb.coordinator.backup.ClusterBackup;
import io.arimadb.coordinator.backup.ClusterRestore;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogRestore;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.TableService;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.sql.protocol.ClientChannel;
import io.arimadb.sql.protocol.CopyInputStream;
import io.arimadb.sql.protocol.CopyOutputStream;
import io.arimadb.storage.CorruptDataException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** Runs BACKUP and RESTORE, which carry a backup file as COPY data. Each has a transaction of its own. */
public record BackupCommands(Catalog catalog, TableService tables, UserIdentity user, ClientChannel channel) {
    private static final int MESSAGE_BYTES = 32 << 10;

    public String sendBackup() {
        try (Transaction transaction = tables.begin(user);
                ReadView view = transaction.openView()) {
            ClusterBackup backup = new ClusterBackup(view, user);
            channel.startCopyOut(true, 0);
            OutputStream output = new BufferedOutputStream(new CopyOutputStream(channel.writer()), MESSAGE_BYTES);
            long rowCount = backup.writeBackup(output);
            // Not closed after a failure, which must end the COPY with an error.
            output.close();
            return "COPY " + rowCount;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public String receiveBackup() {
        CatalogRestore.checkRestorable(catalog.read(), user);
        try (Transaction transaction = tables.begin(user)) {
            return "COPY "
                    + new ClusterRestore(new CopyInputStream(channel.startCopyIn(true, 0)), transaction)
                            .restoreBackup();
        } catch (IOException e) {
            throw new CorruptDataException("the backup has a malformed record", e);
        }
    }
}
