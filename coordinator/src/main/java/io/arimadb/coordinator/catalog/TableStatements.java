package io.arimadb.coordinator.catalog;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.SeriesIds;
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

    /** Appends the rows that the preceding deletes cover but must keep, which needs no other privilege than they do. */
    public static TableStatement appendRewrittenBlocks(TableSnapshot table, List<WrittenBlock> blocks) {
        return startStatement(table)
                .setAppend(
                        TableStatement.Append.newBuilder().addAllBlocks(blocks).setIsRewrite(true))
                .build();
    }

    public static TableStatement addSeries(TableSnapshot table, SeriesIds ids) {
        return startStatement(table).setAddSeries(ids).build();
    }

    /** Returns ranges that cover the keys that an append, delete, truncate or drop changes. */
    public static List<KeyRange> listChangedRanges(TableStatement statement) {
        if (!statement.hasAppend()) {
            return List.of(statement.hasDelete() ? BlockMessages.fromMessage(statement.getDelete()) : KeyRange.ALL);
        }
        return statement.getAppend().getBlocksList().stream()
                .map(block -> block.getOccupiedRangesCount() > 0
                        ? block.getOccupiedRangesList()
                        : List.of(block.getKeyRange()))
                .flatMap(List::stream)
                .map(BlockMessages::fromMessage)
                .toList();
    }

    /** Deletes the rows in {@code range} that earlier commits and earlier statements wrote. */
    public static TableStatement deleteRange(TableSnapshot table, KeyRange range) {
        return startStatement(table).setDelete(BlockMessages.toMessage(range)).build();
    }

    /** Makes an append, delete, truncate or drop fail if the change log has one of its keys after {@code snapshotVersion}. */
    public static TableStatement withSnapshotVersion(TableStatement statement, long snapshotVersion) {
        return statement.toBuilder().setSnapshotVersion(snapshotVersion).build();
    }

    public static ArimadbException createConflictError(String tableName) {
        return new ArimadbException(
                ErrorCode.SERIALIZATION_FAILURE,
                "a concurrent transaction wrote to table \"%s\" in a time range that this one deletes or changes; nothing was changed, so retry"
                        .formatted(tableName));
    }

    public static ArimadbException createDropError(String tableName) {
        return new ArimadbException(
                ErrorCode.SERIALIZATION_FAILURE,
                "table \"%s\" was dropped by a concurrent transaction".formatted(tableName));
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
