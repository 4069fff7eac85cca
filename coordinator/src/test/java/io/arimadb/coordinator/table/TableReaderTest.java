package io.arimadb.coordinator.table;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.proto.ScanBlockRequest;
import io.arimadb.rpc.scheduler.SystemClock;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ForwardingClientCall;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableReaderTest {
    private static final int BLOCK_COUNT = 16;
    private static final int ROW_COUNT = 16_000;

    @Test
    void scanOfAnUnsortedTableSendsItsTombstonesToEachWorkerOnce(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, 2, 1)) {
            String tableName = TestTables.createTable(
                    cluster,
                    IntStream.range(0, BLOCK_COUNT)
                            .mapToObj(offset -> TestTables.createRows(
                                    LongStream.iterate(offset, key -> key < ROW_COUNT, key -> key + BLOCK_COUNT), 1))
                            .toArray(RowBatch[]::new));
            KeyRangeSet deleted = new KeyRangeSet(LongStream.range(0, ROW_COUNT / 5)
                    .mapToObj(index -> new KeyRange(5 * index, 5 * index))
                    .toList());
            TestTables.runTransaction(cluster, transaction -> transaction.deleteRanges(tableName, deleted));
            AtomicInteger sentCount = new AtomicInteger();
            try (RpcChannels channels = new RpcChannels(null)) {
                TableReader reader = openReader(
                        cluster, channels, tableName, createCounter(sentCount, ScanBlockRequest::hasTombstones));
                ScanRequest request = new ScanRequest(
                        tableName, List.of(0), KeyRange.ALL, ScanRequest.RowOrder.ASCENDING, ScanRequest.NO_LIMIT);

                List<Long> keys = new ArrayList<>();
                for (BlockEntry block : reader.listBlocks()) {
                    BlockScan scan = new BlockScan(
                            reader, block, request, new BlockScan.Permits(new Semaphore(1), new Semaphore(1)));
                    scan.prefetchPage(4096);
                    for (RowBatch rows = scan.readPage(4096); rows != null; rows = scan.readPage(4096)) {
                        Arrays.stream(rows.getColumn(0).getLongs(), 0, rows.getRowCount())
                                .forEach(keys::add);
                    }
                }

                assertThat(keys.stream().sorted())
                        .isEqualTo(LongStream.range(0, ROW_COUNT)
                                .filter(key -> key % 5 != 0)
                                .boxed()
                                .toList());
                assertThat(sentCount).hasValue(2);
                assertThat(reader.selectTombstones(reader.listBlocks().subList(0, 1)))
                        .isSameAs(reader.selectTombstones(reader.listBlocks().subList(1, 3)));
            }
        }
    }

    /** A later page of such a block is a round trip that nothing overlaps. */
    @Test
    void orderedScanOfSmallDisjointBlocksReadsMostInOnePage(@TempDir Path directory) throws IOException {
        int blockCount = 60;
        int rowsPerBlock = 2000;
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1);
                RpcChannels channels = new RpcChannels(null)) {
            String tableName = TestTables.createTable(
                    cluster,
                    LongStream.range(0, blockCount)
                            .mapToObj(index -> TestTables.createRows(
                                    LongStream.range(index * rowsPerBlock, (index + 1) * rowsPerBlock), 1))
                            .toArray(RowBatch[]::new));
            AtomicInteger laterPageCount = new AtomicInteger();
            OrderedScan scan = new OrderedScan(
                    openReader(
                            cluster, channels, tableName, createCounter(laterPageCount, page -> page.getOffset() > 0)),
                    new ScanRequest(
                            tableName, List.of(0), KeyRange.ALL, ScanRequest.RowOrder.ASCENDING, ScanRequest.NO_LIMIT),
                    new BlockScan.Permits(new Semaphore(8), new Semaphore(1)));

            scan.resume(1);
            long nextKey = 0;
            for (RowBatch rows = scan.readBatch(); rows != null; rows = scan.readBatch()) {
                assertThat(Arrays.copyOf(rows.getColumn(0).getLongs(), rows.getRowCount()))
                        .isEqualTo(LongStream.range(nextKey, nextKey + rows.getRowCount())
                                .toArray());
                nextKey += rows.getRowCount();
            }

            assertThat(nextKey).isEqualTo((long) blockCount * rowsPerBlock);
            assertThat(laterPageCount).hasValueLessThan(10);
        }
    }

    /** One call is answered only after those of all later blocks have been sent. */
    @Test
    void slowCallDoesNotStopThePrefetchOfManySmallBlocks(@TempDir Path directory) throws IOException {
        int blockCount = 160;
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1);
                RpcChannels channels = new RpcChannels(null)) {
            String tableName = TestTables.createTable(
                    cluster,
                    LongStream.range(0, blockCount)
                            .mapToObj(key -> TestTables.createRows(LongStream.of(key), 1))
                            .toArray(RowBatch[]::new));
            CountDownLatch unsentCalls = new CountDownLatch(blockCount);
            AtomicInteger timeoutCount = new AtomicInteger();
            AtomicReference<Object> slowBlock = new AtomicReference<>();
            TableReader reader = openReader(cluster, channels, tableName, createCounter(timeoutCount, page -> {
                unsentCalls.countDown();
                return page.getBlock().equals(slowBlock.get())
                        && !Uninterruptibles.awaitUninterruptibly(unsentCalls, Duration.ofSeconds(30));
            }));
            slowBlock.set(reader.listBlocks().get(85).toVisibleBlock());
            UnorderedScan scan = new UnorderedScan(
                    reader,
                    new ScanRequest(
                            tableName, List.of(0), KeyRange.ALL, ScanRequest.RowOrder.UNORDERED, ScanRequest.NO_LIMIT),
                    new BlockScan.Permits(new Semaphore(8), new Semaphore(1)));

            scan.resume(1);
            for (long key = 0; key < blockCount; key++) {
                assertThat(requireNonNull(scan.readBatch()).getColumn(0).getLongs())
                        .startsWith(key);
                if (key == 100) {
                    scan.suspend();
                    scan.resume(16);
                }
            }

            assertThat(scan.readBatch()).isNull();
            assertThat(timeoutCount).hasValue(0);
        }
    }

    @Test
    void shuffledScanReadsEveryBlockOnceAndSeparatesNeighbors(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            List<Long> keys = LongStream.range(0, 20).boxed().toList();
            String tableName = TestTables.createTable(
                    cluster,
                    keys.stream()
                            .map(key -> TestTables.createRows(LongStream.of(key), 1))
                            .toArray(RowBatch[]::new));
            try (Transaction transaction = cluster.begin();
                    ReadView view = transaction.openView()) {
                assertThat(TestTables.readRows(
                                view, tableName, KeyRange.ALL, ScanRequest.RowOrder.SHUFFLED, ScanRequest.NO_LIMIT))
                        .map(TestTables.Row::key)
                        .containsExactlyInAnyOrderElementsOf(keys)
                        .isNotEqualTo(keys);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"8000, 1000", "200, 20000"})
    void pageOfRepeatedTextsFitsItsReservation(int rowCount, int textLength, @TempDir Path directory)
            throws IOException {
        TableSchema schema =
                new TableSchema(List.of(new Column("ts", ColumnType.BIGINT), new Column("id", ColumnType.TEXT)), 0);
        RowBatch.Builder rows = RowBatch.builder(schema.getColumnTypes());
        String id = "x".repeat(textLength);
        for (long key = 0; key < rowCount; key++) {
            rows.appendLong(0, key);
            rows.appendText(1, id);
            rows.endRow();
        }
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            TestTables.runTransaction(cluster, transaction -> {
                transaction.createTable("t", schema);
                transaction.append("t", rows.build());
            });
            try (Transaction transaction = cluster.begin();
                    ReadView view = transaction.openView();
                    RowCursor scan = view.scanRows(new ScanRequest(
                            "t", List.of(0, 1), KeyRange.ALL, ScanRequest.RowOrder.UNORDERED, ScanRequest.NO_LIMIT))) {
                List<Integer> pageRowCounts = new ArrayList<>();
                for (RowBatch page = scan.readBatch(); page != null; page = scan.readBatch()) {
                    assertThat(cluster.budget.getReservedBytes()).isGreaterThanOrEqualTo(page.getByteSize());
                    pageRowCounts.add(page.getRowCount());
                }

                assertThat(pageRowCounts.stream().mapToInt(Integer::intValue).sum())
                        .isEqualTo(rowCount);
                assertThat(pageRowCounts).hasSizeLessThan(15);
            }
        }
    }

    private static TableReader openReader(
            InProcessCluster cluster, RpcChannels channels, String tableName, ClientInterceptor interceptor) {
        CatalogState state = cluster.catalog.read();
        WorkerDirectory workers = new WorkerDirectory(
                address -> ClientInterceptors.intercept(channels.getChannel(address), interceptor),
                SystemClock.INSTANCE,
                new Random(0),
                Thread::startVirtualThread);
        workers.update(cluster.client.directory().getAddresses());
        return new TableReader(
                state.getTable(tableName),
                KeyRangeSet.ALL,
                new BlockClient(workers, cluster.membership),
                state::getReplicas,
                cluster.catalog::read);
    }

    /** Counts the scan requests that pass {@code filter}. */
    private static ClientInterceptor createCounter(AtomicInteger sentCount, Predicate<ScanBlockRequest> filter) {
        return new ClientInterceptor() {
            @Override
            public <Q, R> ClientCall<Q, R> interceptCall(
                    MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
                return new ForwardingClientCall.SimpleForwardingClientCall<>(next.newCall(method, options)) {
                    @Override
                    public void sendMessage(Q message) {
                        sentCount.addAndGet(filter.test((ScanBlockRequest) message) ? 1 : 0);
                        super.sendMessage(message);
                    }
                };
            }
        };
    }
}
