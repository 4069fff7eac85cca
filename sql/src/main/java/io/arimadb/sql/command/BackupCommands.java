package io.arimadb.sql.command;

import com.google.protobuf.InvalidProtocolBufferException;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.backup.ClusterBackup;
import io.arimadb.coordinator.backup.ClusterRestore;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogBackup;
import io.arimadb.coordinator.catalog.CatalogRestore;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.TableService;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.rpc.proto.BackupBase;
import io.arimadb.sql.pgcatalog.PgCatalog;
import io.arimadb.sql.protocol.ClientChannel;
import io.arimadb.sql.protocol.CopyInputStream;
import io.arimadb.sql.protocol.CopyOutputStream;
import io.arimadb.sql.statement.Statement;
import io.arimadb.storage.CorruptDataException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Base64;

/** Runs BACKUP and RESTORE, which carry a backup file as COPY data. Each has a transaction of its own. */
public record BackupCommands(Catalog catalog, TableService tables, UserIdentity user, ClientChannel channel) {
    private static final int MESSAGE_BYTES = 32 << 10;

    public String sendBackup(Statement.Backup statement) {
        try (Transaction transaction = tables.begin(user);
                ReadView view = transaction.openView()) {
            ClusterBackup backup =
                    new ClusterBackup(view, user, statement.tableNames(), decodeBase(statement.encodedBase()));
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

    public String receiveBackup(Statement.Restore statement) {
        if (statement.hasOnlyTables()) {
            new CatalogBackup(catalog.read()).checkAdministrator(user);
        } else {
            CatalogRestore.checkRestorable(catalog.read(), user);
        }
        try (Transaction transaction = tables.begin(user)) {
            ClusterRestore restore = new ClusterRestore(new CopyInputStream(channel.startCopyIn(true, 0)), transaction);
            return "COPY "
                    + (statement.hasOnlyTables()
                            ? restore.restoreTables(PgCatalog::checkRestoredTableName)
                            : restore.restoreBackup());
        } catch (IOException e) {
            throw new CorruptDataException("the backup has a malformed record", e);
        }
    }

    private static BackupBase decodeBase(String encodedBase) {
        try {
            return BackupBase.parseFrom(Base64.getDecoder().decode(encodedBase));
        } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "SINCE does not describe a backup; use arimadb backup --since FILE",
                    e);
        }
    }
}
