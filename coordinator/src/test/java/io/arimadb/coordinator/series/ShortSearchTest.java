package io.arimadb.coordinator.series;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Futures;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.batch.SeriesWorkers;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.chunk.ChunkCluster;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.chunk.SortedRanges;
import io.arimadb.coordinator.layout.PlanCache;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.coordinator.layout.SeriesProvider;
import io.arimadb.coordinator.layout.SeriesRequest;
import io.arimadb.coordinator.layout.TableSeries;
import io.arimadb.coordinator.table.InProcessCluster;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.search.OrderFitter;
import io.arimadb.model.search.SearchSpec;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.StoredFit;
import io.arimadb.rpc.scheduler.NoResponseException;
import io.arimadb.rpc.search.FitRecorder;
import io.arimadb.rpc.search.StoredFits;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the searches that run as one task, on a worker or on the coordinator, with those that run on chunks. */
class ShortSearchTest {
    private static final int WORKER_COUNT = 3;
    /** No worker has more cores. */
    private static final int LOCAL_THREAD_COUNT = Runtime.getRuntime().availableProcessors();

    private static final long STEP_MICROS = 1_800_000_000L;
    private static final String ORDERS = "(0..2,1,0..1); (1,0,1); (1,0,0)(0,1,1)[24]";
    private static final TableSchema SCHEMA = new TableSchema(
            List.of(new Column("ts", ColumnType.TIMESTAMPTZ), new Column("value", ColumnType.DOUBLE_PRECISION)), 0);

