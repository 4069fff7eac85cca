package io.arimadb.coordinator.chunk;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockRun;
import io.arimadb.rpc.proto.BlockSource;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The blocks of a snapshot that overlap some keys, grouped by their live replicas. */
public final class BlockSources {
    private final TableSnapshot snapshot;
    private final KeyRangeSet keys;
    private final WorkerSet workers;
    private final WorkerSet preferences;
    private final Map<List<Integer>, List<VisibleEntry>> blocksByReplicas = new LinkedHashMap<>();

    /**
     * Throws {@code UNAVAILABLE} if one of the blocks has no live replica.
     *
     * @param preferences its preferred workers are tried first
     */
    public BlockSources(ChunkCluster cluster, TableSnapshot snapshot, KeyRangeSet keys, WorkerSet preferences) {
        this.preferences = preferences;
        this.snapshot = snapshot;
        this.keys = keys;
        this.workers = cluster.getWorkers();
        CatalogState state = cluster.catalog().getLocalState();
        for (BlockEntry block : snapshot.getBlocks()) {
            if (keys.overlaps(block.keyRange())) {
                addBlock(block, state.getReplicas(block.id()));
            }
        }
    }

    /** Returns sources that share each group's blocks between its replicas, so that every block is read once. */
    public List<BlockSource> splitBetweenReplicas() {
        List<BlockSource> sources = new ArrayList<>();
        blocksByReplicas.forEach((replicas, blocks) -> {
            for (List<VisibleEntry> share : Lists.partition(blocks, Math.ceilDiv(blocks.size(), replicas.size()))) {
                sources.add(toMessage(orderReplicas(replicas, sources.size()), share));
            }
        });
        return sources;
    }

    /**
     * Returns the sources from which one worker fetches {@code ranges}. It reads its own replica if it has one. Workers
     * differ in their choice of other replicas and in the group that they start with, which spreads the load.
     * Neighbouring workers build neighbouring keys and choose alike, so a replica reads one contiguous part of a block.
     */
    List<BlockSource> listForReader(int readerId, KeyRangeSet ranges) {
        List<BlockSource> sources = new ArrayList<>();
        blocksByReplicas.forEach((replicas, blocks) -> {
            List<VisibleEntry> overlapping = blocks.stream()
                    .filter(entry -> ranges.overlaps(entry.block.keyRange()))
                    .toList();
            if (!overlapping.isEmpty()) {
                int firstIndex = replicas.contains(readerId)
                        ? replicas.indexOf(readerId)
                        : readerId * replicas.size() / workers.getLiveWorkers().size();
                sources.add(addRelay(toMessage(orderReplicas(replicas, firstIndex), overlapping), readerId));
            }
        });
        Collections.rotate(
                sources,
                readerId * sources.size() / Math.max(1, workers.getLiveWorkers().size()));
        return sources;
    }

    private BlockSource addRelay(BlockSource source, int readerId) {
        int workerCount = workers.getLiveWorkers().size();
        int sourceId = source.getWorkerIds(0);
        int relayId = Relays.findRowRelay(readerId, sourceId, workerCount);
        boolean usesRelay = workerCount >= Relays.TWO_STAGE_WORKER_COUNT
                && relayId != readerId
                && relayId != sourceId
                && preferences.isPreferred(relayId);
        return usesRelay ? source.toBuilder().setRelayWorkerId(relayId).build() : source;
    }

    private void addBlock(BlockEntry block, List<Integer> replicas) {
        KeyRangeSet deletedRanges = snapshot.getDeletedRanges(block);
        if (deletedRanges.encloses(block.keyRange())) {
            return;
        }
        List<Integer> liveReplicas =
                replicas.stream().filter(workers::isLive).sorted().toList();
        if (liveReplicas.isEmpty()) {
            throw new ArimadbException(
                    ErrorCode.UNAVAILABLE,
                    "block %s of table \"%s\" is unreachable: workers %s are down"
                            .formatted(block.id(), snapshot.name(), replicas));
        }
        blocksByReplicas
                .computeIfAbsent(liveReplicas, _ -> new ArrayList<>())
                .add(new VisibleEntry(
                        block,
                        deletedRanges.ranges().stream().filter(keys::overlaps).toList()));
    }

    private List<Integer> orderReplicas(List<Integer> replicas, int firstIndex) {
        List<Integer> rotated = new ArrayList<>(replicas);
        Collections.rotate(rotated, -firstIndex);
        return ImmutableList.sortedCopyOf(
                Comparator.comparing(workerId -> !preferences.isPreferred(workerId)), rotated);
    }

    private static BlockSource toMessage(List<Integer> workerIds, List<VisibleEntry> blocks) {
        BlockSource.Builder source = BlockSource.newBuilder().addAllWorkerIds(workerIds);
        for (int index = 0; index < blocks.size(); ) {
            VisibleEntry first = blocks.get(index);
            BlockRun.Builder run = BlockRun.newBuilder()
                    .setTransactionId(first.block.id().transactionId())
                    .addAllDeletedRanges(Lists.transform(first.deletedRanges, BlockMessages::toMessage));
            while (index < blocks.size() && blocks.get(index).sharesRunWith(first)) {
                run.addSequences(blocks.get(index++).block.id().sequence());
            }
            source.addBlocks(run);
        }
        return source.build();
    }

    private record VisibleEntry(BlockEntry block, List<KeyRange> deletedRanges) {
        boolean sharesRunWith(VisibleEntry other) {
            return block.id().transactionId() == other.block.id().transactionId()
                    && deletedRanges.equals(other.deletedRanges);
        }
    }
}
