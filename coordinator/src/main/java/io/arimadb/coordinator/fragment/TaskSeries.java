package io.arimadb.coordinator.fragment;

import io.arimadb.common.MemoryBudget;
import io.arimadb.rpc.proto.SeriesOrdinals;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The series that the tasks of one statement write, within its memory. All running tasks can list all ids of the table at once. A list for which the share
 * has no room is dropped on arrival, and its task runs again, by when another task has usually listed the same ids. Thread-safe.
 */
final class TaskSeries implements AutoCloseable {
    private static final String PURPOSE = "the series of a statement's rows";

    private final MemoryBudget.Reservation reservation;

    /** Keeps room for the next list that arrives. */
    private final MemoryBudget.Reservation credit;

    private final Duration memoryTimeout;
    private final Map<Integer, byte[]> listedIdsByTask = new HashMap<>();
    private final Map<Integer, SeriesOrdinals> seriesByTask = new HashMap<>();

    /** What each dropped list would have needed. */
    private final Map<Integer, Long> droppedBytesByTask = new HashMap<>();

    private final BitSet doneTasks = new BitSet();

    /** For the tasks that have not listed theirs. In a table that is sorted by time, all blocks have about the same series. */
    private @Nullable SeriesOrdinals expectedSeries;

    private long expectedBytes;
    private long taskBytes;

    /** For the largest of the lists, which are resolved in turn. */
    private long maxWorkingBytes;

    private boolean isClosed;

    /** @param expectedSeries is reserved by the caller; null if the table has no series column */
    TaskSeries(
            @Nullable SeriesOrdinals expectedSeries,
            Function<String, MemoryBudget.Reservation> reservationFactory,
            Duration memoryTimeout) {
        this.expectedSeries = expectedSeries;
        this.memoryTimeout = memoryTimeout;
        reservation = reservationFactory.apply(PURPOSE);
        credit = reservationFactory.apply(PURPOSE);
    }

    synchronized Optional<SeriesOrdinals> findSeries(int taskIndex) {
        return Optional.ofNullable(seriesByTask.getOrDefault(taskIndex, expectedSeries));
    }

    /** Keeps or drops the {@code ids} that a task has listed, whose resolution takes another {@code workingBytes}. It does not block. */
    synchronized void receiveIds(int taskIndex, byte[] ids, long workingBytes) {
        if (isClosed || doneTasks.get(taskIndex)) {
            return;
        }
        removeListedIds(taskIndex);
        long byteCount = expectedBytes + taskBytes + ids.length + Math.max(maxWorkingBytes, workingBytes);
        // The tasks that have series may get no worker while others repeat, so beside them a list is dropped only once.
        boolean isKept = credit.getByteCount() > 0
                || (taskBytes == 0
                        ? reservation.tryResizeInShare(byteCount)
                        : reservation.tryResizeOptional(byteCount) || droppedBytesByTask.containsKey(taskIndex));
        if (isKept) {
            listedIdsByTask.put(taskIndex, ids);
            taskBytes += ids.length;
            maxWorkingBytes = Math.max(maxWorkingBytes, workingBytes);
        } else {
            droppedBytesByTask.put(taskIndex, ids.length + workingBytes);
        }
        updateReservation();
        credit.close();
    }

    /** Passes the list of a task to {@code resolver}. If it was dropped and no other task has one, this waits for its memory instead. One thread calls it. */
    void resolveIds(int taskIndex, Function<byte[], SeriesOrdinals> resolver) {
        byte[] ids;
        long missingBytes;
        synchronized (this) {
            ids = listedIdsByTask.get(taskIndex);
            missingBytes = taskBytes == 0 ? droppedBytesByTask.getOrDefault(taskIndex, 0L) : 0;
        }
        if (ids != null) {
            putSeries(taskIndex, resolver.apply(ids));
        } else if (missingBytes > credit.getByteCount()) {
            credit.resize(missingBytes, memoryTimeout);
        }
    }

    synchronized void finishTask(int taskIndex) {
        doneTasks.set(taskIndex);
        droppedBytesByTask.remove(taskIndex);
        removeListedIds(taskIndex);
        if (seriesByTask.remove(taskIndex) instanceof SeriesOrdinals series) {
            taskBytes -= measureSeries(series);
        }
        updateReservation();
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        reservation.close();
        credit.close();
    }

    private synchronized void putSeries(int taskIndex, SeriesOrdinals series) {
        removeListedIds(taskIndex);
        if (seriesByTask.put(taskIndex, series) instanceof SeriesOrdinals earlier) {
            taskBytes -= measureSeries(earlier);
        }
        expectedSeries = series;
        expectedBytes = measureSeries(series);
        taskBytes += expectedBytes;
        updateReservation();
    }

    private void removeListedIds(int taskIndex) {
        if (listedIdsByTask.remove(taskIndex) instanceof byte[] ids) {
            taskBytes -= ids.length;
        }
        if (listedIdsByTask.isEmpty()) {
            maxWorkingBytes = 0;
        }
    }

    private void updateReservation() {
        long byteCount = expectedBytes + taskBytes + maxWorkingBytes;
        if (!isClosed && reservation.getByteCount() != byteCount) {
            reservation.forceResize(byteCount);
        }
    }

    private static long measureSeries(SeriesOrdinals series) {
        return series.getIds().size() + (long) Integer.BYTES * series.getOrdinalsCount();
    }
}
