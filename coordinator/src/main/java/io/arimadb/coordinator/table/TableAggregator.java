package io.arimadb.coordinator.table;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.TaskGroup;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.table.Aggregates.ColumnAggregates;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.AggregateBlocksRequest;
import io.arimadb.rpc.proto.AggregateBlocksResponse;
import io.arimadb.rpc.proto.BlockAggregate;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.rpc.proto.ColumnAggregate;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnType;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Has the workers aggregate each block, and combines their results. */
final class TableAggregator {
    private static final int BLOCKS_PER_REQUEST = 8;

    /** Requests grow with their tombstones, so that all of them together do not carry blocks times tombstones. */
    private static final int TOMBSTONES_PER_BLOCK = 256;

    private static final int REQUESTS_PER_WORKER = 2;

    private TableAggregator() {}

    /** Aggregates {@code readBlocks}, which come from {@link TableReader#listBlocks}. */
    static Aggregates aggregateRows(TableReader reader, List<BlockEntry> readBlocks, List<Integer> columnIndexes) {
        int groupSize = Math.max(BLOCKS_PER_REQUEST, reader.getHiddenRangeCount() / TOMBSTONES_PER_BLOCK);
        List<List<BlockEntry>> groups = new ArrayList<>();
        Multimaps.asMap(Multimaps.index(readBlocks, block -> Set.copyOf(reader.getReplicas(block))))
                .forEach((_, blocks) -> groups.addAll(Lists.partition(blocks, groupSize)));
        // Interleaves the replica sets, so that all workers are busy at once.
        groups.sort(Comparator.comparing(blocks -> blocks.getFirst().id()));
        int concurrency = REQUESTS_PER_WORKER
                * Math.max(1, reader.getClient().membership().getLiveWorkers().size());
        // In order of block id, so that a floating-point sum does not depend on placement.
        Map<BlockId, BlockAggregate> results = new TreeMap<>();
        TaskGroup.mapConcurrently(groups, concurrency, group -> aggregateGroup(reader, group, columnIndexes))
                .forEach(results::putAll);
        Collection<BlockAggregate> blocks = results.values();
        List<ColumnAggregates> columns = new ArrayList<>();
        for (int columnIndex : columnIndexes) {
            List<ColumnAggregate> parts = blocks.stream()
                    .map(block -> block.getColumns(columns.size()))
                    .filter(part -> part.getValueCount() > 0)
                    .toList();
            columns.add(combineParts(
                    reader.getTable().schema().columns().get(columnIndex).type(), parts));
        }
        return new Aggregates(
                blocks.stream().mapToLong(BlockAggregate::getRowCount).sum(), columns);
    }

    /** Falls back to one request per block, since each replica may lack a different block of the group. */
    private static Map<BlockId, BlockAggregate> aggregateGroup(
            TableReader reader, List<BlockEntry> blocks, List<Integer> columnIndexes) {
        try {
            return reader.getClient()
                    .readReplica(
                            reader.getReplicas(blocks.getFirst()),
                            stub -> aggregateBlocks(stub, reader, blocks, columnIndexes));
        } catch (ArimadbException e) {
            if (!e.isRetryable()) {
                throw e;
            }
            Map<BlockId, BlockAggregate> results = new HashMap<>();
            for (BlockEntry block : blocks) {
                results.putAll(
                        reader.readBlock(block, stub -> aggregateBlocks(stub, reader, List.of(block), columnIndexes)));
            }
            return results;
        }
    }

    private static Map<BlockId, BlockAggregate> aggregateBlocks(
            BlockServiceGrpc.BlockServiceBlockingStub stub,
            TableReader reader,
            List<BlockEntry> blocks,
            List<Integer> columnIndexes) {
        AggregateBlocksResponse response = stub.aggregateBlocks(AggregateBlocksRequest.newBuilder()
                .addAllBlocks(Lists.transform(blocks, BlockEntry::toVisibleBlock))
                .setTombstones(reader.selectTombstones(blocks))
                .addAllColumnIndexes(columnIndexes)
                .setRange(BlockMessages.toMessage(reader.getRange()))
                .build());
        return IntStream.range(0, blocks.size())
                .boxed()
                .collect(Collectors.toMap(index -> blocks.get(index).id(), response::getBlocks));
    }

    private static ColumnAggregates combineParts(ColumnType type, List<ColumnAggregate> parts) {
        long valueCount =
                parts.stream().mapToLong(ColumnAggregate::getValueCount).sum();
        if (valueCount == 0 || type.isStoredAsText()) {
            return new ColumnAggregates(valueCount, null, null, null);
        }
        if (type.isFloatingPoint()) {
            return new ColumnAggregates(
                    valueCount,
                    parts.stream().mapToDouble(ColumnAggregate::getDoubleSum).sum(),
                    parts.stream()
                            .map(ColumnAggregate::getDoubleMin)
                            .min(Double::compare)
                            .orElseThrow(),
                    parts.stream()
                            .map(ColumnAggregate::getDoubleMax)
                            .max(Double::compare)
                            .orElseThrow());
        }
        return new ColumnAggregates(
                valueCount,
                parts.stream()
                        .map(part -> new BigInteger(part.getLongSum().toByteArray()))
                        .reduce(BigInteger.ZERO, BigInteger::add),
                parts.stream().mapToLong(ColumnAggregate::getLongMin).min().orElseThrow(),
                parts.stream().mapToLong(ColumnAggregate::getLongMax).max().orElseThrow());
    }
}
