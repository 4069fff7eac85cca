package io.arimadb.coordinator.batch;

import static io.arimadb.coordinator.table.KeyedTables.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.TaskGroup;
import io.arimadb.coordinator.catalog.InMemoryCatalog;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.chunk.ChunkCluster;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.coordinator.layout.SeriesSchemas;
import io.arimadb.coordinator.table.InProcessCluster;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.model.regression.RegressorTable;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.chunk.RegressionMessages;
import io.arimadb.rpc.proto.RegressorTableMessage;
import io.arimadb.rpc.proto.SeriesBatchRequest;
import io.arimadb.rpc.proto.SeriesItem;
import io.arimadb.rpc.proto.SeriesModel;
import io.arimadb.rpc.proto.SeriesResult;
import io.arimadb.rpc.scheduler.SystemClock;
import io.arimadb.rpc.search.SeriesMessages;
import io.arimadb.storage.RowBatch;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ForwardingClientCall;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests name series by key ranges at cluster version 2, and by corners from version 3. */
class SeriesBatchesTest {
    private static final int SERIES_COUNT = 6;
    private static final int ROW_COUNT = 40;

    /** Gives a series eight rows in each partition. */
    private static final long TIME_STEP = 1 << 18;

    private static final List<SeriesItem> ITEMS = Stream.of(0, 1, 3, 5)
            .map(ordinal -> SeriesItem.newBuilder().setOrdinal(ordinal).build())
            .toList();

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void countsAndReadsSeriesThatAreNotConsecutive(int version, @TempDir Path directory) throws IOException {
        try (InProcessCluster cluster =
                new InProcessCluster(directory, 2, new InMemoryCatalog(1, 1024, new ClusterVersion(version)))) {
            createTable(cluster);
            SeriesBatchRequest.Builder template = SeriesBatchRequest.newBuilder()
                    .setColumns(SeriesSchemas.toMessage(SCHEMA, 2))
                    .setMaxRowCount(ROW_COUNT);
            template.getModelBuilder()
                    .setOrder("(0,0,0)")
                    .setRowOptions(
                            SeriesMessages.toMessage(
                                            SeriesDescriptor.of("t", "value").toReadingOptions())
                                    .toBuilder()
                                    .setFirstTime(10 * TIME_STEP));

            assertThat(runBatch(cluster, template.setDescribeExtent(true).build()))
                    .extracting(result -> result.getExtent().getReadingCount())
                    .containsExactly(30L, 30L, 29L, 29L);
            List<SeriesResult> gaps =
                    runBatch(cluster, template.setMaxDefectCount(10).build());
            assertThat(gaps).extracting(SeriesResult::getRowCount).containsExactly(39L, 39L, 39L, 39L);
            assertThat(gaps)
                    .extracting(result ->
                            result.getAnalysis().getResult().getDefects().getEarliestCount())
                    .containsExactly(0, 0, 1, 1);
        }
    }

