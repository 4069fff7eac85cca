package io.arimadb.coordinator.fit;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.Priority;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.chunk.SeriesPhase;
import io.arimadb.coordinator.layout.SeriesDefects;
import io.arimadb.coordinator.layout.SeriesRequest;
import io.arimadb.coordinator.layout.SeriesSource;
import io.arimadb.coordinator.layout.TableSeries;
import io.arimadb.coordinator.pass.PassReport;
import io.arimadb.model.plan.LocalTimedSeries;
import io.arimadb.model.plan.PreparedSeries;
import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.plan.TimedSeries;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.series.TaskResult;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.WrittenBlock;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;

/** Serves every table as one fixed AR(1) series, whose keys are the row indexes, cut to the table's row count. */
final class LocalSeriesSource implements SeriesSource {
    static final SeriesPhase BLOCKED_PHASE = new SeriesPhase.WaitingForWorkers("blocked by the test");

    private final Set<String> blockedTables = ConcurrentHashMap.newKeySet();
    private final Set<String> pausedTables = ConcurrentHashMap.newKeySet();
    private final Set<UserIdentity> users = ConcurrentHashMap.newKeySet();
    private final AtomicInteger openCount = new AtomicInteger();
    private final Multiset<String> openedTables = ConcurrentHashMultiset.create();
    private volatile LongPredicate drivenTables = _ -> false;
    private volatile int liveWorkerCount = 3;
    private volatile long chunkMemoryBytes = Long.MAX_VALUE;
    private volatile Semaphore seriesPermits = new Semaphore(Integer.MAX_VALUE);

    static LocalSeries createSeries(long rowCount) {
        Random random = new Random(1);
        return LocalSeries.of(
                DoubleStream.iterate(0, value -> 0.7 * value + random.nextGaussian())
                        .limit(rowCount)
                        .toArray(),
                3);
    }

    static TimedSeries createTimedSeries(long rowCount) {
        return LocalTimedSeries.of(createReadings(rowCount), SeriesColumns.INTEGER_KEYS, 3);
    }

    private static Readings createReadings(long rowCount) {
        return new Readings(
                LongStream.range(0, rowCount).toArray(), createSeries(rowCount).readValues(0, (int) rowCount), (int)
                        rowCount);
    }

    /** Makes the table's passes wait, as they do for an unreachable block. */
    void blockTable(String name) {
        blockedTables.add(name);
    }

    /** Makes the table's passes last until {@link #resumeTable}, as those of a slow order do. */
    void pauseTable(String name) {
        pausedTables.add(name);
    }

    void resumeTable(String name) {
        pausedTables.remove(name);
    }

    /** Makes {@link #open} wait while {@code seriesCount} series are open, as a full memory budget does. */
    void limitOpenSeries(int seriesCount) {
        seriesPermits = new Semaphore(seriesCount);
    }

    /** Returns the users who have opened a series since the last call. */
    Set<UserIdentity> takeUsers() {
        Set<UserIdentity> taken = Set.copyOf(users);
        users.clear();
        return taken;
    }

    void setChunkMemoryBytes(long byteCount) {
        chunkMemoryBytes = byteCount;
    }

    void unblockTables() {
        blockedTables.clear();
    }

    /** Returns the number of series and handles that are not closed. */
    int getOpenCount() {
        return openCount.get();
    }

    @Override
    public long getChunkMemoryBytes() {
        return chunkMemoryBytes;
    }

    void setLiveWorkerCount(int count) {
        liveWorkerCount = count;
    }

    /** Returns how many times a series of the table has been opened. */
    int countOpenings(String tableName) {
        return openedTables.count(tableName);
    }

    boolean drivesTable(long tableId) {
        return drivenTables.test(tableId);
    }

    @Override
    public int getLiveWorkerCount() {
        return liveWorkerCount;
    }

    @Override
    public void setDrivenTables(LongPredicate tables) {
        drivenTables = tables;
    }

    @Override
    public Runnable trackRemoteSeries() {
        return () -> {};
    }

    /** Keeps the preloader from opening series. */
    @Override
    public boolean areWorkersJoining() {
        return true;
    }

