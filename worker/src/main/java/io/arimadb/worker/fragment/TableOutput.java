package io.arimadb.worker.fragment;

import com.google.common.collect.Lists;
import io.arimadb.expression.copy.RowAssembler;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.block.BlockWriter;
import io.arimadb.rpc.proto.BlockOutput;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.FragmentTaskResult;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.block.BlockEncoder;
import io.arimadb.storage.block.EncodedBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Writes a {@link BlockOutput}: the rows, as replicated blocks that the coordinator may then add to its transaction. */
final class TableOutput implements TaskOutput {
    /** Above the target of other writers, so that a copy of one of their blocks leaves no small remainder. */
    private static final int MAX_BUFFER_BYTES = BlockEncoder.TARGET_BYTE_SIZE / 4 * 5;

    private static final int MAX_COVER_RANGE_COUNT = 16;

    private final BlockWriter writer;
    private final BlockOutput message;
    private final FragmentTaskResult.Builder result = FragmentTaskResult.newBuilder();
    private final List<PendingBlock> pendingBlocks = new ArrayList<>();
    private final List<ColumnVector> columns = new ArrayList<>();
    private int rowCount;

    private record PendingBlock(EncodedBlock block, BlockTarget target, KeyRangeSet occupiedKeys) {}

    TableOutput(BlockWriter writer, BlockOutput message) {
        this.writer = writer;
        this.message = message;
    }

    /** The rows, their sorted copy and the encoded block. */
    @Override
    public long estimateBytes() {
        return 3L * MAX_BUFFER_BYTES;
    }

    @Override
    public void acceptBatch(VectorBatch batch) {
        new TreeMap<>(message.getRequiredColumnsMap()).forEach((index, name) -> {
            ValueVector column = batch.getColumn(index);
            if (column.hasNulls() && IntStream.range(0, batch.getRowCount()).anyMatch(column::isNull)) {
                throw RowAssembler.createNullError(name);
            }
        });
        // A slice of wide rows is short, so that a block ends near its limit.
        long sliceRowCount = Math.max(1, batch.getRowCount() * (1L << 20) / (batch.estimateBytes() + 1));
        for (int start = 0; start < batch.getRowCount(); ) {
            int count = (int) Math.min(
                    sliceRowCount, Math.min(batch.getRowCount() - start, BlockEncoder.MAX_ROW_COUNT - rowCount));
            long byteCount = 0;
            for (int index = 0; index < batch.getColumnCount(); index++) {
                if (rowCount == 0) {
                    columns.add(new ColumnVector(batch.getColumn(index).type()));
                }
                batch.getColumn(index).appendTo(columns.get(index), start, start + count);
                byteCount += columns.get(index).getByteSize();
            }
            start += count;
            rowCount += count;
            if (rowCount == BlockEncoder.MAX_ROW_COUNT || byteCount >= MAX_BUFFER_BYTES) {
                encodeBufferedRows();
            }
        }
    }

    @Override
    public void encodeBufferedRows() {
        int targetIndex = result.getBlocksCount() + pendingBlocks.size();
        if (rowCount > 0 && targetIndex == message.getTargetsCount()) {
            result.setNeedsMoreTargets(true);
        } else if (rowCount > 0) {
            BlockTarget target = message.getTargets(targetIndex);
            EncodedBlock block = BlockEncoder.encode(
                    BlockMessages.fromMessage(target.getId()),
                    new RowBatch(columns, rowCount),
                    message.getKeyColumnIndex());
            long[] keys = columns.get(message.getKeyColumnIndex()).getLongs();
            pendingBlocks.add(new PendingBlock(
                    block, target, KeyRangeSet.coverKeys(keys, rowCount, block.keyRange(), MAX_COVER_RANGE_COUNT)));
        }
        columns.clear();
        rowCount = 0;
    }

    @Override
    public boolean needsWrite() {
        return !pendingBlocks.isEmpty() || result.getNeedsMoreTargets();
    }

    @Override
    public boolean writeEncodedRows() {
        if (result.getNeedsMoreTargets()) {
            return false;
        }
        for (PendingBlock pending : pendingBlocks) {
            result.addBlocks(writer.write(pending.block(), pending.target()).toBuilder()
                    .addAllOccupiedRanges(Lists.transform(pending.occupiedKeys().ranges(), BlockMessages::toMessage)));
        }
        pendingBlocks.clear();
        return true;
    }

    @Override
    public FragmentTaskResult createResult() {
        return result.build();
    }
}