    @Test
    void workerOmitsTheResultsThatExceedItsResponse(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            createTable(cluster);

            assertThat(runBatch(
                            cluster, createGapsTemplate().setMaxElementCount(3).build()))
                    .extracting(
                            result -> List.of(SeriesMessages.countElements(result), result.getOmittedElementCount()))
                    .containsExactly(List.of(1L, 0L), List.of(1L, 0L), List.of(1L, 0L), List.of(0L, 1L));
        }
    }

    /** A restarted worker has lost its cache. */
    @ParameterizedTest
    @CsvSource({"2, 4", "3, 1"})
    void regressorTableIsReservedAndSentOnce(int version, int expectedCount, @TempDir Path directory)
            throws IOException {
        try (InProcessCluster cluster =
                        new InProcessCluster(directory, 1, new InMemoryCatalog(1, 1024, new ClusterVersion(version)));
                RpcChannels channels = new RpcChannels(null)) {
            createTable(cluster);
            RegressorTableMessage table = RegressionMessages.toMessage(new RegressorTable(1, new double[30_000]));
            Queue<Long> reservedBytesBySend = new ConcurrentLinkedQueue<>();
            ClientInterceptor recorder = createRecorder(request -> {
                if (request.hasRegressorTable()) {
                    reservedBytesBySend.add(cluster.budget.getReservedBytes());
                }
            });
            WorkerDirectory workers = new WorkerDirectory(
                    address -> ClientInterceptors.intercept(channels.getChannel(address), recorder),
                    SystemClock.INSTANCE,
                    new Random(0),
                    Thread::startVirtualThread);
            workers.update(cluster.client.directory().getAddresses());
            SeriesBatches batches = createBatches(cluster, workers);
            SeriesBatches.Operation operation = createOperation(
                    cluster, createGapsTemplate().setRegressorTable(table).build());

            assertThat(TaskGroup.mapConcurrently(ITEMS, item -> batches.runBatch(operation, List.of(item))))
                    .allMatch(results -> SeriesMessages.countElements(results.getFirst()) == 1);
            assertThat(reservedBytesBySend).hasSize(expectedCount).allMatch(bytes -> bytes > table.getSerializedSize());

            cluster.stopWorker(1);
            cluster.startWorker(1);
            reservedBytesBySend.clear();
            assertThat(batches.runBatch(operation, ITEMS)).hasSameSizeAs(ITEMS);
            assertThat(reservedBytesBySend).isNotEmpty();
        }
    }

    private static ClientInterceptor createRecorder(Consumer<SeriesBatchRequest> listener) {
        return new ClientInterceptor() {
            @Override
            public <Q, R> ClientCall<Q, R> interceptCall(
                    MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
                return new ForwardingClientCall.SimpleForwardingClientCall<>(next.newCall(method, options)) {
                    @Override
                    public void sendMessage(Q message) {
                        if (message instanceof SeriesBatchRequest request) {
                            listener.accept(request);
                        }
                        super.sendMessage(message);
                    }
                };
            }
        };
    }

    private static SeriesBatchRequest.Builder createGapsTemplate() {
        return SeriesBatchRequest.newBuilder()
                .setColumns(SeriesSchemas.toMessage(SCHEMA, 2))
                .setMaxRowCount(ROW_COUNT)
                .setMaxDefectCount(10)
                .setModel(SeriesModel.newBuilder()
                        .setOrder("(0,0,0)")
                        .setRowOptions(SeriesMessages.toMessage(
                                SeriesDescriptor.of("t", "value").toReadingOptions())));
    }

    /** The series with ordinal {@code n} lacks the step {@code 4 * n + 1}. Each block has every third step. */
    private static void createTable(InProcessCluster cluster) {
        try (Transaction transaction = cluster.begin()) {
            transaction.createTable("t", SCHEMA);
            transaction.commit();
        }
        for (int firstStep = 0; firstStep < 3; firstStep++) {
            RowBatch.Builder rows = RowBatch.builder(SCHEMA.getColumnTypes());
            for (int meter = 0; meter < SERIES_COUNT; meter++) {
                for (int step = firstStep; step < ROW_COUNT; step += 3) {
                    if (step != 4 * meter + 1) {
                        rows.appendLong(0, step * TIME_STEP);
                        rows.appendLong(1, meter);
                        rows.appendDouble(2, Math.sin(step * step + meter));
                        rows.endRow();
                    }
                }
            }
            try (Transaction transaction = cluster.begin()) {
                transaction.append("t", rows.build());
                transaction.commit();
            }
        }
    }

    private static List<SeriesResult> runBatch(InProcessCluster cluster, SeriesBatchRequest template) {
        return createBatches(cluster, cluster.client.directory()).runBatch(createOperation(cluster, template), ITEMS);
    }

    private static SeriesBatches createBatches(InProcessCluster cluster, WorkerDirectory workers) {
        return new SeriesBatches(
                new ChunkCluster(cluster.catalog, cluster.membership, new ChunkClient(workers)), cluster.budget);
    }

    private static SeriesBatches.Operation createOperation(InProcessCluster cluster, SeriesBatchRequest template) {
        SeriesContext context = new SeriesContext(
                cluster.catalog.read().getTable("t"),
                UserIdentity.FIRST_ADMINISTRATOR,
                InProcessCluster.TIMEOUT,
                _ -> {});
        return new SeriesBatches.Operation(context, template, 1024);
    }
}
