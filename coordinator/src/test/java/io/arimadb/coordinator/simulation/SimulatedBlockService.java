package io.arimadb.coordinator.simulation;

import com.google.protobuf.InvalidProtocolBufferException;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.BlockData;
import io.arimadb.rpc.proto.BlockIdList;
import io.arimadb.rpc.proto.BlockIdMessage;
import io.arimadb.rpc.proto.CompactBlocksRequest;
import io.arimadb.rpc.proto.CompactionSource;
import io.arimadb.rpc.proto.CopyBlockRequest;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** One worker's disk, as blocks.proto specifies it. A block's bytes are its id. */
final class SimulatedBlockService {
    private final SimulatedCluster cluster;
    private final int workerId;
    private final String diskId;
    private final Set<BlockId> storedIds = new TreeSet<>();
    private final Set<BlockId> unsyncedIds = new TreeSet<>();
    /** The blocks that an injected fault took from this disk. */
    private final Set<BlockId> lostIds = new TreeSet<>();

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
        storedIds.removeAll(unsyncedIds);
    }

    void loseAllBlocks() {
        lostIds.addAll(storedIds);
        storedIds.clear();
    }

    Acknowledgement writeBlock(BlockData request) {
        try {
            BlockId blockId = BlockMessages.fromMessage(BlockIdMessage.parseFrom(request.getData()));
            storedIds.add(blockId);
            if (cluster.plantedFault == PlantedFault.WRITE_ACKNOWLEDGED_BEFORE_SYNC) {
                unsyncedIds.add(blockId);
            }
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
            storedIds.add(blockId);
        }
        lostIds.remove(blockId);
        return Acknowledgement.getDefaultInstance();
    }

    WrittenBlock compactBlocks(CompactBlocksRequest request) {
        List<Rows> merged = new ArrayList<>();
        for (CompactionSource source : request.getSourcesList()) {
            BlockId sourceId = new BlockId(
                    source.getBlock().getTransactionId(), source.getBlock().getSequence());
            checkReadable(sourceId, source.getWorkerIdsList());
            merged.addAll(cluster.blockContents.get(sourceId));
        }
        List<Integer> replicaIds = Stream.concat(
                        request.getTarget().getReplicaWorkerIdsList().stream(),
                        request.getTarget().getSpareWorkerIdsList().stream())
                .filter(id -> cluster.getWorker(id).isRunning())
                .limit(request.getTarget().getReplicaWorkerIdsCount())
                .toList();
        if (replicaIds.size() < request.getTarget().getReplicaWorkerIdsCount()) {
            throw new ArimadbException(ErrorCode.UNAVAILABLE, "too few replicas answer");
        }
        BlockId blockId = BlockMessages.fromMessage(request.getTarget().getId());
        cluster.blockContents.put(blockId, merged);
        replicaIds.forEach(id -> cluster.getWorker(id).blocks.storedIds.add(blockId));
        return WrittenBlock.newBuilder()
                .setId(request.getTarget().getId())
                .setRowCount(merged.size())
                .setByteCount(merged.size())
                .setKeyRange(BlockMessages.toMessage(
                        merged.stream().map(Rows::keys).reduce(KeyRange::span).orElseThrow()))
                .addAllReplicaWorkerIds(replicaIds)
                .build();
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
            request.getIdsList().forEach(id -> storedIds.remove(BlockMessages.fromMessage(id)));
        }
        return Acknowledgement.getDefaultInstance();
    }

    private void checkReadable(BlockId blockId, List<Integer> sourceWorkerIds) {
        if (!storesBlock(blockId) && !isReadable(cluster, blockId, sourceWorkerIds)) {
            throw new ArimadbException(
                    ErrorCode.UNAVAILABLE, "worker %d cannot fetch block %s".formatted(workerId, blockId));
        }
    }
}
