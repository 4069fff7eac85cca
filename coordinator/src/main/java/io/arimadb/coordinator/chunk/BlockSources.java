package io.arimadb.coordinator.chunk;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.SeriesBlockIndex;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.TombstoneSelector;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockRun;
import io.arimadb.rpc.proto.BlockSource;
import io.arimadb.rpc.proto.TombstonesMessage;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.KeySet;
import io.arimadb.storage.Tombstones;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The blocks of a snapshot that can have visible rows with some keys, grouped by their live replicas. Immutable. */
public final class BlockSources {
    private static final int MAX_KEY_RANGE_COUNT = 16;

    /** A relay doubles the bytes to save connections, and a reader of fewer sources has no more of those than it has relays. */
    private static final int MIN_RELAYED_SOURCE_COUNT = 64;

    private final BlockLayout layout;
    private final TableSnapshot snapshot;
    private final KeySet keys;
    private final WorkerSet workers;
    private final WorkerSet preferences;
    private final Map<List<Integer>, Group> blocksByReplicas = new LinkedHashMap<>();

    /** The blocks that have the same live replicas. */
    private final class Group {
        final List<BlockEntry> blocks = new ArrayList<>();
        final Supplier<BlockSource> message =
                Suppliers.memoize(() -> toMessage(blocks).build());

        /** The keys that all blocks span, which in a shuffled load are most. Null if there are none. */
        @Nullable
        KeyRange commonKeys = KeyRange.ALL;

        /** Encloses the keys of all blocks. In a clustered table, a reader's keys overlap those of few groups. */
        KeyRange spannedKeys = KeyRange.ALL;

        void addBlock(BlockEntry block) {
            spannedKeys = blocks.isEmpty() ? block.keyRange() : spannedKeys.span(block.keyRange());
            blocks.add(block);
            commonKeys = commonKeys == null
                    ? null
                    : commonKeys.intersect(block.keyRange()).orElse(null);
        }
    }

    /** The blocks that one request reads, and the tombstones that apply to them. */
    public record Selection(List<BlockSource> sources, TombstonesMessage tombstones) {}

    /**
     * Throws {@code UNAVAILABLE} if one of the blocks has no live replica.
     *
     * @param preferences its preferred workers are tried first
     */
    public BlockSources(ChunkCluster cluster, BlockLayout layout, KeySet keys, WorkerSet preferences) {
        this(layout, keys, cluster.getWorkers(), preferences);
    }

    /** {@code workers} has all live workers. */
    public BlockSources(BlockLayout layout, KeySet keys, WorkerSet workers, WorkerSet preferences) {
        this.preferences = preferences;
        this.layout = layout;
        this.snapshot = layout.table();
        this.keys = keys;
        this.workers = workers;
        Map<List<Integer>, Group> groupsByAllReplicas = new HashMap<>();
        for (BlockEntry block : SeriesBlockIndex.listBlocks(snapshot, keys)) {
            if (snapshot.tombstones().isEmpty() || snapshot.canHaveRows(block, keys)) {
                groupsByAllReplicas
                        .computeIfAbsent(
                                layout.replicaFinder().apply(block.id()), replicas -> getGroup(block, replicas))
                        .addBlock(block);
            }
        }
    }

    /** Returns the number of distinct replica sets, which bounds the calls of one fetch. */
    public int getSourceCount() {
        return blocksByReplicas.size();
    }

    /** Returns the id of each live worker once for each of the blocks that it stores. */
    public Multiset<Integer> countBlocksByWorker() {
        Multiset<Integer> workerIds = HashMultiset.create();
        blocksByReplicas.forEach((replicas, group) -> replicas.forEach(id -> workerIds.add(id, group.blocks.size())));
        return workerIds;
    }

    /** Returns selections of one source each, which share each group's blocks between its replicas. */
    public List<Selection> splitBetweenReplicas() {
        TombstoneSelector tombstones = new TombstoneSelector(snapshot, keys);
        List<Selection> selections = new ArrayList<>();
        blocksByReplicas.forEach((replicas, group) -> {
            for (List<BlockEntry> share :
                    Lists.partition(group.blocks, Math.ceilDiv(group.blocks.size(), replicas.size()))) {
                selections.add(new Selection(
                        List.of(toMessage(share)
                                .addAllWorkerIds(orderReplicas(replicas, selections.size()))
                                .build()),
                        tombstones.selectTombstones(share)));
            }
        });
        return selections;
    }

    /**
     * Returns the sources from which one worker fetches {@code ranges}. It reads its own replica if it has one. Workers
     * differ in their choice of other replicas and in the group that they start with, which spreads the load.
     * Neighbouring workers build neighbouring keys and choose alike, so a replica reads one contiguous part of a block.
     */
    public Selection selectForReader(int readerId, KeySet ranges) {
        return selectForReader(readerId, ranges, _ -> 1);
    }

    /** As {@link #selectForReader(int, KeySet)}, where the replicas of a block share its readers in proportion to {@code weights}. */
    public Selection selectForReader(int readerId, KeySet ranges, IntToDoubleFunction weights) {
        // The key range of a block that spans partitions overlaps those of all series, so only the index finds the few
        // that are needed.
        BlockSources candidates = snapshot.schema().hasSeriesColumn() && !ranges.equals(keys)
                ? new BlockSources(layout, ranges, workers, preferences)
                : this;
        return candidates.selectFromGroups(readerId, ranges, weights);
    }

