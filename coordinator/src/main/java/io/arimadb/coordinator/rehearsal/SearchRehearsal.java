package io.arimadb.coordinator.rehearsal;

import com.google.common.collect.Maps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.TableStatements;
import io.arimadb.coordinator.catalog.TransientCatalog;
import io.arimadb.coordinator.catalog.UncommittedBlock;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.chunk.ChunkCluster;
import io.arimadb.coordinator.fit.EstimatorWarmUp;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.coordinator.layout.SeriesProvider;
import io.arimadb.coordinator.layout.SeriesRequest;
import io.arimadb.coordinator.layout.TableSeries;
import io.arimadb.coordinator.maintenance.Maintenance;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.coordinator.placement.ReplicaGroups;
import io.arimadb.coordinator.placement.ReplicaPolicy;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.ChunkMomentsTask;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Recurrence;
import io.arimadb.model.kernel.RecurrenceTask;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.FixedPoint;
import io.arimadb.model.summary.Differencing;
import io.arimadb.model.summary.SeriesSummary;
import io.arimadb.model.summary.SummaryTask;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.TlsFiles;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JIT compile the leader's part of a cold search, which all workers wait for: the count, the placement, the batches of the sort,
 * and the passes. It runs that code on a catalog and on workers of its own, and touches neither real one. See journal/cold-search.md.
 */
public final class SearchRehearsal {
    private static final Logger LOGGER = LoggerFactory.getLogger(SearchRehearsal.class);

    /** A smaller load has few chunks, on which the leader spends little time. */
    private static final long MIN_LOADED_BYTES = 512 << 20;

    /** With fewer, the compiler would delay the load by more than the search gains. */
    private static final int MIN_CORE_COUNT = 4;

    /** The rehearsal's memory is outside the process's budget. */
    private static final long MEMORY_BYTES = 128 << 20;

    private static final long MIN_HEAP_BYTES = 16 * MEMORY_BYTES;

