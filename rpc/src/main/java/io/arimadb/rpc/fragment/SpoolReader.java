package io.arimadb.rpc.fragment;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import io.arimadb.common.ArimadbException;
import io.arimadb.expression.vector.BatchCodec;
import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.proto.FragmentServiceGrpc;
import io.arimadb.rpc.proto.ReadSpoolRequest;
import io.arimadb.rpc.proto.SpoolPartitions;
import io.arimadb.rpc.scheduler.Scheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the batches of {@link SpoolPartitions} in their order, fetching from many workers at once. Not thread-safe. */
public final class SpoolReader {
    public static final int FETCH_BYTES = 1 << 20;

    /** The responses, their concatenation, and a decoded frame. */
    public static final int MAX_HEAP_BYTES = 4 * FETCH_BYTES;

    private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);

    private final Scheduler scheduler;
    private final BiFunction<Integer, ReadSpoolRequest, ByteBuffer> transport;
    private final BatchCodec codec = new BatchCodec();
    private SpoolPartitions partitions;
    private ByteBuffer buffer = ByteBuffer.allocate(0);

    /** The position of the next byte to fetch. */
    private int outputIndex;

    private long outputOffset;

    private record Range(int outputIndex, long offset, int byteCount) {}

    /** @param transport returns the data for a request to a worker, as {@link #readRemoteSpool} does */
    public SpoolReader(
            Scheduler scheduler,
            BiFunction<Integer, ReadSpoolRequest, ByteBuffer> transport,
            SpoolPartitions partitions) {
        this.scheduler = scheduler;
        this.transport = transport;
        this.partitions = partitions;
    }

    public static ByteBuffer readRemoteSpool(WorkerDirectory workers, int workerId, ReadSpoolRequest request) {
        return FragmentServiceGrpc.newBlockingStub(workers.getChannel(workerId))
                .withDeadlineAfter(READ_TIMEOUT)
                .readSpool(request)
                .getData()
                .asReadOnlyByteBuffer();
    }

    /** Continues at the same position in {@code relocated}, which lists other copies of the same outputs. */
    public void setPartitions(SpoolPartitions relocated) {
        partitions = relocated;
    }

    /** Returns whether {@link #readBatch} needs no {@link #fetchBatches} first. */
    public boolean isReady() {
        return BatchCodec.hasFrame(buffer) || outputIndex == partitions.getOutputIdsCount();
    }

    /** Waits until {@link #isReady}. After an {@link UnreadableSpoolException} it can be called again. */
    public void fetchBatches() {
        while (!isReady()) {
            fetchRanges(listNextRanges());
        }
    }

    /** Returns null at the end. */
    public @Nullable VectorBatch readBatch() {
        checkState(isReady(), "no frame of spool %s has been fetched", partitions.getSpoolId());
        return buffer.hasRemaining() ? codec.decodeFrame(buffer) : null;
    }

    private List<Range> listNextRanges() {
        List<Range> ranges = new ArrayList<>();
        int remainingBytes = FETCH_BYTES;
        for (int index = outputIndex; index < partitions.getOutputIdsCount() && remainingBytes > 0; index++) {
            long offset = index == outputIndex ? outputOffset : 0;
            ranges.add(
                    new Range(index, offset, (int) Math.min(remainingBytes, partitions.getByteCounts(index) - offset)));
            remainingBytes -= ranges.getLast().byteCount();
        }
        return ranges;
    }

    private void fetchRanges(List<Range> ranges) {
        Map<Integer, List<Range>> rangesByWorker = ranges.stream()
                .filter(range -> range.byteCount() > 0)
                .collect(Collectors.groupingBy(range -> partitions.getWorkerIds(range.outputIndex())));
        Map<Integer, ByteBuffer> dataByWorker = ImmutableMap.copyOf(scheduler.mapConcurrently(
                rangesByWorker.entrySet(),
                entry -> Map.entry(entry.getKey(), readRanges(entry.getKey(), entry.getValue()))));
        ByteBuffer extended = ByteBuffer.allocate(buffer.remaining()
                        + ranges.stream().mapToInt(Range::byteCount).sum())
                .put(buffer);
        for (Range range : ranges) {
            if (range.byteCount() > 0) {
                ByteBuffer data = requireNonNull(dataByWorker.get(partitions.getWorkerIds(range.outputIndex())));
                extended.put(data.limit(data.position() + range.byteCount()));
            }
            outputOffset = range.offset() + range.byteCount();
            outputIndex = range.outputIndex();
        }
        if (outputOffset == partitions.getByteCounts(outputIndex)) {
            outputIndex++;
            outputOffset = 0;
        }
        buffer = extended.flip();
    }

    private ByteBuffer readRanges(int workerId, List<Range> ranges) {
        ReadSpoolRequest.Builder request = ReadSpoolRequest.newBuilder()
                .setSpoolId(partitions.getSpoolId())
                .setFirstPartition(partitions.getFirstPartition());
        ranges.forEach(range -> request.addOutputIds(partitions.getOutputIds(range.outputIndex()))
                .addOffsets(range.offset())
                .addByteCounts(range.byteCount()));
        try {
            return RpcCalls.call(() -> transport.apply(workerId, request.build()));
        } catch (ArimadbException e) {
            throw e.isRetryable() ? new UnreadableSpoolException(workerId, e) : e;
        }
    }
}
