package io.arimadb.coordinator.simulation;

import com.google.protobuf.InvalidProtocolBufferException;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.block.DiskReserve;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.BlockData;
import io.arimadb.rpc.proto.BlockIdList;
import io.arimadb.rpc.proto.BlockIdMessage;
import io.arimadb.rpc.proto.CompactBlocksRequest;
import io.arimadb.rpc.proto.CompactionSource;
import io.arimadb.rpc.proto.CopyBlockRequest;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.Tombstones;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** One worker's disk, as blocks.proto specifies it. A block's bytes are its id. */
final class SimulatedBlockService {
    static final long DEFAULT_DISK_BUDGET_BYTES = 1L << 36;

    private final SimulatedCluster cluster;
    private final int workerId;
    private final String diskId;
    private final Set<BlockId> storedIds = new TreeSet<>();
    private final Set<BlockId> unsyncedIds = new TreeSet<>();
    /** The blocks that an injected fault took from this disk. */
    private final Set<BlockId> lostIds = new TreeSet<>();

    /** A write that would exceed it fails. */
    long diskBudgetBytes = DEFAULT_DISK_BUDGET_BYTES;

    /** How many copies have used the disk reserve although they had several sources. */
    int reserveCopyCount;

    private long usedBytes;
    private long copyToken;

    SimulatedBlockService(SimulatedCluster cluster, int workerId, String diskId) {
        this.cluster = cluster;
        this.workerId = workerId;
        this.diskId = diskId;
    }

    static boolean isReadable(SimulatedCluster cluster, BlockId blockId, List<Integer> workerIds) {
        return workerIds.stream()
                .map(cluster::getWorker)
                .anyMatch(worker -> worker.isRunning() && worker.blocks.storesBlock(blockId));
    }

    boolean storesBlock(BlockId blockId) {
        return storedIds.contains(blockId);
    }

    boolean hasLostBlock(BlockId blockId) {
        return lostIds.contains(blockId);
    }

    void recordCrash() {
        copyToken++;
        unsyncedIds.forEach(this::deleteBlock);
    }

    void loseAllBlocks() {
        lostIds.addAll(storedIds);
        storedIds.clear();
        usedBytes = 0;
    }

    long getUsedBytes() {
        return usedBytes;
    }

    Set<BlockId> getStoredIds() {
        return Collections.unmodifiableSet(storedIds);
    }

    /** A block that is not synced is lost in the next crash. */
    void storeBlock(BlockId blockId, boolean isSynced) {
        if (!hasRoomFor(blockId)) {
            throw new ArimadbException(ErrorCode.DISK_FULL, "the disk of worker %d is full".formatted(workerId));
        }
        usedBytes += storedIds.add(blockId) ? cluster.countBytes(blockId) : 0;
        if (!isSynced) {
            unsyncedIds.add(blockId);
        }
    }

    Acknowledgement writeBlock(BlockData request) {
        try {
            BlockId blockId = BlockMessages.fromMessage(BlockIdMessage.parseFrom(request.getData()));
            storeBlock(blockId, cluster.plantedFault != PlantedFault.WRITE_ACKNOWLEDGED_BEFORE_SYNC);
            return Acknowledgement.getDefaultInstance();
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    Acknowledgement copyBlock(CopyBlockRequest request) {
        copyToken++;
        BlockId blockId = BlockMessages.fromMessage(request.getId());
        if (cluster.plantedFault != PlantedFault.COPY_ACKNOWLEDGED_WITHOUT_WRITE) {
            checkReadable(blockId, request.getSourceWorkerIdsList());
            if (!storesBlock(blockId)
                    && DiskReserve.getUsableBytes(diskBudgetBytes, usedBytes) < cluster.countBytes(blockId)) {
                if (request.getKeepsDiskReserve()) {
                    throw new ArimadbException(
                            ErrorCode.DISK_FULL, "worker %d keeps its disk reserve".formatted(workerId));
                }
                reserveCopyCount += request.getSourceWorkerIdsCount() > 1 ? 1 : 0;
            }
            storeBlock(blockId, true);
        }
        lostIds.remove(blockId);
        return Acknowledgement.getDefaultInstance();
    }

    WrittenBlock compactBlocks(CompactBlocksRequest request) {
        Tombstones tombstones = BlockMessages.fromMessage(request.getTombstones());
        List<Rows> sources = new ArrayList<>();
        for (CompactionSource source : request.getSourcesList()) {
            BlockId sourceId = BlockMessages.getBlockId(source.getBlock());
            checkReadable(sourceId, source.getWorkerIdsList());
            sources.add(cluster.blockContents
                    .get(sourceId)
                    .applyTombstones(
                            tombstones,
                            BlockMessages.fromMessage(source.getBlock().getCommitOrder())));
        }
        Rows merged = Rows.concatenate(sources);
        if (merged.size() == 0) {
            return WrittenBlock.getDefaultInstance();
        }
        BlockId blockId = BlockMessages.fromMessage(request.getTarget().getId());
        WrittenBlock.Builder block = cluster.createBlock(blockId, merged);
        List<Integer> replicaIds = Stream.concat(
                        request.getTarget().getReplicaWorkerIdsList().stream(),
                        request.getTarget().getSpareWorkerIdsList().stream())
                .filter(id -> cluster.getWorker(id).isRunning()
                        && cluster.getWorker(id).blocks.hasRoomFor(blockId))
                .limit(request.getTarget().getReplicaWorkerIdsCount())
                .toList();
        if (replicaIds.size() < request.getTarget().getReplicaWorkerIdsCount()) {
            throw new ArimadbException(ErrorCode.UNAVAILABLE, "too few replicas accept block " + blockId);
        }
        replicaIds.forEach(id -> cluster.getWorker(id).blocks.storeBlock(blockId, true));
        return block.addAllReplicaWorkerIds(replicaIds).build();
    }

    BlockIdList listBlocks() {
        return BlockIdList.newBuilder()
                .setDiskId(diskId)
                .setCopyToken(copyToken)
                .addAllIds(storedIds.stream().map(BlockMessages::toMessage).toList())
                .build();
    }

    Acknowledgement deleteBlocks(BlockIdList request) {
        if (!request.hasCopyToken() || request.getCopyToken() == copyToken) {
            request.getIdsList().forEach(id -> deleteBlock(BlockMessages.fromMessage(id)));
        }
        return Acknowledgement.getDefaultInstance();
    }

    private boolean hasRoomFor(BlockId blockId) {
        return storesBlock(blockId) || usedBytes + cluster.countBytes(blockId) <= diskBudgetBytes;
    }

    private void deleteBlock(BlockId blockId) {
        usedBytes -= storedIds.remove(blockId) ? cluster.countBytes(blockId) : 0;
    }

    private void checkReadable(BlockId blockId, List<Integer> sourceWorkerIds) {
        if (!storesBlock(blockId) && !isReadable(cluster, blockId, sourceWorkerIds)) {
            throw new ArimadbException(
                    ErrorCode.UNAVAILABLE, "worker %d cannot fetch block %s".formatted(workerId, blockId));
        }
    }
}
