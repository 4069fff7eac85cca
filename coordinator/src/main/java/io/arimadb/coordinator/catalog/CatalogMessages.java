package io.arimadb.coordinator.catalog;

import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.proto.BlockIdMessage;
import io.arimadb.rpc.proto.KeyRangeMessage;
import io.arimadb.rpc.proto.StoredSchema;
import io.arimadb.rpc.proto.StoredWorker;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.TableSchema;
import java.util.List;

/** Converts between catalog values and their stored messages. */
final class CatalogMessages {
    private CatalogMessages() {}

    static KeyRangeMessage toMessage(KeyRange range) {
        return KeyRangeMessage.newBuilder()
                .setFirstKey(range.firstKey())
                .setLastKey(range.lastKey())
                .build();
    }

    static BlockIdMessage toMessage(BlockId id) {
        return BlockIdMessage.newBuilder()
                .setTransactionId(id.transactionId())
                .setSequence(id.sequence())
                .build();
    }

    static StoredSchema toMessage(TableSchema schema) {
        StoredSchema.Builder message = StoredSchema.newBuilder().setTimeColumnIndex(schema.timeColumnIndex());
        schema.columns()
                .forEach(column -> message.addColumnsBuilder()
                        .setName(column.name())
                        .setTypeCode(column.type().getCode())
                        .setNotNull(column.notNull())
                        .setDeclaredNumeric(column.declaredNumeric()));
        return message.build();
    }

    static StoredWorker toMessage(WorkerEntry worker) {
        return StoredWorker.newBuilder()
                .setId(worker.id())
                .setHost(worker.address().host())
                .setPort(worker.address().port())
                .setDiskId(worker.diskId())
                .setState(worker.state().name())
                .setVersion(worker.version())
                .build();
    }

    static KeyRange toKeyRange(KeyRangeMessage message) {
        return new KeyRange(message.getFirstKey(), message.getLastKey());
    }

    static BlockId toBlockId(BlockIdMessage message) {
        return new BlockId(message.getTransactionId(), message.getSequence());
    }

    static BlockEntry toBlockEntry(WrittenBlock message, CommitOrder commitOrder) {
        return new BlockEntry(
                toBlockId(message.getId()),
                message.getRowCount(),
                message.getByteCount(),
                toKeyRange(message.getKeyRange()),
                commitOrder);
    }

    static TableSchema toSchema(StoredSchema message) {
        List<Column> columns = message.getColumnsList().stream()
                .map(column -> new Column(
                        column.getName(),
                        ColumnType.fromCode(column.getTypeCode()),
                        column.getNotNull(),
                        column.getDeclaredNumeric()))
                .toList();
        return new TableSchema(columns, message.getTimeColumnIndex());
    }

    static WorkerEntry toWorker(StoredWorker message) {
        return new WorkerEntry(
                message.getId(),
                new NodeAddress(message.getHost(), message.getPort()),
                message.getDiskId(),
                WorkerState.valueOf(message.getState()),
                message.getVersion());
    }
}
