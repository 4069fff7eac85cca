package io.arimadb.coordinator.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.arimadb.common.Blocking;
import io.arimadb.coordinator.table.RowCursor;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.codec.RowBatchCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;

/** Reads and encodes several blocks of a table at once. */
final class EncodedScan implements AutoCloseable {
    /** A batch takes up to about 16 MiB outside the scans' reservations, so together they stay below a sixteenth of the heap. */
    static final int THREAD_COUNT = Math.clamp(
            Runtime.getRuntime().maxMemory() >> 28,
            1,
            Math.min(16, Runtime.getRuntime().availableProcessors()));

    private final List<RowCursor> cursors = new ArrayList<>();
    private final Queue<Read> reads = new ArrayDeque<>();
    private final Queue<Supplier<RowCursor>> unopenedParts;

    record Batch(ByteString bytes, int rowCount) {}

    private record Read(RowCursor cursor, Future<Optional<Batch>> batch) {}

    /** Takes at most {@link #THREAD_COUNT} parts, and opens none yet. */
    EncodedScan(List<Supplier<RowCursor>> parts) {
        unopenedParts = new ArrayDeque<>(parts);
    }

    int getPartCount() {
        return cursors.size() + unopenedParts.size();
    }

    /** Starts to read the first batch of each part, unless that has happened. After a failure, the next call continues. */
    void startReads() {
        while (!unopenedParts.isEmpty()) {
            cursors.add(unopenedParts.element().get());
            unopenedParts.remove();
            startRead(cursors.getLast());
        }
    }

    /** Returns nothing at the end. */
    Optional<Batch> readBatch() {
        startReads();
        while (!reads.isEmpty()) {
            Optional<Batch> batch = Blocking.await(reads.element().batch());
            RowCursor cursor = reads.remove().cursor();
            if (batch.isPresent()) {
                startRead(cursor);
                return batch;
            }
        }
        return Optional.empty();
    }

    @Override
    public void close() {
        reads.forEach(read -> read.batch().cancel(true));
        cursors.forEach(RowCursor::close);
    }

    private void startRead(RowCursor cursor) {
        FutureTask<Optional<Batch>> task =
                new FutureTask<>(() -> Optional.ofNullable(cursor.readBatch()).map(EncodedScan::encodeBatch));
        reads.add(new Read(cursor, task));
        Thread.startVirtualThread(task);
    }

    private static Batch encodeBatch(RowBatch rows) {
        return new Batch(UnsafeByteOperations.unsafeWrap(RowBatchCodec.encode(rows)), rows.getRowCount());
    }
}
