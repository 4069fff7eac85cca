package io.arimadb.coordinator.catalog;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.SeriesIds;
import io.arimadb.rpc.proto.StoredView;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeRange;
import java.util.ArrayList;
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
        schema.checkColumnCount();
        return TableStatement.newBuilder()
                .setTableName(name)
                .setCreate(CatalogMessages.toMessage(schema))
                .build();
    }

    /** See {@link TableIdentity#searchIdentity}. */
    public static TableStatement createTable(String name, TableSchema schema, long searchIdentity) {
        return createTable(name, schema).toBuilder()
                .setSearchIdentity(searchIdentity)
                .build();
    }

    public static TableStatement dropTable(TableSnapshot table) {
        return startStatement(table).setDrop(true).build();
    }

    public static TableStatement renameTable(TableSnapshot table, String newName) {
        return startStatement(table).setRenameTo(newName).build();
    }

    /** Drops {@code table} in favor of a table of the same transaction, which has the same rows and keys, and more columns. */
    public static TableStatement replaceTable(TableSnapshot table, String successorName) {
        return startStatement(table)
                .setDrop(true)
                .setSuccessorName(successorName)
                .build();
    }

    /** Returns whether {@code statement} gives a table another name, so that statements of different names can be of one table. */
    public static boolean changesName(TableStatement statement) {
        return statement.hasRenameTo() || !statement.getSuccessorName().isEmpty();
    }

    /** The catalog sets the owner of {@code view}. */
    public static TableStatement createView(StoredView view, boolean mayReplace) {
        TableStatement.Builder statement = TableStatement.newBuilder().setTableName(view.getName());
        return (mayReplace ? statement.setReplaceView(view) : statement.setCreateView(view)).build();
    }

    public static TableStatement dropView(String name) {
        return TableStatement.newBuilder().setTableName(name).setDropView(true).build();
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
        if (statement.hasAppend()) {
            return statement.getAppend().getBlocksList().stream()
                    .flatMap(block -> listOccupiedRanges(block).stream())
                    .toList();
        }
        List<KeyRange> ranges = new ArrayList<>(1 + statement.getDeletedKeyStepsCount() / 2);
        ranges.add(statement.hasDelete() ? BlockMessages.fromMessage(statement.getDelete()) : KeyRange.ALL);
        for (int index = 0; index < statement.getDeletedKeyStepsCount(); index += 2) {
            long firstKey = ranges.getLast().lastKey() + statement.getDeletedKeySteps(index);
            ranges.add(new KeyRange(firstKey, firstKey + statement.getDeletedKeySteps(index + 1)));
        }
        return ranges;
    }

    /** Returns a range that encloses the times that {@code statement} changes. With one series, the keys say more. */
    public static TimeRange findChangedTimes(TableStatement statement, KeyCodec codec) {
        if (!statement.hasAppend() || !codec.isPacked()) {
            return findTimes(listChangedRanges(statement), codec);
        }
        return statement.getAppend().getBlocksList().stream()
                .map(block -> block.hasTimes()
                        ? BlockMessages.toTimeRange(block.getTimes())
                        : findTimes(listOccupiedRanges(block), codec))
                .reduce(TimeRange::span)
                .orElse(TimeRange.ALL);
    }

    /** Returns a range that encloses the times of {@code ranges}, which is not empty; all times with one series. */
    public static TimeRange findTimes(List<KeyRange> ranges, KeyCodec codec) {
        return codec.isPacked()
                ? ranges.stream()
                        .map(codec::decodeRange)
                        .reduce(TimeRange::span)
                        .orElseThrow()
                : TimeRange.ALL;
    }

    private static List<KeyRange> listOccupiedRanges(WrittenBlock block) {
        return Lists.transform(
                block.getOccupiedRangesCount() > 0 ? block.getOccupiedRangesList() : List.of(block.getKeyRange()),
                BlockMessages::fromMessage);
    }

    /** As {@link #deleteRange} for each range of {@code keys}, which is not empty, in one statement of a few bytes for each. */
    public static TableStatement deleteRanges(TableSnapshot table, KeyRangeSet keys) {
        List<KeyRange> ranges = keys.ranges();
        TableStatement.Builder statement = deleteRange(table, ranges.getFirst()).toBuilder();
        for (int index = 1; index < ranges.size(); index++) {
            statement
                    .addDeletedKeySteps(
                            ranges.get(index).firstKey() - ranges.get(index - 1).lastKey())
                    .addDeletedKeySteps(
                            ranges.get(index).lastKey() - ranges.get(index).firstKey());
        }
        return statement.build();
    }

    /** Records in the first delete of a DELETE, UPDATE or upsert that they remove {@code rowCount} rows from the state in which its table has {@code countedVersion}. */
    public static TableStatement withRemovedRows(TableStatement delete, long rowCount, long countedVersion) {
        return delete.toBuilder()
                .setRemovedRows(TableStatement.RemovedRows.newBuilder()
                        .setRowCount(rowCount)
                        .setCountedVersion(countedVersion))
                .build();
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
                "table \"%s\" was dropped or altered by a concurrent transaction".formatted(tableName));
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
