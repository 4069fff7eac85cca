package io.arimadb.worker.fragment;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.io.Closeables;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.rpc.fragment.SpoolReader;
import io.arimadb.rpc.proto.ReadSpoolRequest;
import io.arimadb.storage.SpillFiles;
import io.arimadb.worker.block.BlockStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file with the outputs of one fragment's tasks on this worker. It has no name once it is open, so no crash leaves
 * it behind. Frames for which the disk has no space stay in the heap, while the budget has room to spare. Thread-safe, but an interruption of a thread in its methods closes it.
 */
final class Spool implements AutoCloseable {
    private final Path directory;
    private final AtomicLong byteCount = new AtomicLong();
    private final Map<Long, Output> outputsById = new ConcurrentHashMap<>();
    private final MemoryBudget.Reservation reservation;
    private volatile @Nullable FileChannel file;
    private boolean isClosed;
    private volatile long lastUseNanos = System.nanoTime();

    /** The position of a frame in the file, or else the {@code frame} itself. */
    record Extent(int partition, long position, int byteCount, int checksum, byte @Nullable [] frame) {
        static final int HEAP_BYTES = 48;
    }

    /**
     * @param extents by partition, and within each in the order of their rows
     * @param offsets the sum of the sizes of the extents before each, and then of all
     */
    private record Output(List<Extent> extents, long[] offsets) {}

    /** @param reservation for the index, and for the frames in the heap */
    Spool(Path directory, MemoryBudget.Reservation reservation) {
        this.directory = directory;
        this.reservation = reservation;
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
            extents.add(new Extent(
                    frame.getKey(), position + data.position(), bytes.length, SpillFiles.computeChecksum(bytes), null));
            data.put(bytes);
        }
        try {
            FileChannel channel = openFile();
            // The JDK keeps a native buffer of the size of the largest write for each thread.
            for (int offset = 0; offset < data.capacity(); ) {
                int count = Math.min(SpoolReader.FETCH_BYTES / 4, data.capacity() - offset);
                offset += channel.write(data.slice(offset, count), position + offset);
            }
        } catch (IOException e) {
            if (BlockStore.isDiskFull(e, directory.toFile().getUsableSpace(), data.capacity())) {
                throw new ArimadbException(
                        ErrorCode.DISK_FULL,
                        "a worker's disk is full: cannot write %d bytes of the intermediate rows of a statement to %s; add disk space, or SET min_fragment_rows = -1"
                                .formatted(data.capacity(), directory),
                        e);
            }
            throw new UncheckedIOException(e);
        }
        return extents;
    }

    /** As {@link #writeFrames}, into the heap. Returns empty if the budget has no room to spare. */
    synchronized Optional<List<Extent>> holdFrames(List<Map.Entry<Integer, byte[]>> frames) {
        checkOpen();
        lastUseNanos = System.nanoTime();
        List<Extent> extents = frames.stream()
                .map(frame -> new Extent(frame.getKey(), 0, frame.getValue().length, 0, frame.getValue()))
                .toList();
        long heapBytes = extents.stream().mapToLong(Extent::byteCount).sum();
        return Optional.of(extents).filter(_ -> reservation.tryResizeOptional(reservation.getByteCount() + heapBytes));
    }

    /** Makes {@code extents} readable as one output, and returns its id. */
    synchronized long addOutput(List<Extent> extents) {
        checkOpen();
        List<Extent> sorted = ImmutableList.sortedCopyOf(Comparator.comparingInt(Extent::partition), extents);
        long[] offsets = new long[sorted.size() + 1];
        for (int index = 0; index < sorted.size(); index++) {
            offsets[index + 1] = offsets[index] + sorted.get(index).byteCount();
        }
        reservation.forceResize(reservation.getByteCount() + (long) Extent.HEAP_BYTES * offsets.length);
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
                    new Extent(request.getFirstPartition(), -1, 0, 0, null),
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
        isClosed = true;
        reservation.close();
        try {
            Closeables.close(file, /* swallowIOException= */ false);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private synchronized FileChannel openFile() throws IOException {
        checkOpen();
        FileChannel channel = file;
        if (channel == null) {
            channel = SpillFiles.createFile(directory, "spool-");
            file = channel;
        }
        return channel;
    }

    private synchronized void checkOpen() {
        if (isClosed) {
            throw new ArimadbException(ErrorCode.UNAVAILABLE, "the spool of a running task was released");
        }
    }

    private byte[] readExtent(Extent extent) {
        if (extent.frame() != null) {
            return extent.frame();
        }
        try {
            return SpillFiles.readRange(
                    requireNonNull(file), extent.position(), extent.byteCount(), extent.checksum(), "a spool");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
