package io.arimadb.worker.fragment;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.rpc.fragment.SpoolReader;
import io.arimadb.rpc.proto.ReadSpoolRequest;
import io.arimadb.storage.CorruptDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A temporary file with the outputs of one fragment's tasks on this worker. It has no name once it is open, so no crash leaves
 * it behind. Thread-safe, but an interruption of a thread in its methods closes it.
 */
final class Spool implements AutoCloseable {
    private final FileChannel file;
    private final AtomicLong byteCount = new AtomicLong();
    private final Map<Long, Output> outputsById = new ConcurrentHashMap<>();
    private final MemoryBudget.Reservation indexReservation;
    private volatile long lastUseNanos = System.nanoTime();

    /** The position of a frame in the file. */
    record Extent(int partition, long position, int byteCount, int checksum) {
        static final int HEAP_BYTES = 48;
    }

    /**
     * @param extents by partition, and within each in the order of their rows
     * @param offsets the sum of the sizes of the extents before each, and then of all
     */
    private record Output(List<Extent> extents, long[] offsets) {}

    Spool(Path directory, MemoryBudget.Reservation indexReservation) {
        this.indexReservation = indexReservation;
        try {
            file = FileChannel.open(
                    directory.resolve("spool-" + UUID.randomUUID()),
                    StandardOpenOption.CREATE_NEW,
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    long getByteCount() {
        return byteCount.get();
    }

    Duration getIdleTime() {
        return Duration.ofNanos(System.nanoTime() - lastUseNanos);
    }

    /** Writes frames, each with its partition as the key. */
    List<Extent> writeFrames(List<Map.Entry<Integer, byte[]>> frames) {
        lastUseNanos = System.nanoTime();
        ByteBuffer data = ByteBuffer.allocate(
                frames.stream().mapToInt(frame -> frame.getValue().length).sum());
        long position = byteCount.getAndAdd(data.capacity());
        List<Extent> extents = new ArrayList<>();
        for (Map.Entry<Integer, byte[]> frame : frames) {
            byte[] bytes = frame.getValue();
            extents.add(new Extent(frame.getKey(), position + data.position(), bytes.length, computeChecksum(bytes)));
            data.put(bytes);
        }
        try {
            // The JDK keeps a native buffer of the size of the largest write for each thread.
            for (int offset = 0; offset < data.capacity(); ) {
                int count = Math.min(SpoolReader.FETCH_BYTES / 4, data.capacity() - offset);
                offset += file.write(data.slice(offset, count), position + offset);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return extents;
    }

    /** Makes {@code extents} readable as one output, and returns its id. */
    synchronized long addOutput(List<Extent> extents) {
        if (!file.isOpen()) {
            throw new ArimadbException(ErrorCode.UNAVAILABLE, "the spool of a running task was released");
        }
        List<Extent> sorted = ImmutableList.sortedCopyOf(Comparator.comparingInt(Extent::partition), extents);
        long[] offsets = new long[sorted.size() + 1];
        for (int index = 0; index < sorted.size(); index++) {
            offsets[index + 1] = offsets[index] + sorted.get(index).byteCount();
        }
        indexReservation.forceResize(indexReservation.getByteCount() + (long) Extent.HEAP_BYTES * offsets.length);
        // A spool with the same id may have existed before this process started.
        long id = ThreadLocalRandom.current().nextLong();
        outputsById.put(id, new Output(sorted, offsets));
        return id;
    }

    /** Appends the requested bytes to {@code data}. */
    void readRanges(ReadSpoolRequest request, ByteBuffer data) {
        lastUseNanos = System.nanoTime();
        for (int rangeIndex = 0; rangeIndex < request.getOutputIdsCount(); rangeIndex++) {
            Output output = outputsById.get(request.getOutputIds(rangeIndex));
            if (output == null) {
                throw new ArimadbException(
                        ErrorCode.UNAVAILABLE, "spool %s lacks an output".formatted(request.getSpoolId()));
            }
            // No extent has the position -1, so the result encodes the index of the partition's first extent.
            int firstIndex = ~Collections.binarySearch(
                    output.extents(),
                    new Extent(request.getFirstPartition(), -1, 0, 0),
                    Comparator.comparingInt(Extent::partition).thenComparingLong(Extent::position));
            long offset = output.offsets()[firstIndex] + request.getOffsets(rangeIndex);
            long endOffset = offset + request.getByteCounts(rangeIndex);
            int found = Arrays.binarySearch(output.offsets(), offset);
            for (int index = found >= 0 ? found : ~found - 1; offset < endOffset; index++) {
                int count = (int) (Math.min(endOffset, output.offsets()[index + 1]) - offset);
                data.put(readExtent(output.extents().get(index)), (int) (offset - output.offsets()[index]), count);
                offset += count;
            }
        }
    }

    @Override
    public synchronized void close() {
        indexReservation.close();
        try {
            file.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private byte[] readExtent(Extent extent) {
        ByteBuffer bytes = ByteBuffer.allocate(extent.byteCount());
        try {
            while (bytes.hasRemaining() && file.read(bytes, extent.position() + bytes.position()) >= 0) {}
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (computeChecksum(bytes.array()) != extent.checksum()) {
            throw new CorruptDataException("a spool is corrupt at offset " + extent.position());
        }
        return bytes.array();
    }

    private static int computeChecksum(byte[] bytes) {
        return Hashing.crc32c().hashBytes(bytes).asInt();
    }
}
