package io.arimadb.coordinator.catalog;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.primitives.UnsignedBytes;
import com.google.protobuf.ByteString;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.SeriesIds;
import io.arimadb.rpc.proto.StoredGrant;
import io.arimadb.rpc.proto.StoredSchema;
import io.arimadb.rpc.proto.StoredWorker;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.PrimaryKey;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeRange;
import io.arimadb.storage.TimeResolution;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedSet;
import org.pcollections.TreePSet;

/** Converts between catalog values and their stored messages. */
public final class CatalogMessages {
    /** This many ids of any length fit in a segment of a dictionary. */
    static final int MAX_COPIED_ID_COUNT = (int) Math.min(
            1 << 18,
            SeriesDictionary.MAX_SEGMENT_BYTES
                    / (SeriesDictionary.MAX_ID_BYTES + SeriesDictionary.MAX_OVERHEAD_BYTES_PER_ID));

    private CatalogMessages() {}

    static StoredSchema toMessage(TableSchema schema) {
        StoredSchema.Builder message = StoredSchema.newBuilder().setTimeColumnIndex(schema.timeColumnIndex());
        schema.columns()
                .forEach(column -> message.addColumnsBuilder()
                        .setName(column.name())
                        .setTypeCode(column.type().getCode())
                        .setNotNull(column.notNull())
                        .setDeclaredNumeric(column.declaredNumeric()));
        PrimaryKey key = schema.primaryKey();
        if (key != null) {
            message.getPrimaryKeyBuilder()
                    .setSeriesColumnIndex(key.seriesColumnIndex())
                    .setTimeResolution(key.resolution().name());
        }
        return message.build();
    }

    /** Returns the ids of the ordinals from {@code startOrdinal} to before {@code endOrdinal}. */
    public static SeriesIds toMessage(SeriesDictionary series, int startOrdinal, int endOrdinal) {
        return toSeriesIds(IntStream.range(startOrdinal, endOrdinal).mapToObj(series::getEncodedId));
    }

    public static SeriesIds toSeriesIds(Stream<byte[]> encodedIds) {
        ByteString.Output output = ByteString.newOutput();
        encodedIds.forEachOrdered(id -> {
            output.write(UnsignedBytes.checkedCast(id.length));
            output.write(id, 0, id.length);
        });
        return SeriesIds.newBuilder().setIds(output.toByteString()).build();
    }

    /** Returns {@code series} with the ids of {@code message}. Only a part of them is on the heap as arrays at a time. */
    public static SeriesDictionary addSeries(SeriesDictionary series, SeriesIds message) {
        SeriesDictionary extended = series;
        for (Iterator<byte[]> input = iterateIds(message); input.hasNext(); ) {
            extended = extended.plus(ImmutableList.copyOf(Iterators.limit(input, MAX_COPIED_ID_COUNT)));
        }
        return extended;
    }

    /** Returns the results of {@link SeriesDictionary#encodeId}. */
    static Iterator<byte[]> iterateIds(SeriesIds message) {
        ByteString ids = message.getIds();
        return new AbstractIterator<>() {
            private int offset;

            @Override
            protected byte @Nullable [] computeNext() {
                if (offset == ids.size()) {
                    return endOfData();
                }
                int startOffset = offset + 1;
                offset = startOffset + Byte.toUnsignedInt(ids.byteAt(offset));
                return ids.substring(startOffset, offset).toByteArray();
            }
        };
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
                .setWasDecommissionedLive(worker.wasDecommissionedLive())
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
                commitOrder,
                message.hasOrdinals() ? BlockMessages.fromMessage(message.getOrdinals()) : KeyRange.ALL,
                message.hasTimes() ? BlockMessages.toTimeRange(message.getTimes()) : TimeRange.ALL);
    }

    /** Returns {@code block}, whose rows come from {@code sources}, with their times if those are known. */
    public static WrittenBlock inheritTimes(WrittenBlock block, List<BlockEntry> sources) {
        return sources.stream()
                .map(BlockEntry::times)
                .reduce(TimeRange::span)
                .filter(times -> !times.equals(TimeRange.ALL))
                .map(times -> block.toBuilder()
                        .setTimes(BlockMessages.toTimeMessage(times))
                        .build())
                .orElse(block);
    }

    static TableSchema toSchema(StoredSchema message) {
        List<Column> columns = message.getColumnsList().stream()
                .map(column -> new Column(
                        column.getName(),
                        ColumnType.fromCode(column.getTypeCode()),
                        column.getNotNull(),
                        column.getDeclaredNumeric()))
                .toList();
        StoredSchema.PrimaryKey key = message.getPrimaryKey();
        return new TableSchema(
                columns,
                message.getTimeColumnIndex(),
                message.hasPrimaryKey()
                        ? new PrimaryKey(key.getSeriesColumnIndex(), TimeResolution.valueOf(key.getTimeResolution()))
                        : null);
    }

    static WorkerEntry toWorker(StoredWorker message) {
        return new WorkerEntry(
                message.getId(),
                new NodeAddress(message.getHost(), message.getPort()),
                message.getZone(),
                message.getDiskId(),
                WorkerState.valueOf(message.getState()),
                message.getVersion(),
                message.getZoneVersion(),
                message.getWasDecommissionedLive());
    }
}
