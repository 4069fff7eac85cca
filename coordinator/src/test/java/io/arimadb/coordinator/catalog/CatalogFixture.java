package io.arimadb.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.TableSchema;
import java.util.List;

/** Short forms of catalog commands, for tests that need no workers. */
public final class CatalogFixture {
    public static final UserIdentity ADMINISTRATOR = UserIdentity.FIRST_ADMINISTRATOR;
    public static final TableSchema SCHEMA = new TableSchema(
            List.of(
                    new Column("ts", ColumnType.BIGINT),
                    new Column("value", ColumnType.DOUBLE_PRECISION, true, true),
                    new Column("note", ColumnType.TEXT)),
            0);

    private final Catalog catalog;
    private int lastBlockSequence;

    public CatalogFixture(Catalog catalog) {
        this.catalog = catalog;
    }

    public static void assertRefused(ErrorCode expectedCode, String expectedText, Runnable call) {
        assertThatThrownBy(call::run)
                .hasMessageContaining(expectedText)
                .hasFieldOrPropertyWithValue("code", expectedCode);
    }

    @CanIgnoreReturnValue
    public UserIdentity createUser(String name) {
        User user = User.create(name, "verifier", false);
        catalog.execute(CatalogCommands.createUser(ADMINISTRATOR, user));
        return user.identity();
    }

    public void createTable(UserIdentity owner, String name) {
        commitStatements(owner, TableStatements.createTable(name, SCHEMA));
    }

    /** Appends one block that has a row for each key. */
    public void appendRows(String tableName, long firstKey, long lastKey) {
        commitStatements(
                ADMINISTRATOR,
                TableStatements.appendBlocks(
                        catalog.read().getTable(tableName), List.of(createBlock(firstKey, lastKey))));
    }

    public void dropTable(String name) {
        commitStatements(ADMINISTRATOR, TableStatements.dropTable(catalog.read().getTable(name)));
    }

    long beginTransaction() {
        return catalog.execute(CatalogCommands.beginTransaction());
    }

    void commitStatements(UserIdentity actor, TableStatement... statements) {
        catalog.execute(CatalogCommands.commitTransaction(beginTransaction(), actor, List.of(statements)));
    }

    /** Returns a block of the next transaction, on workers 1 and 2. */
    WrittenBlock createBlock(long firstKey, long lastKey) {
        BlockId id = new BlockId(catalog.read().transactions.lastId() + 1, ++lastBlockSequence);
        return WrittenBlock.newBuilder()
                .setId(BlockMessages.toMessage(id))
                .setRowCount(Math.toIntExact(lastKey - firstKey + 1))
                .setByteCount(100)
                .setKeyRange(BlockMessages.toMessage(new KeyRange(firstKey, lastKey)))
                .addAllReplicaWorkerIds(List.of(1, 2))
                .build();
    }

    public long submitSearch(UserIdentity owner, String tableName) {
        return catalog.execute(CatalogCommands.submitSearch(SearchDefinition.newBuilder()
                .setOwner(owner.name())
                .setOwnerId(owner.id())
                .setTableName(tableName)
                .setTableId(catalog.read().getTable(tableName).id())
                .addOrders("(1,0,0)")
                .addOrders("(0,0,1)")
                .build()));
    }

    /** Replaces the blocks of the table by one, and returns the ids of the former. */
    public List<BlockId> compactTable(String tableName, long firstKey, long lastKey) {
        TableSnapshot table = catalog.read().getTable(tableName);
        WrittenBlock block = createBlock(firstKey, lastKey);
        List<BlockId> removedIds = List.copyOf(table.blocksById().keySet());
        catalog.execute(CatalogCommands.replaceBlocks(beginTransaction(), table, removedIds, List.of(block)));
        return removedIds;
    }
}
