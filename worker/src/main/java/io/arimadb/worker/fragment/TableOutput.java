package io.arimadb.worker.fragment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.arimadb.expression.copy.RowAssembler;
import io.arimadb.expression.vector.BatchBuilder;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.fragment.KeyBoundsMessages;
import io.arimadb.rpc.proto.BlockOutput;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.FragmentTaskResult;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.KeyBounds;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.KeyValueSorter;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.block.BlockEncoder;
import io.arimadb.storage.block.EncodedBlock;
import io.arimadb.worker.fragment.operator.TaskMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes a {@link BlockOutput}: the rows, as replicated blocks that the coordinator may then add to its transaction. */
final class TableOutput implements TaskOutput {
    /** Above the target of other writers, so that a copy of one of their blocks leaves no small remainder. */
    private static final int MAX_BUFFER_BYTES = BlockEncoder.TARGET_BYTE_SIZE / 8 * 9;

    private static final int MAX_COVER_RANGE_COUNT = 16;

    private final BiFunction<EncodedBlock, BlockTarget, WrittenBlock> writer;
    private final BlockOutput message;
    private final FragmentTaskResult.Builder result = FragmentTaskResult.newBuilder();
    private final List<PendingBlock> pendingBlocks = new ArrayList<>();
    private final BatchBuilder rows = new BatchBuilder(MAX_BUFFER_BYTES);

    private final @Nullable SeriesKeys series;
    private final @Nullable SeriesLookup lookup;

    /** Bounds the buffered texts in a block. Rows that share a string in memory each store it, once the sort has separated them. */
    private long storedTextBytes;

    private record PendingBlock(EncodedBlock block, BlockTarget target, KeyRangeSet occupiedKeys, KeyBounds bounds) {}

    /**
     * @param series null if the table has no series column
     * @param hasIds whether that column has ids, as opposed to their indexes
     */
    TableOutput(
            BiFunction<EncodedBlock, BlockTarget, WrittenBlock> writer,
            BlockOutput message,
            @Nullable SeriesKeys series,
            boolean hasIds) {
        this.writer = writer;
        this.message = message;
        this.series = series;
        lookup = series != null && hasIds ? new SeriesLookup(series) : null;
    }

    /** The rows, their sorted keys and the encoded block. */
    @Override
    public long estimateBytes() {
        return (long) TaskMemory.BUFFER_FACTOR * MAX_BUFFER_BYTES + estimateFixedBytes();
    }

    @Override
    public long estimateFixedBytes() {
        return (series == null ? 0 : series.estimateBytes()) + (lookup == null ? 0 : lookup.estimateBytes());
    }

    @Override
    public long getRowBytes() {
        return rows.getByteCount();
    }

    @Override
    public void acceptBatch(VectorBatch batch) {
        new TreeMap<>(message.getRequiredColumnsMap()).forEach((index, name) -> {
            ValueVector column = batch.getColumn(index);
            if (column.hasNulls() && IntStream.range(0, batch.getRowCount()).anyMatch(column::isNull)) {
                throw RowAssembler.createNullError(name);
            }
        });
        VectorBatch indexed = lookup == null ? batch : lookup.replaceIds(batch);
        VectorBatch stored = series == null || indexed == null ? indexed : series.encodeKeys(indexed);
        if (stored != null) {
            // The texts of a scan's batch can exceed a block.
            int sliceRowCount = hasTexts(stored) ? VectorBatch.TARGET_ROW_COUNT : stored.getRowCount();
            for (int start = 0; start < stored.getRowCount(); start += sliceRowCount) {
                bufferRows(stored.sliceRows(start, Math.min(stored.getRowCount(), start + sliceRowCount)));
            }
        } else {
            requireNonNull(series).findInvalidTime().ifPresent(result::setInvalidTime);
        }
    }

    private boolean hasTexts(VectorBatch batch) {
        return (series != null && series.getMaxIdBytes() > Long.BYTES)
                || IntStream.range(0, batch.getColumnCount())
                        .anyMatch(index -> batch.getColumn(index).isText());
    }

    private void bufferRows(VectorBatch batch) {
        int fittingCount = Math.min(batch.getRowCount(), BlockEncoder.MAX_ROW_COUNT - rows.getRowCount());
        appendRows(batch.sliceRows(0, fittingCount));
        long idBytes = series == null ? 0 : (long) series.getMaxIdBytes() * rows.getRowCount();
        long storedBytes = storedTextBytes + (long) Long.BYTES * batch.getColumnCount() * rows.getRowCount();
        if (rows.getRowCount() == BlockEncoder.MAX_ROW_COUNT
                || Math.max(rows.getByteCount(), storedBytes) + idBytes >= MAX_BUFFER_BYTES) {
            encodeBufferedRows();
        }
        appendRows(batch.sliceRows(fittingCount, batch.getRowCount()));
    }

