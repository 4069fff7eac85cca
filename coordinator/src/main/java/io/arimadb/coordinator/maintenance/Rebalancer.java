package io.arimadb.coordinator.maintenance;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.storage.KeyCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Chooses the ranges of a clustered table that move to other workers. Clustering then rewrites them, and {@link
 * RangePlacement} gives them to the workers with the smallest share.
 *
 * @param shares the fraction of the rows of which each of {@code workers} should be the first replica
 */
record Rebalancer(CatalogState state, List<WorkerStatus> workers, Map<Integer, Double> shares) {
    /** A smaller table cannot be spread evenly, and a pass over it is short anyway. */
    static final int MIN_RANGES_PER_WORKER = 2;

    private static final int MAX_RUNS_PER_WORKER = 4;

    /** Returns {@code ranges}, with those that should move marked. */
    List<TableRange> markMovedRanges(List<TableRange> ranges, KeyCodec codec) {
        List<TableRange> placed = listPlacedRanges(ranges, codec);
        if (placed.size() < MIN_RANGES_PER_WORKER * workers.size()) {
            return ranges;
        }
        Set<TableRange> moved = Set.copyOf(isFragmented(ranges, codec) ? placed : chooseSurplusRanges(placed));
        return ranges.stream()
                .map(range -> moved.contains(range) ? range.markAsMoved() : range)
                .toList();
    }

    /**
     * The first chunk of each run needs the values before it from another worker. A load in time order leaves runs of one
     * if its blocks happen to match the ranges. The blocks of a table with many series are no chunks.
     */
    boolean isFragmented(List<TableRange> ranges, KeyCodec codec) {
        List<TableRange> placed = codec.isPacked() ? List.of() : listPlacedRanges(ranges, codec);
        long runCount = IntStream.range(1, placed.size())
                .filter(index -> getFirstWorkerId(placed.get(index)) != getFirstWorkerId(placed.get(index - 1)))
                .count();
        return runCount > Math.max(MAX_RUNS_PER_WORKER * workers.size(), placed.size() / 2);
    }

    private static List<TableRange> listPlacedRanges(List<TableRange> ranges, KeyCodec codec) {
        return TableRange.sortBySeries(ranges, codec).stream()
                .filter(range -> range.rowCount() > 0 && range.isPlaced())
                .toList();
    }

    /** Takes the share of the workers that have under half of theirs from the ends of the others' runs, largest first. */
    private List<TableRange> chooseSurplusRanges(List<TableRange> placed) {
        Map<Integer, Holding> holdings = new TreeMap<>();
        long totalRowCount = placed.stream().mapToLong(TableRange::rowCount).sum();
        shares.forEach((workerId, share) -> holdings.put(workerId, new Holding(share * totalRowCount)));
        for (TableRange range : placed) {
            List<Holding> replicas = range.getWorkerIds(state).stream()
                    .filter(holdings::containsKey)
                    .map(holdings::get)
                    .toList();
            if (replicas.size() < state.getReplicationFactor()) {
                // Repair goes first, and a worker that is restarting keeps its ranges.
                return List.of();
            }
            replicas.forEach(holding -> holding.replicaRowCount += range.rowCount());
            replicas.getFirst().ranges.add(range);
            replicas.getFirst().rowCount += range.rowCount();
        }

        double missingRowCount = holdings.values().stream()
                .filter(holding -> 2 * holding.rowCount < holding.share
                        && 2 * holding.replicaRowCount < holding.share * state.getReplicationFactor())
                .mapToDouble(holding -> holding.share - holding.rowCount)
                .sum();
        List<TableRange> surplus = new ArrayList<>();
        while (true) {
            Holding largest = Collections.max(
                    holdings.values(), Comparator.comparingDouble(holding -> holding.rowCount - holding.share));
            if (largest.ranges.isEmpty()) {
                return surplus;
            }
            TableRange range = largest.ranges.removeLast();
            // A range that exceeds the share would leave its own worker short instead.
            if (missingRowCount < range.rowCount() || 2 * (largest.rowCount - range.rowCount()) < largest.share) {
                return surplus;
            }
            surplus.add(range);
            largest.rowCount -= range.rowCount();
            missingRowCount -= range.rowCount();
        }
    }

    private int getFirstWorkerId(TableRange range) {
        return range.getWorkerIds(state).getFirst();
    }

    /** What one worker has of the table. {@code ranges} and {@code rowCount} are those of which it is the first replica. */
    private static final class Holding {
        final double share;
        final List<TableRange> ranges = new ArrayList<>();
        long rowCount;
        long replicaRowCount;

        Holding(double share) {
            this.share = share;
        }
    }
}
