package io.arimadb.coordinator.maintenance;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.MapMaker;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.GuardedTask;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.layout.PlanCache;
import io.arimadb.coordinator.table.BlockPlacement;
import io.arimadb.rpc.proto.CatalogCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the compactions of one epoch: at most one for each table, which either clusters ranges or merges blocks. A
 * compaction changes neither the rows nor the version of its table.
 */
final class TableCompactor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(TableCompactor.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(10);
    private static final int MAX_RUNNING_COUNT = 8;

    private final MaintenanceContext context;
    private final long epoch;
    private final TableClusterer clusterer;
    private final BlockMerger merger;

    /** The ids of the tables whose last attempt of each kind failed recently. */
    private final Set<Long> failedClusterings;

    private final Set<Long> failedMerges;
    private final Map<Long, ListenableFuture<?>> runsByTableId = new HashMap<>();
    private boolean isClosed;

    /** Snapshots that need no compaction. Weak keys are compared by identity. */
    private final Set<TableSnapshot> compactSnapshots =
            Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

    TableCompactor(MaintenanceContext context, BlockPlacement placement, PlanCache plans, long epoch) {
        this.context = context;
        this.epoch = epoch;
        clusterer = new TableClusterer(context, placement, plans);
        merger = new BlockMerger(context, placement);
        failedClusterings = createExpiringSet();
        failedMerges = createExpiringSet();
    }

    /** Starts compacting the tables that may need it, without waiting. Returns whether some had to be left out. */
    synchronized boolean runRound() {
        runsByTableId.values().removeIf(Future::isDone);
        List<TableSnapshot> tables = context.catalog().getLocalState().getTables().stream()
                .filter(table -> !compactSnapshots.contains(table) && !runsByTableId.containsKey(table.id()))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(tables, context.getScheduler().getRandom());
        for (TableSnapshot table : tables) {
            if (runsByTableId.size() >= MAX_RUNNING_COUNT) {
                return true;
            }
            startRun(table.name(), table.id());
        }
        return false;
    }

    /** Runs one compaction of the table if it needs one, and returns whether that succeeded. */
    boolean compactTable(TableSnapshot table) {
        if (context.listWritableWorkers().size()
                < context.catalog().getLocalState().getReplicationFactor()) {
            return false;
        }
        Optional<ClusteringPlanner> planner = callUnlessFailed(
                        failedClusterings, table, () -> clusterer.createPlanner(table))
                .flatMap(Function.identity());
        boolean needsClustering =
                planner.filter(present -> !present.chooseRanges().isEmpty()).isPresent();
        if (needsClustering
                && !clusterer.assignRanges(table, planner.orElseThrow()).isEmpty()) {
            return runCompaction(failedClusterings, table, clusterer::clusterRanges);
        }
        MergePlanner merges = new MergePlanner(
                context.catalog().getLocalState().getChunkRows(),
                context.listWritableWorkers().size(),
                planner.map(ClusteringPlanner::getMergeableBlocks).orElse(table.getBlocks()),
                planner.isEmpty() || needsClustering);
        if (merges.chooseGroups(table, _ -> true).isEmpty()) {
            if (!needsClustering && !failedClusterings.contains(table.id())) {
                compactSnapshots.add(table);
            }
            return false;
        }
        return !merges.chooseGroups(table, block -> merger.isReadable(table, block))
                        .isEmpty()
                && runCompaction(
                        failedMerges,
                        table,
                        (transactionId, base) -> merger.mergeGroups(
                                transactionId,
                                base,
                                merges.chooseGroups(base, block -> merger.isReadable(base, block))));
    }

    /** Cancels the running compactions. */
    @Override
    public synchronized void close() {
        isClosed = true;
        runsByTableId.values().forEach(run -> run.cancel(true));
    }

    private void startRun(String tableName, long tableId) {
        GuardedTask task = new GuardedTask("compaction", () -> {
            while (findTable(tableName, tableId).map(this::compactTable).orElse(false)) {
                Blocking.checkInterrupted();
            }
        });
        if (!isClosed) {
            runsByTableId.put(tableId, context.getScheduler().startBlockingCall(Executors.callable(task::run)));
        }
    }

    private boolean runCompaction(
            Set<Long> failedIds, TableSnapshot table, BiFunction<Long, TableSnapshot, CatalogCommand> body) {
        return callUnlessFailed(failedIds, table, () -> {
                    context.runTransaction(
                            epoch,
                            CatalogCommands.beginCompaction(table.id()),
                            transactionId -> body.apply(
                                    transactionId,
                                    findTable(table.name(), table.id())
                                            .orElseThrow(() -> new ArimadbException(
                                                    ErrorCode.UNDEFINED_TABLE, "the table was dropped"))));
                    return table;
                })
                .isPresent();
    }

    private <T> Optional<T> callUnlessFailed(Set<Long> failedIds, TableSnapshot table, Supplier<T> step) {
        try {
            return failedIds.contains(table.id()) ? Optional.empty() : Optional.of(step.get());
        } catch (ArimadbException e) {
            Blocking.checkInterrupted();
            LOGGER.info("Cannot compact table {} now: {}", table, e.getMessage());
            failedIds.add(table.id());
            return Optional.empty();
        }
    }

    private Optional<TableSnapshot> findTable(String name, long id) {
        return context.catalog().getLocalState().findTable(name).filter(table -> table.id() == id);
    }

    private Set<Long> createExpiringSet() {
        return Collections.newSetFromMap(CacheBuilder.newBuilder()
                .ticker(context.ticker())
                .expireAfterWrite(RETRY_DELAY)
                .<Long, Boolean>build()
                .asMap());
    }
}
