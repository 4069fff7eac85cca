package io.arimadb.worker.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.model.readings.Readings;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockRun;
import io.arimadb.rpc.proto.BlockSource;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.rpc.proto.BuildChunksResponse;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.DerivedChunk;
import io.arimadb.rpc.proto.PlannedChunk;
import io.arimadb.rpc.proto.RowOptionsMessage;
import io.arimadb.rpc.proto.RowSource;
import io.arimadb.rpc.proto.SeriesColumnsMessage;
import io.arimadb.rpc.proto.SeriesSnapshotId;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TimeRange;
import io.arimadb.storage.block.Block;
import io.arimadb.storage.block.BlockEncoder;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A cached row shows by its value, since each block has another for the same keys. */
class SeriesCopiesTest {
    private static final KeyCodec CODEC = new KeyCodec(1, 2, 8);
    private static final int PARTITION_COUNT = 3;
    private static final int TIME_COUNT = 4 * PARTITION_COUNT;
    private static final long TABLE_ID = 5;
    private static final long UNCHANGED = Long.MAX_VALUE;

    private final FairExecutor executor = new FairExecutor("compute", 2);
    private final RpcChannels channels = new RpcChannels(null);
    private final ChunkStore store = new ChunkStore(1 << 20);
    private final AtomicInteger openedBlockCount = new AtomicInteger();
    private final ReadingsReader reader = new ChunkService(
                    store,
                    id -> {
                        openedBlockCount.incrementAndGet();
                        return createBlock(id);
                    },
                    _ -> {},
                    new WorkerDirectory(channels),
                    executor,
                    new MemoryBudget(1 << 26))
            .getReadingsReader();
    private final SeriesCopies copies = reader.getCopies();

    @AfterEach
    void stopWorker() {
        executor.close();
        channels.close();
        store.close();
    }

    /** Series 0 to 2 have the block's sequence number as every value, except for a NULL at time 0. */
    private static Block createBlock(BlockId id) {
        RowBatch.Builder rows = RowBatch.builder(List.of(ColumnType.BIGINT, ColumnType.DOUBLE_PRECISION));
        for (int index = 0; index < 3 * TIME_COUNT; index++) {
            rows.appendLong(0, CODEC.encodeKey(index % 3, index / 3));
            if (index < 3) {
                rows.appendNull(1);
            } else {
                rows.appendDouble(1, id.sequence());
            }
            rows.endRow();
        }
        return Block.wrap(BlockEncoder.encode(id, rows.build(), 0).bytes());
    }

    private static SeriesCopies.Selection createSelection(long nonce, int version) {
        RowSource source = RowSource.newBuilder()
                .addSources(BlockSource.newBuilder()
                        .addWorkerIds(0)
                        .addBlocks(BlockRun.newBuilder().addSequences(version)))
                .build();
        return new SeriesCopies.Selection(
                source,
                CODEC,
                CODEC.coverPartitions(List.of(new KeyRange(0, CODEC.encodeKey(0, TIME_COUNT - 1)))),
                TimeRange.ALL,
                1,
                SeriesSnapshotId.newBuilder()
                        .setDriverNonce(nonce)
                        .setTableId(TABLE_ID)
                        .setVersion(version)
                        .build());
    }

    /** Reads series 1 from the block {@code version}, and returns the value of each partition. */
    private List<Integer> readSeries(long nonce, int version, long minVersion, long firstChangedPartition) {
        Readings readings = copies.readSeries(
                createSelection(nonce, version),
                List.of(new SeriesCopies.Item(1, TIME_COUNT, minVersion, firstChangedPartition)),
                true,
                rows -> new SeriesCopy.Codec().decodeReadings(rows.getCopy(1)));
        assertThat(Arrays.copyOf(readings.keys(), readings.count()))
                .containsExactly(LongStream.range(1, TIME_COUNT).toArray());
        return IntStream.range(0, PARTITION_COUNT)
                .mapToObj(partition -> (int) readings.values()[4 * partition])
                .toList();
    }

    @Test
    void fetchesOnlyFromTheFirstChangedPartition() {
        assertThat(readSeries(1, 1, 1, 0)).containsExactly(1, 1, 1);
        assertThat(readSeries(1, 2, 1, 2)).containsExactly(1, 1, 2);
        assertThat(readSeries(1, 3, 2, 1)).containsExactly(1, 3, 3);
        assertThat(readSeries(1, 4, 3, UNCHANGED)).containsExactly(1, 3, 3);
    }

    @Test
    void usesTheCopyOfASearchThatWasCanceled() {
        readSeries(1, 1, 1, 0);
        readSeries(1, 2, 1, 1);

        assertThat(readSeries(1, 3, 1, 1)).containsExactly(1, 3, 3);
    }

    @Test
    void ignoresACopyOutsideTheVersionsAndKeepsTheLaterOne() {
        readSeries(1, 2, 2, 0);

        assertThat(readSeries(1, 4, 3, 2)).containsExactly(4, 4, 4);
        assertThat(readSeries(1, 3, 1, UNCHANGED)).containsExactly(3, 3, 3);
        assertThat(readSeries(1, 5, 4, UNCHANGED)).containsExactly(4, 4, 4);
    }