    @Override
    public TableSeries open(SeriesRequest request, Priority priority) {
        long rowCount = request.snapshot().getBlocks().stream()
                .mapToLong(BlockEntry::rowCount)
                .sum();
        if (rowCount == 0) {
            throw new ArimadbException(ErrorCode.UNAVAILABLE, "timed out waiting for workers");
        }
        users.add(request.owner());
        openedTables.add(request.snapshot().name());
        Semaphore permits = seriesPermits;
        if (!Uninterruptibles.tryAcquireUninterruptibly(permits, request.waitTimeout())) {
            throw new ArimadbException(ErrorCode.OUT_OF_MEMORY, "timed out waiting for another series to close");
        }
        request.phaseListener().accept(SeriesPhase.Step.FITTING);
        return new Series(
                createSeries(Longs.min(rowCount - 1, 9_999, request.rowOptions().lastKey()) + 1),
                request,
                _ -> {},
                permits::release);
    }

    @Override
    public void close() {}

    private final class Series implements TableSeries {
        private final LocalSeries rows;
        private final SeriesRequest request;
        private final Consumer<PassReport> listener;
        private final Runnable closeAction;

        Series(LocalSeries rows, SeriesRequest request, Consumer<PassReport> listener, Runnable closeAction) {
            this.closeAction = closeAction;
            this.rows = rows;
            this.request = request;
            this.listener = listener;
            openCount.incrementAndGet();
        }

        @Override
        public TaskResult runTask(ChunkTask task, List<double[]> chunkInputs) {
            while (blockedTables.contains(request.snapshot().name())) {
                request.phaseListener().accept(BLOCKED_PHASE);
                Blocking.sleep(Duration.ofMillis(20));
            }
            while (pausedTables.contains(request.snapshot().name())) {
                Blocking.sleep(Duration.ofMillis(20));
            }
            listener.accept(new PassReport(getChunkCount(), getRowCount(), 0, Duration.ZERO));
            return rows.runTask(task, chunkInputs);
        }

        @Override
        public TableSeries observe(Consumer<PassReport> reportListener) {
            return new Series(rows, request, reportListener, () -> {});
        }

        @Override
        public List<WrittenBlock> writeOutputs(
                ChunkTask task, List<double[]> chunkInputs, Supplier<BlockTarget> targetSupplier) {
            throw new UnsupportedOperationException("a local series has no workers to write blocks");
        }

        @Override
        public int getCoreCount() {
            return 1;
        }

        @Override
        public long getRowCount() {
            return rows.getRowCount();
        }

        @Override
        public int getChunkCount() {
            return rows.getChunkCount();
        }

        @Override
        public int getChunkRowCount(int chunkIndex) {
            return rows.getChunkRowCount(chunkIndex);
        }

        @Override
        public SeriesRows readRows(long firstRowIndex, int count) {
            return rows.readRows(firstRowIndex, count);
        }

        @Override
        public long getFilledRowCount() {
            return rows.getFilledRowCount();
        }

        @Override
        public <T> T memoize(StatisticKey key, Class<T> type, Supplier<T> computation) {
            return computation.get();
        }

        @Override
        public SeriesDefects listDefects(int maxCount) {
            return new SeriesDefects(List.of(), 0, 0);
        }

        @Override
        public long getBytesRedistributed() {
            return 0;
        }

        @Override
        public SeriesPlan getPlan() {
            return PreparedSeries.create(
                            createReadings(getRowCount()), request.rowOptions(), SeriesColumns.INTEGER_KEYS)
                    .plan();
        }

        @Override
        public ChunkedSeries getValues() {
            return this;
        }

        @Override
        public long[] readKeys(long firstRowIndex, int count) {
            return LongStream.range(firstRowIndex, firstRowIndex + count).toArray();
        }

        @Override
        public TableSeries markGaps(int period) {
            return this;
        }

        @Override
        public int reserveThreads(int maxCount, long bytesPerThread) {
            return maxCount;
        }

        @Override
        public Optional<Supplier<TableSeries>> findReopener() {
            return Optional.empty();
        }

        @Override
        public void close() {
            openCount.decrementAndGet();
            closeAction.run();
        }
    }
}
