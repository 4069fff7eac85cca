package io.arimadb.coordinator.catalog;

import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.TableSchema;
import java.util.Collection;
import java.util.List;

/**
 * Creates the statements of a transaction. A {@code table} comes from {@link CatalogState#previewStatements}, so that it
 * can be one that the transaction created. If another transaction drops it first, the commit fails with {@code
 * SERIALIZATION_FAILURE}.
 */
public final class TableStatements {
    private TableStatements() {}

    public static TableStatement createTable(String name, TableSchema schema) {
        return TableStatement.newBuilder()
                .setTableName(name)
                .setCreate(CatalogMessages.toMessage(schema))
                .build();
    }

    public static TableStatement dropTable(TableSnapshot table) {
        return startStatement(table).setDrop(true).build();
    }

    public static TableStatement truncateTable(TableSnapshot table) {
        return startStatement(table).setTruncate(true).build();
    }

    public static TableStatement appendBlocks(TableSnapshot table, List<WrittenBlock> blocks) {
        return startStatement(table)
                .setAppend(TableStatement.Append.newBuilder().addAllBlocks(blocks))
                .build();
    }

    /** Deletes the rows in {@code range} that earlier commits and earlier statements wrote. */
    public static TableStatement deleteRange(TableSnapshot table, KeyRange range) {
        return startStatement(table).setDelete(BlockMessages.toMessage(range)).build();
    }

    /** Like {@link #deleteRange(TableSnapshot, KeyRange)}, but fails if {@code range} changed after {@code snapshotVersion}, unless that is 0. */
    public static TableStatement deleteRange(TableSnapshot table, KeyRange range, long snapshotVersion) {
        return deleteRange(table, range).toBuilder()
                .setSnapshotVersion(snapshotVersion)
                .build();
    }

    /** Only the table's owner and administrators may change its grants. A grant to the owner has no effect. */
    public static TableStatement changeGrants(
            CatalogState state, String tableName, Collection<Grant> grants, boolean isGranted) {
        TableStatement.Grants.Builder message =
                TableStatement.Grants.newBuilder().addAllGrants(CatalogMessages.toMessages(grants));
        message.getGrantsBuilderList()
                .forEach(grant -> state.findUser(grant.getGrantee())
                        .ifPresent(
                                grantee -> grant.setGranteeId(grantee.identity().id())));
        TableStatement.Builder statement = startStatement(state.getTable(tableName));
        return (isGranted ? statement.setGrant(message) : statement.setRevoke(message)).build();
    }

    private static TableStatement.Builder startStatement(TableSnapshot table) {
        return TableStatement.newBuilder().setTableName(table.name()).setTableId(table.id());
    }
}