    @Test
    void ignoresTheCopiesOfAnotherDriverOrOfADroppedTable() {
        readSeries(1, 1, 1, 0);

        assertThat(readSeries(2, 2, 1, UNCHANGED)).containsExactly(2, 2, 2);
        copies.removeTables(Set.of(TABLE_ID));
        assertThat(readSeries(1, 3, 1, UNCHANGED)).containsExactly(3, 3, 3);
    }

    @Test
    void givesUpAnEstimateThatIsFarTooLow() {
        assertThat(tryCountRows(1, 1, TIME_COUNT)).isEmpty();
        assertThat(tryCountRows(2, TIME_COUNT, TIME_COUNT - 2)).isEmpty();
        assertThat(tryCountRows(3, TIME_COUNT / 2, TIME_COUNT)).contains(TIME_COUNT - 1L);
    }

    private Optional<Long> tryCountRows(long nonce, long estimatedRowCount, long maxRowCount) {
        return copies.tryReadSeries(
                createSelection(nonce, 1),
                List.of(new SeriesCopies.Item(1, estimatedRowCount, 1, 0)),
                maxRowCount,
                rows -> rows.getCopy(1).countRows());
    }

    @Test
    void countsTheNullsAsStoredRows() {
        long rowCount = copies.readSeries(
                createSelection(1, 1),
                List.of(new SeriesCopies.Item(1, TIME_COUNT, 1, 0)),
                false,
                rows -> rows.getCopy(1).countStoredRows());

        assertThat(rowCount).isEqualTo(TIME_COUNT);
    }

    @Test
    void buildsAChunkFromOneSeriesAtATimeIfTheyStoreManyRows() {
        int singleFetchCount = buildMergedChunk(1, TIME_COUNT);

        assertThat(buildMergedChunk(2, 200_000)).isEqualTo(3 * singleFetchCount);
    }

    /** Builds a chunk of the three series from the block {@code version}, and returns how often that was opened. */
    private int buildMergedChunk(int version, long storedRowCount) {
        SeriesCopies.Selection selection = createSelection(1, version);
        int readingCount = TIME_COUNT - 1;
        DerivedChunk.Builder derivation = DerivedChunk.newBuilder()
                .setKeyCodec(BlockMessages.toMessage(CODEC))
                .setUsesCorners(true)
                .addExtents(BlockMessages.toMessage(selection.extents().getFirst()))
                .setTimes(BlockMessages.toMessage(KeyRange.ALL))
                .setColumns(SeriesColumnsMessage.newBuilder()
                        .setKeyType("INTEGER")
                        .setTimeTypeCode(ColumnType.BIGINT.getCode()))
                .setRowOptions(RowOptionsMessage.newBuilder()
                        .setLastTime(TIME_COUNT)
                        .setOnDuplicate("ERROR")
                        .setOnGap("CONSECUTIVE"));
        for (int ordinal = 0; ordinal < 3; ordinal++) {
            derivation
                    .addPiecesBuilder()
                    .setOrdinal(ordinal)
                    .setFirstPosition(1L + (long) ordinal * readingCount)
                    .setRowCount(readingCount);
            derivation
                    .getCopiesBuilder()
                    .setOwnerWorkerId(1)
                    .addMinVersions(version)
                    .addStoredRowCounts(storedRowCount);
        }
        ChunkId id = ChunkId.newBuilder()
                .setColumnIndex(1)
                .setVersion(version)
                .setInterval(BlockMessages.toMessage(new KeyRange(1, 3L * readingCount)))
                .build();
        BuildChunksRequest request = BuildChunksRequest.newBuilder()
                .addAllSources(selection.source().getSourcesList())
                .addChunks(PlannedChunk.newBuilder()
                        .setId(id)
                        .setStoredRowCount(3 * readingCount)
                        .setDerivation(derivation.build().toByteString()))
                .build();

        assertThat(new DerivedChunks(store, reader, executor, _ -> BuildChunksResponse.getDefaultInstance())
                        .buildChunks(request)
                        .getFetchedByteCountsList())
                .containsExactly(0L);
        assertThat(store.readChunk(ChunkStore.toWholeView(id), ChunkContents::decodeAllKeys)
                        .orElseThrow())
                .containsExactly(LongStream.rangeClosed(1, 3L * readingCount).toArray());
        return openedBlockCount.getAndSet(0);
    }

    @Test
    void sortsSegmentsThatInterleave() {
        SeriesCopy.Codec codec = new SeriesCopy.Codec();
        long[] times = {1, 3, 0, 2};
        double[] values = {10, 30, 0, 20};

        Readings readings = codec.decodeReadings(new SeriesCopy(
                1, List.of(codec.encodeSegment(0, times, values, 0, 2), codec.encodeSegment(0, times, values, 2, 2))));

        assertThat(readings.keys()).startsWith(0, 1, 2, 3);
        assertThat(readings.values()).startsWith(0, 10, 20, 30);
    }
}
