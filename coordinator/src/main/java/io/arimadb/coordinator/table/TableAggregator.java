package io.arimadb.coordinator.table;

import com.google.common.collect.Lists;
import io.arimadb.common.DecimalSums;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.table.Aggregates.ColumnAggregates;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.AggregateBlocksRequest;
import io.arimadb.rpc.proto.BlockAggregate;
import io.arimadb.rpc.proto.ColumnAggregate;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.ColumnType;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/** Has the workers aggregate each block, and combines their results. */
final class TableAggregator {
    private TableAggregator() {}

    /** Aggregates {@code readBlocks}, which come from {@link TableReader#listBlocks}. */
    static Aggregates aggregateRows(
            TableReader reader, List<BlockEntry> readBlocks, List<ColumnFilter> filters, List<Integer> columnIndexes) {
        AggregateBlocksRequest template = AggregateBlocksRequest.newBuilder()
                .addAllColumnIndexes(columnIndexes)
                .setKeyCodec(BlockMessages.toMessage(reader.getTable().schema().getKeyCodec()))
                .addAllFilters(Lists.transform(filters, BlockMessages::toMessage))
                .setRange(BlockMessages.toMessage(reader.getRange()))
                .build();
        // In the order of the blocks, so that a floating-point sum does not depend on placement.
        List<BlockAggregate> blocks = AggregationJob.aggregateBlocks(reader, readBlocks, template);
        List<ColumnAggregates> columns = new ArrayList<>();
        for (int columnIndex : columnIndexes) {
            List<ColumnAggregate> parts = blocks.stream()
                    .map(block -> block.getColumns(columns.size()))
                    .filter(part -> part.getValueCount() > 0)
                    .toList();
            columns.add(combineParts(reader.getTable().schema().columns().get(columnIndex), parts));
        }
        return new Aggregates(
                blocks.stream().mapToLong(BlockAggregate::getRowCount).sum(), columns);
    }

    private static ColumnAggregates combineParts(Column column, List<ColumnAggregate> parts) {
        ColumnType type = column.type();
        long valueCount =
                parts.stream().mapToLong(ColumnAggregate::getValueCount).sum();
        if (valueCount == 0 || type.isStoredAsText()) {
            return new ColumnAggregates(valueCount, null, null, null);
        }
        if (type.isFloatingPoint()) {
            double sum =
                    parts.stream().mapToDouble(ColumnAggregate::getDoubleSum).sum();
            double magnitudeSum = parts.stream()
                    .mapToDouble(ColumnAggregate::getDoubleMagnitudeSum)
                    .sum();
            return new ColumnAggregates(
                    valueCount,
                    column.declaredNumeric() ? DecimalSums.removeBinaryError(sum, magnitudeSum) : sum,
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