    private void appendRows(VectorBatch batch) {
        rows.appendBatch(batch);
        for (int index = 0; index < batch.getColumnCount(); index++) {
            if (batch.getColumn(index).isText()) {
                storedTextBytes += sumTextBytes(batch.getColumn(index), batch.getRowCount());
            }
        }
    }

    private static long sumTextBytes(ValueVector column, int rowCount) {
        long totalBytes = 0;
        long lastIndex = -1;
        int lastBytes = 0;
        for (int row = 0; row < rowCount; row++) {
            if (!column.isNull(row)) {
                if (column.longs()[row] != lastIndex) {
                    lastIndex = column.longs()[row];
                    lastBytes = column.getText(row).getBytes(UTF_8).length;
                }
                totalBytes += lastBytes;
            }
        }
        return totalBytes;
    }

    @Override
    public void encodeBufferedRows() {
        storedTextBytes = 0;
        VectorBatch batch = rows.takeBatch();
        int targetIndex = result.getBlocksCount() + pendingBlocks.size();
        if (lookup != null && lookup.hasUnexpectedId()) {
            result.setSeriesIds(lookup.encodeUsedIds());
        } else if (batch.getRowCount() > 0 && targetIndex == message.getTargetsCount()) {
            result.setNeedsMoreTargets(true);
        } else if (batch.getRowCount() > 0) {
            pendingBlocks.add(encodeBlock(batch, message.getTargets(targetIndex)));
        }
    }

    /** Passes the rows to the encoder in slices, so that no sorted copy of all exists. */
    private PendingBlock encodeBlock(VectorBatch batch, BlockTarget target) {
        int rowCount = batch.getRowCount();
        long[] keys = batch.getColumn(message.getKeyColumnIndex()).longs();
        int[] order = KeyValueSorter.isSorted(keys, rowCount) ? null : RowBatch.sortRowIndexes(keys, rowCount);
        VectorBatch storedRows = series == null ? batch : series.restoreIds(batch.sliceRows(0, 1));
        BlockEncoder encoder = new BlockEncoder(
                BlockMessages.fromMessage(target.getId()),
                IntStream.range(0, batch.getColumnCount())
                        .mapToObj(index -> storedRows.getColumn(index).type())
                        .toList(),
                message.getKeyColumnIndex());
        for (int start = 0; start < rowCount; start += VectorBatch.TARGET_ROW_COUNT) {
            int end = Math.min(rowCount, start + VectorBatch.TARGET_ROW_COUNT);
            VectorBatch slice = order == null
                    ? batch.sliceRows(start, end)
                    : batch.selectRows(Arrays.copyOfRange(order, start, end), end - start);
            if (message.getChecksKeys()) {
                long previousKey = start == 0
                        ? ~keys[order == null ? 0 : order[0]]
                        : keys[order == null ? start - 1 : order[start - 1]];
                checkKeys(
                        previousKey,
                        slice.getColumn(message.getKeyColumnIndex()).longs(),
                        end - start);
            }
            encoder.appendSortedRows((series == null ? slice : series.restoreIds(slice)).copyRows(0, end - start));
        }
        EncodedBlock block = encoder.finish();
        return new PendingBlock(
                block,
                target,
                KeyRangeSet.coverKeys(keys, rowCount, block.keyRange(), MAX_COVER_RANGE_COUNT),
                message.getChecksKeys()
                        ? KeyBounds.ofKeys(keys, rowCount, series == null ? KeyCodec.IDENTITY : series.getCodec())
                        : KeyBounds.ALL);
    }

    private void checkKeys(long previousKey, long[] sortedKeys, int count) {
        for (int index = 0; index < count && !result.hasDuplicateKey(); index++) {
            if (sortedKeys[index] == (index == 0 ? previousKey : sortedKeys[index - 1])) {
                result.setDuplicateKey(sortedKeys[index]);
            }
        }
    }

    private boolean hasFailed() {
        return result.getNeedsMoreTargets() || result.hasInvalidTime() || result.hasDuplicateKey();
    }

    @Override
    public boolean needsWrite() {
        return !pendingBlocks.isEmpty() || hasFailed();
    }

    @Override
    public boolean writeEncodedRows() {
        if (hasFailed()) {
            return false;
        }
        for (PendingBlock pending : pendingBlocks) {
            WrittenBlock.Builder block = writer.apply(pending.block(), pending.target()).toBuilder()
                    .addAllOccupiedRanges(Lists.transform(pending.occupiedKeys().ranges(), BlockMessages::toMessage));
            if (series != null) {
                BlockMessages.setBounds(block, pending.bounds(), series.getCodec());
            }
            if (message.getChecksKeys()) {
                result.addKeyBounds(KeyBoundsMessages.toMessage(pending.bounds()));
            }
            result.addBlocks(block);
        }
        pendingBlocks.clear();
        return true;
    }

    @Override
    public FragmentTaskResult createResult() {
        return result.build();
    }
}