    private Selection selectFromGroups(int readerId, KeySet ranges, IntToDoubleFunction weights) {
        List<BlockSource> sources = new ArrayList<>();
        List<BlockEntry> selected = new ArrayList<>();
        // This runs for every batch of a sort, over all blocks of a load, which mostly has no tombstone.
        boolean hasTombstones = !snapshot.tombstones().isEmpty();
        blocksByReplicas.forEach((replicas, group) -> {
            if (!ranges.overlaps(group.spannedKeys)) {
                return;
            }
            boolean selectsAll = !hasTombstones && group.commonKeys != null && ranges.overlaps(group.commonKeys);
            List<BlockEntry> overlapping = selectsAll
                    ? group.blocks
                    : group.blocks.stream()
                            .filter(block -> hasTombstones
                                    ? snapshot.canHaveRows(block, ranges)
                                    : ranges.overlaps(block.keyRange()))
                            .toList();
            if (!overlapping.isEmpty()) {
                int firstIndex = replicas.contains(readerId)
                        ? replicas.indexOf(readerId)
                        : chooseReplica(replicas, readerId, weights);
                BlockSource.Builder source = selectsAll ? group.message.get().toBuilder() : toMessage(overlapping);
                sources.add(addRelay(source.addAllWorkerIds(orderReplicas(replicas, firstIndex)), readerId)
                        .build());
                selected.addAll(hasTombstones ? overlapping : List.of());
            }
        });
        if (sources.size() > 1) {
            Collections.rotate(
                    sources,
                    readerId
                            * sources.size()
                            / Math.max(1, workers.getLiveWorkers().size()));
        }
        return new Selection(
                sources,
                BlockMessages.toMessage(
                        hasTombstones ? snapshot.selectTombstones(selected, ranges) : Tombstones.EMPTY));
    }

    private int chooseReplica(List<Integer> replicas, int readerId, IntToDoubleFunction weights) {
        double totalWeight = 0;
        for (int workerId : replicas) {
            totalWeight += weights.applyAsDouble(workerId);
        }
        int workerCount = workers.getLiveWorkers().size();
        double position = totalWeight * (readerId % workerCount) / workerCount;
        int index = 0;
        for (; index + 1 < replicas.size() && position >= weights.applyAsDouble(replicas.get(index)); index++) {
            position -= weights.applyAsDouble(replicas.get(index));
        }
        return index;
    }

    private BlockSource.Builder addRelay(BlockSource.Builder source, int readerId) {
        if (getSourceCount() < MIN_RELAYED_SOURCE_COUNT) {
            return source;
        }
        int workerCount = workers.getLiveWorkers().size();
        int sourceId = source.getWorkerIds(0);
        int relayId = Relays.findRowRelay(readerId, sourceId, workerCount);
        boolean usesRelay = workerCount >= Relays.TWO_STAGE_WORKER_COUNT
                && relayId != readerId
                && relayId != sourceId
                && preferences.isPreferred(relayId);
        return usesRelay ? source.setRelayWorkerId(relayId) : source;
    }

    private Group getGroup(BlockEntry block, List<Integer> replicas) {
        List<Integer> liveReplicas =
                replicas.stream().filter(workers::isLive).sorted().toList();
        if (liveReplicas.isEmpty()) {
            throw new ArimadbException(
                    ErrorCode.UNAVAILABLE,
                    "block %s of table \"%s\" is unreachable: workers %s are down"
                            .formatted(block.id(), snapshot.name(), replicas));
        }
        return blocksByReplicas.computeIfAbsent(liveReplicas, _ -> new Group());
    }

    private List<Integer> orderReplicas(List<Integer> replicas, int firstIndex) {
        List<Integer> rotated = new ArrayList<>(replicas);
        Collections.rotate(rotated, -firstIndex);
        return ImmutableList.sortedCopyOf(
                Comparator.comparing(workerId -> !preferences.isPreferred(workerId)), rotated);
    }

    private BlockSource.Builder toMessage(List<BlockEntry> blocks) {
        BlockSource.Builder source = BlockSource.newBuilder();
        for (int index = 0; index < blocks.size(); ) {
            BlockEntry first = blocks.get(index);
            BlockRun.Builder run = BlockRun.newBuilder()
                    .setTransactionId(first.id().transactionId())
                    .setCommitOrder(BlockMessages.toMessage(first.commitOrder()));
            while (index < blocks.size() && areInOneRun(first, blocks.get(index))) {
                run.addSequences(blocks.get(index++).id().sequence());
            }
            source.addBlocks(run);
        }
        if (snapshot.schema().hasSeriesColumn()) {
            // A request for many series may find most partitions in the worker's cache.
            source.addAllKeyRanges(Lists.transform(
                    new KeyRangeSet(Lists.transform(blocks, BlockEntry::keyRange))
                            .coarsen(MAX_KEY_RANGE_COUNT)
                            .ranges(),
                    BlockMessages::toMessage));
        }
        return source;
    }

    private static boolean areInOneRun(BlockEntry first, BlockEntry second) {
        return first.id().transactionId() == second.id().transactionId()
                && first.commitOrder().equals(second.commitOrder());
    }
}
