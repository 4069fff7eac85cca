package io.arimadb.coordinator.maintenance;

import com.google.common.collect.Multimaps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.layout.PlanCache;
import io.arimadb.coordinator.table.BlockPlacement;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.block.BlockWriter;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.rpc.scheduler.RetryPolicy;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites key ranges of a table as one sorted block each, on all workers at once. The workers first sort the ranges
 * onto their own disks, and the other replicas then copy the blocks. Whatever has all its replicas is committed.
 */
record TableClusterer(MaintenanceContext context, BlockPlacement placement, PlanCache plans) {
    private static final Logger LOGGER = LoggerFactory.getLogger(TableClusterer.class);
    private static final RetryPolicy RETRY_POLICY =
            RetryPolicy.withBackoff(ArimadbException::isRetryable, Duration.ofSeconds(3));

    static String getQueueKey(TableSnapshot table) {
        return table.id() + ":(clustering)";
    }

    /** Counts the rows of the table's ranges, unless it is too small to be clustered. */
    Optional<ClusteringPlanner> createPlanner(TableSnapshot table) {
        int blockRows = ClusteringPlanner.chooseBlockRows(
                table, context.catalog().getLocalState().getChunkRows());
        return table.sumStoredRows() < ClusteringPlanner.getMinRowCount(blockRows)
                ? Optional.empty()
                : Optional.of(new ClusteringPlanner(
                                table, plans.getPlan(table, getQueueKey(table), blockRows), blockRows))
                        .filter(ClusteringPlanner::canCluster);
    }

    /** Returns the ranges that are due and that the disks have room for, by the worker that should sort them. */
    Map<Integer, List<TableRange>> assignRanges(TableSnapshot table, ClusteringPlanner planner) {
        List<TableRange> chosen = planner.chooseRanges();
        return chosen.isEmpty() ? Map.of() : createPlacement(table).assignRanges(planner.getRanges(), chosen);
    }

    /** Returns the command that commits the compaction {@code transactionId}, whose base is {@code table}. */
    CatalogCommand clusterRanges(long transactionId, TableSnapshot table) {
        ClusteringPlanner planner = createPlanner(table)
                .orElseThrow(() -> new ArimadbException(ErrorCode.SERIALIZATION_FAILURE, "the table has shrunk"));
        Predicate<WrittenBlock> isIntact = context.watchReplicas();
        RangeSortJob job =
                new RangeSortJob(context.getChunkCluster(), table, transactionId, assignRanges(table, planner));
        try {
            context.getScheduler().runJob(job, RETRY_POLICY);
        } catch (ArimadbException e) {
            Blocking.checkInterrupted();
            LOGGER.info("Cannot sort all ranges of table {} now: {}", table, e.getMessage());
        }
        Metrics.counter("arimadb.clustering.fetched.bytes").increment((double) job.getFetchedByteCount());
        Map<TableRange, WrittenBlock> blocks = replicateBlocks(table, job.getSortedBlocks());
        blocks.values().removeIf(isIntact.negate());
        if (blocks.isEmpty() && job.getTaskCount() > 0) {
            throw new ArimadbException(ErrorCode.UNAVAILABLE, "no range was sorted and replicated");
        }
        Metrics.counter("arimadb.clustering.rows")
                .increment(blocks.keySet().stream()
                        .mapToDouble(TableRange::rowCount)
                        .sum());
        LOGGER.info("Clustered {} of {} ranges of table {}", blocks.size(), job.getTaskCount(), table);
        // The empty ranges count as rewritten, or a block that spans one would never be retired.
        List<KeyRange> replacedKeys = planner.getRanges().stream()
                .filter(range -> range.rowCount() == 0 || blocks.containsKey(range))
                .map(TableRange::keys)
                .toList();
        return CatalogCommands.replaceRanges(
                transactionId, table, new KeyRangeSet(replacedKeys), List.copyOf(blocks.values()));
    }

    private Map<TableRange, WrittenBlock> replicateBlocks(TableSnapshot table, Map<TableRange, WrittenBlock> sorted) {
        RangePlacement ranges = createPlacement(table);
        Map<TableRange, WrittenBlock> replicated = new LinkedHashMap<>();
        context.getScheduler()
                .mapConcurrently(
                        Multimaps.index(
                                        sorted.entrySet(),
                                        entry -> entry.getValue().getReplicaWorkerIds(0))
                                .asMap()
                                .values(),
                        entries -> replicateWorkerBlocks(entries, ranges))
                .forEach(replicated::putAll);
        return replicated;
    }

    /** Copies one worker's blocks, one at a time, until a copy fails. */
    private Map<TableRange, WrittenBlock> replicateWorkerBlocks(
            Collection<Map.Entry<TableRange, WrittenBlock>> sorted, RangePlacement ranges) {
        Map<TableRange, WrittenBlock> replicated = new LinkedHashMap<>();
        try {
            for (Map.Entry<TableRange, WrittenBlock> entry : sorted) {
                WrittenBlock block = entry.getValue();
                BlockTarget target = ranges.chooseTarget(
                        BlockMessages.fromMessage(block.getId()), entry.getKey(), block.getReplicaWorkerIds(0));
                replicated.put(entry.getKey(), new BlockWriter(context.directory()).addReplicas(block, target));
            }
        } catch (ArimadbException e) {
            Blocking.checkInterrupted();
            LOGGER.info("Cannot replicate a sorted block of table {} now: {}", ranges.table(), e.getMessage());
        }
        return replicated;
    }

    private RangePlacement createPlacement(TableSnapshot table) {
        return new RangePlacement(context.catalog().getLocalState(), context.listWritableWorkers(), placement, table);
    }
}
