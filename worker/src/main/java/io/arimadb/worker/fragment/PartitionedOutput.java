package io.arimadb.worker.fragment;

import com.google.common.primitives.Longs;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.vector.BatchBuilder;
import io.arimadb.expression.vector.BatchCodec;
import io.arimadb.expression.vector.GroupTable;
import io.arimadb.expression.vector.GroupedRows;
import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.rpc.proto.FragmentTaskResult;
import io.arimadb.rpc.proto.SpoolOutput;
import io.arimadb.worker.block.BlockService;
import io.arimadb.worker.fragment.operator.TaskMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Writes a {@link SpoolOutput}: the rows, partitioned by the hash of their keys and otherwise in their order. */
final class PartitionedOutput implements TaskOutput {
    /** With many partitions, a larger buffer gives fuller frames. It is a constant, so that outputs are reproducible. */
    private static final int BUFFER_BYTES = 16 << 20;

    private static final int FRAME_HEAP_BYTES = 256 << 10;

    private final SpoolStore spools;
    private final SpoolOutput message;
    private final int bufferBytes;
    private final BatchBuilder rows;
    private final BatchCodec codec = new BatchCodec();
    private final List<Map.Entry<Integer, byte[]>> frames = new ArrayList<>();
    private final List<Spool.Extent> extents = new ArrayList<>();
    private final long[] partitionBytes;
    private final long[] partitionHeapBytes;
    private final CRC32C checksum = new CRC32C();
    private @Nullable Spool spool;

    PartitionedOutput(SpoolStore spools, SpoolOutput message) {
        this.spools = spools;
        this.message = message;
        bufferBytes = (int) Math.min(BUFFER_BYTES, 4L * FRAME_HEAP_BYTES * message.getPartitionCount());
        rows = new BatchBuilder(bufferBytes);
        partitionBytes = new long[message.getPartitionCount()];
        partitionHeapBytes = new long[message.getPartitionCount()];
    }

    @Override
    public long estimateBytes() {
        return (long) TaskMemory.BUFFER_FACTOR * bufferBytes;
    }

    @Override
    public long getRowBytes() {
        return rows.getByteCount();
    }

    @Override
    public void acceptBatch(VectorBatch batch) {
        rows.appendBatch(batch);
        if (rows.getByteCount() >= bufferBytes) {
            encodeBufferedRows();
        }
    }

    @Override
    public void encodeBufferedRows() {
        if (rows.getRowCount() == 0) {
            return;
        }
        long rowBytes = Math.ceilDiv(rows.getByteCount(), rows.getRowCount());
        int frameRowCount = Math.clamp(FRAME_HEAP_BYTES / rowBytes, 1, VectorBatch.TARGET_ROW_COUNT);
        VectorBatch batch = rows.takeBatch();
        long[] hashes = GroupTable.hashRows(batch.selectColumns(message.getKeyIndexesList()));
        int[] partitions = new int[hashes.length];
        for (int row = 0; row < hashes.length; row++) {
            partitions[row] = (int) (((hashes[row] >>> Integer.SIZE) * partitionBytes.length) >>> Integer.SIZE);
        }
        GroupedRows grouped = GroupedRows.sortByGroup(partitions, partitionBytes.length);
        for (int partition = 0; partition < partitionBytes.length; partition++) {
            int end = grouped.starts()[partition + 1];
            for (int start = grouped.starts()[partition]; start < end; start += frameRowCount) {
                int[] frameRows = Arrays.copyOfRange(grouped.rows(), start, Math.min(end, start + frameRowCount));
                VectorBatch frameBatch = batch.selectRows(frameRows, frameRows.length);
                byte[] frame = codec.encodeFrame(frameBatch);
                frames.add(Map.entry(partition, frame));
                checksum.update(frame);
                partitionBytes[partition] += frame.length;
                partitionHeapBytes[partition] += frameBatch.estimateBytes();
            }
        }
    }

    @Override
    public boolean needsWrite() {
        return !frames.isEmpty();
    }

    @Override
    public boolean writeEncodedRows() {
        Spool opened = spool == null ? spools.openSpool(message.getSpoolId()) : spool;
        spool = opened;
        try {
            spools.checkDiskSpace(
                    frames.stream().mapToLong(frame -> frame.getValue().length).sum());
            BlockService.runOnDiskThread(() -> extents.addAll(opened.writeFrames(frames)));
        } catch (ArimadbException e) {
            if (e.getCode() != ErrorCode.DISK_FULL) {
                throw e;
            }
            extents.addAll(opened.holdFrames(frames).orElseThrow(() -> e));
        }
        frames.clear();
        return true;
    }

    @Override
    public FragmentTaskResult createResult() {
        return FragmentTaskResult.newBuilder()
                .setOutputId(spool == null ? 0 : spool.addOutput(extents))
                .addAllPartitionBytes(Longs.asList(partitionBytes))
                .addAllPartitionHeapBytes(Longs.asList(partitionHeapBytes))
                .setOutputChecksum((int) checksum.getValue())
                .build();
    }
}