    private static InProcessCluster cluster;
    private static SeriesProvider provider;
    private static ShortSearchClient workerClient;
    private static ShortSearchClient localClient;
    private static ChunkCluster chunks;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, WORKER_COUNT, 2);
        chunks = new ChunkCluster(cluster.catalog, cluster.membership, new ChunkClient(cluster.client.directory()));
        provider = new SeriesProvider(
                chunks,
                new PlanCache(chunks, cluster.budget),
                new SortedRanges(_ -> Futures.immediateVoidFuture()),
                cluster.budget);
        provider.setDrivenTables(_ -> true);
        workerClient = new ShortSearchClient(chunks, cluster.budget, 0);
        localClient = new ShortSearchClient(chunks, cluster.budget, LOCAL_THREAD_COUNT);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        workerClient.close();
        localClient.close();
        provider.close();
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource(OnGap.class)
    void matchesTheChunkedSearchUnderEveryGapPolicy(OnGap onGap) {
        TableSnapshot table =
                createTable(3000, index -> index % 97 != 5 && (index < 1200 || index > 1500) && index != 2996);
        List<FitOutcome> outcomes = assertSameOutcomes(table, createKey(table, onGap), FitOptions.DEFAULT);
        assertThat(outcomes).allMatch(outcome -> outcome.getErrorCode().isEmpty() == (onGap != OnGap.ERROR));
    }

    @Test
    void matchesTheChunkedSearchWithOtherOptions() {
        TableSnapshot table = createTable(3000, _ -> true);
        SeriesDescriptor key = createKey(table, OnGap.DEFAULT);
        assertSameOutcomes(table, key.withLastTime(2000 * STEP_MICROS), FitOptions.DEFAULT.withIncludeMean(true));
        assertSameOutcomes(table, key, FitOptions.DEFAULT.withMethod(FitOptions.Method.ML));
        assertSameOutcomes(table, key, FitOptions.DEFAULT.withInitialValues(FitOptions.InitialValues.ZERO));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 20})
    void refusesTooFewRowsAsTheChunkedSearchDoes(int rowCount) {
        TableSnapshot table = createTable(rowCount, _ -> true);
        List<FitOutcome> outcomes = assertSameOutcomes(table, createKey(table, OnGap.DEFAULT), FitOptions.DEFAULT);
        assertThat(outcomes.getLast().getErrorCode()).isEqualTo("INVALID_SERIES");
    }

    @Test
    void survivesEachPausedWorker() {
        TableSnapshot table = createTable(2000, _ -> true);
        SeriesDescriptor key = createKey(table, OnGap.DEFAULT);
        List<FitOutcome> expected = runSearch(workerClient, table, key, FitOptions.DEFAULT);
        for (int workerId = 1; workerId <= WORKER_COUNT; workerId++) {
            cluster.setPaused(workerId, true);
            try {
                assertThat(runSearch(workerClient, table, key, FitOptions.DEFAULT))
                        .isEqualTo(expected);
                assertThat(runSearch(localClient, table, key, FitOptions.DEFAULT))
                        .isEqualTo(expected);
            } finally {
                cluster.setPaused(workerId, false);
            }
        }
    }

    @Test
    void taskThatKeepsEndingItsWorkerIsNotRetriedForever() {
        SeriesContext context = new SeriesContext(
                createTable(100, _ -> true), UserIdentity.FIRST_ADMINISTRATOR, InProcessCluster.TIMEOUT, _ -> {});
        AtomicInteger callCount = new AtomicInteger();

        assertThatThrownBy(() -> new SeriesWorkers(chunks).runTask(context, List.of(KeyRange.ALL), (_, _) -> {
                    callCount.incrementAndGet();
                    return Futures.immediateFailedFuture(new NoResponseException(new IOException("connection reset")));
                }))
                .hasMessageContaining("workers stopped responding 8 times")
                .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
        assertThat(callCount).hasValueGreaterThanOrEqualTo(8);
    }

    @Test
    void coordinatorComputesASearchOnlyIfItHasAThreadAndTheMemory() {
        TableSnapshot table = createTable(2000, _ -> true);
        SeriesDescriptor key = createKey(table, OnGap.DEFAULT);
        MeterRegistry registry = new SimpleMeterRegistry();
        Metrics.addRegistry(registry);
        try (ShortSearchClient smallClient =
                new ShortSearchClient(chunks, new MemoryBudget(1 << 10), LOCAL_THREAD_COUNT)) {
            List<FitOutcome> expected = runSearch(localClient, table, key, FitOptions.DEFAULT);
            assertThat(runSearch(smallClient, table, key, FitOptions.DEFAULT)).isEqualTo(expected);
            assertThat(runSearch(workerClient, table, key, FitOptions.DEFAULT)).isEqualTo(expected);

            assertThat(registry.counter("arimadb.short.searches", "node", "coordinator")
                            .count())
                    .isEqualTo(1);
            assertThat(registry.counter("arimadb.short.searches", "node", "worker")
                            .count())
                    .isEqualTo(2);
        } finally {
            Metrics.removeRegistry(registry);
        }
    }

    private static List<FitOutcome> assertSameOutcomes(TableSnapshot table, SeriesDescriptor key, FitOptions options) {
        List<Order> orders = OrderList.parse(ORDERS);
        List<FitOutcome> expected = new ArrayList<>();
        for (Order order : orders) {
            FitRecorder recorder = new FitRecorder(expected.size(), order);
            SeriesRequest request = new SeriesRequest(
                    table,
                    key.resolveFor(order),
                    null,
                    true,
                    UserIdentity.FIRST_ADMINISTRATOR,
                    InProcessCluster.TIMEOUT,
                    _ -> {});
            try (TableSeries series = provider.open(request)) {
                expected.add(recorder.createOutcome(StoredFits.toMessage(
                        new OrderFitter(orders, options).fitOrder(series, series, order, FitListener.NONE))));
            } catch (ArimadbException e) {
                expected.add(recorder.createFailure(e));
            }
        }
        assertThat(runSearch(workerClient, table, key, options)).containsExactlyElementsOf(expected);
        assertThat(runSearch(localClient, table, key, options)).containsExactlyElementsOf(expected);
        return expected;
    }

    /** Returns the outcomes without their passes, whose durations vary. */
    private static List<FitOutcome> runSearch(
            ShortSearchClient client, TableSnapshot table, SeriesDescriptor key, FitOptions options) {
        List<Order> orders = OrderList.parse(ORDERS);
        SearchSpec spec = new SearchSpec(
                orders, Lists.transform(orders, order -> key.resolveFor(order).toRowOptions()), options);
        SeriesContext context =
                new SeriesContext(table, UserIdentity.FIRST_ADMINISTRATOR, InProcessCluster.TIMEOUT, _ -> {});
        assertThat(client.isShort(table)).isTrue();
        return client
                .runSearch(
                        context,
                        spec,
                        1,
                        IntStream.range(0, orders.size()).boxed().toList())
                .stream()
                .map(outcome -> {
                    StoredFit fit = StoredFits.parseOutcome(outcome);
                    if (outcome.getErrorCode().isEmpty()) {
                        assertThat(fit.getPassesList()).isNotEmpty().allMatch(pass -> pass.getChunkCount() == 1);
                    }
                    return outcome.toBuilder()
                            .setResult(fit.toBuilder().clearPasses().build().toByteString())
                            .build();
                })
                .toList();
    }

    private static SeriesDescriptor createKey(TableSnapshot table, OnGap onGap) {
        return SeriesDescriptor.of(table.name(), "value").withOnGap(onGap);
    }

    /** Commits the odd and the even rows apart, so that a task must sort them. A row that is not {@code hasValue} is NULL. */
    private static TableSnapshot createTable(int rowCount, IntPredicate hasValue) {
        String name = "t" + cluster.catalog.read().getLogIndex();
        Random random = new Random(rowCount);
        List<RowBatch.Builder> batches =
                List.of(RowBatch.builder(SCHEMA.getColumnTypes()), RowBatch.builder(SCHEMA.getColumnTypes()));
        double noise = 0;
        for (int index = 0; index < rowCount; index++) {
            noise = 0.7 * noise + random.nextGaussian();
            RowBatch.Builder rows = batches.get(index % 2);
            rows.appendLong(0, index * STEP_MICROS);
            if (hasValue.test(index)) {
                rows.appendDouble(1, 50 + 5 * Math.sin(index * Math.PI / 12) + noise);
            } else {
                rows.appendNull(1);
            }
            rows.endRow();
        }
        try (Transaction transaction = cluster.begin()) {
            transaction.createTable(name, SCHEMA);
            transaction.commit();
        }
        for (RowBatch.Builder rows : batches) {
            try (Transaction transaction = cluster.begin()) {
                transaction.append(name, rows.build());
                transaction.commit();
            }
        }
        return cluster.catalog.read().getTable(name);
    }
}
