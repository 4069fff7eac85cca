package io.arimadb.coordinator.catalog;

import com.google.common.collect.Lists;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.StoredGrant;
import io.arimadb.rpc.proto.StoredSchema;
import io.arimadb.rpc.proto.StoredWorker;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.TableSchema;
import java.util.Collection;
import java.util.List;
import org.pcollections.PSortedSet;
import org.pcollections.TreePSet;

/** Converts between catalog values and their stored messages. */
public final class CatalogMessages {
    private CatalogMessages() {}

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
                .setZone(worker.zone())
                .setDiskId(worker.diskId())
                .setState(worker.state().name())
                .setVersion(worker.version())
                .setZoneVersion(worker.zoneVersion())
                .build();
    }

    static List<StoredGrant> toMessages(Collection<Grant> grants) {
        return grants.stream()
                .map(grant -> StoredGrant.newBuilder()
                        .setGrantee(grant.grantee())
                        .setPrivilege(grant.privilege().name())
                        .build())
                .toList();
    }

    static PSortedSet<Grant> toGrants(List<StoredGrant> messages) {
        return TreePSet.from(Lists.transform(
                messages, message -> new Grant(message.getGrantee(), Privilege.valueOf(message.getPrivilege()))));
    }

    public static BlockEntry toBlockEntry(WrittenBlock message, CommitOrder commitOrder) {
        return new BlockEntry(
                BlockMessages.fromMessage(message.getId()),
                message.getRowCount(),
                message.getByteCount(),
                BlockMessages.fromMessage(message.getKeyRange()),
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
                message.getZone(),
                message.getDiskId(),
                WorkerState.valueOf(message.getState()),
                message.getVersion(),
                message.getZoneVersion());
    }
}