    private static final int SEARCH_COUNT = 2;
    private static final int REPLICATION_FACTOR = 3;
    private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);
    private static final String TABLE_NAME = "(warm-up)";
    private static final TableSchema SCHEMA = new TableSchema(
            List.of(new Column("ts", ColumnType.BIGINT), new Column("value", ColumnType.DOUBLE_PRECISION)), 0);
    private static final Order ORDER = Order.of(1, 1, 1);

    private SearchRehearsal() {}

    /** Returns the service that runs a few seconds of background work, once in a process, when a long load is under way. */
    public static Catalog.LeaderService createService(Catalog catalog, @Nullable TlsFiles tls) {
        Runtime runtime = Runtime.getRuntime();
        AtomicBoolean isPending = new AtomicBoolean(
                runtime.maxMemory() >= MIN_HEAP_BYTES && runtime.availableProcessors() >= MIN_CORE_COUNT);
        return _ -> catalog.addChangeListener(state -> {
            if (isPending.get() && sumLoadedBytes(state) >= MIN_LOADED_BYTES && isPending.getAndSet(false)) {
                Thread.ofPlatform().name("rehearsal").daemon().start(() -> runSearches(catalog, tls));
            }
        });
    }

    private static long sumLoadedBytes(CatalogState state) {
        return state.getUncommittedBlocks().stream()
                .mapToLong(UncommittedBlock::byteCount)
                .sum();
    }

    private static void runSearches(Catalog realCatalog, @Nullable TlsFiles tls) {
        try {
            for (int i = 0; i < SEARCH_COUNT; i++) {
                EstimatorWarmUp.waitForIdleCores(realCatalog);
                var _ = runSearch(tls);
            }
            LOGGER.info("Search warm-up finished");
        } catch (ArimadbException e) {
            LOGGER.info("Search warm-up stopped: {}", e.getMessage());
        }
    }

    /** Returns the number of chunk outputs of the last pass. */
    static int runSearch(@Nullable TlsFiles tls) {
        String host = InetAddress.getLoopbackAddress().getHostAddress();
        try (RpcServer server = RpcServer.start(host, 0, tls, List.of(new SyntheticWorkers()));
                RpcChannels channels = new RpcChannels(tls)) {
            SyntheticMembership membership = SyntheticMembership.create(new NodeAddress(host, server.getPort()));
            WorkerDirectory directory = new WorkerDirectory(channels);
            directory.update(Maps.transformValues(membership.workersById(), WorkerStatus::address));
            Catalog catalog = new TransientCatalog(REPLICATION_FACTOR, SyntheticWorkers.CHUNK_ROWS);
            ReplicaPolicy policy = new ReplicaPolicy(catalog, membership, directory.getScheduler());
            MemoryBudget budget = new MemoryBudget(MEMORY_BYTES);
            Maintenance maintenance = new Maintenance(catalog, membership, directory, policy, List::of, budget);
            var _ = maintenance.createRounds(TransientCatalog.EPOCH);
            SeriesRequest request = createRequest(loadTable(catalog, policy.getGroups()));
            try (SeriesProvider provider = new SeriesProvider(
                            new ChunkCluster(catalog, membership, new ChunkClient(directory)),
                            maintenance.getPlans(),
                            maintenance.getSortedRanges(),
                            budget);
                    TableSeries series = provider.open(request)) {
                // The sorted blocks must not be replicated.
                maintenance.cancelCompactions();
                return runPasses(series);
            } finally {
                maintenance.cancelCompactions();
            }
        }
    }

    private static TableSnapshot loadTable(Catalog catalog, ReplicaGroups groups) {
        commitStatement(catalog, _ -> TableStatements.createTable(TABLE_NAME, SCHEMA));
        List<Integer> workerIds = groups.listMembers();
        commitStatement(catalog, transactionId -> {
            List<WrittenBlock> blocks = IntStream.range(0, SyntheticWorkers.CHUNK_COUNT)
                    .mapToObj(index -> SyntheticWorkers.createBlock(
                            new BlockId(transactionId, index),
                            SyntheticWorkers.KEYS,
                            groups.getReplicaSet(workerIds.get(index % workerIds.size()))))
                    .toList();
            return TableStatements.appendBlocks(catalog.read().getTable(TABLE_NAME), blocks);
        });
        return catalog.read().getTable(TABLE_NAME);
    }

    private static void commitStatement(Catalog catalog, LongFunction<TableStatement> statementFactory) {
        long transactionId = catalog.execute(CatalogCommands.beginTransaction());
        catalog.execute(CatalogCommands.commitTransaction(
                transactionId, UserIdentity.FIRST_ADMINISTRATOR, List.of(statementFactory.apply(transactionId))));
    }

    private static SeriesRequest createRequest(TableSnapshot table) {
        SeriesDescriptor key = SeriesDescriptor.of(TABLE_NAME, "value").resolveFor(ORDER);
        return new SeriesRequest(table, key, null, true, UserIdentity.FIRST_ADMINISTRATOR, WAIT_TIMEOUT, _ -> {})
                .withDifferencings(List.of(Differencing.of(ORDER)));
    }

    /** Runs one pass of each kind that a search of plain orders needs. */
    private static int runPasses(TableSeries series) {
        Differencing differencing = Differencing.of(ORDER);
        List<ChunkTask> summaries = List.of(
                new SummaryTask(differencing, SeriesSummary.LEVELS.get(0), 0, null),
                new SummaryTask(differencing, SeriesSummary.LEVELS.get(1), 0, FixedPoint.forMagnitude(1)),
                new ChunkMomentsTask(ORDER.getDifferencingLag()));
        summaries.forEach(task -> series.runTask(task, List.of()));
        Recurrence recurrence = new Recurrence(ORDER, new double[] {0.5, 0.9}, DerivativeOrder.GRADIENT);
        return series.runTask(
                        RecurrenceTask.of(recurrence, series.getRowCount(), RecurrenceTask.Seeding.CHUNKS), List.of())
                .chunkOutputs()
                .size();
    }
}
