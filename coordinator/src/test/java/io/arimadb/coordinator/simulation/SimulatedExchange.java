package io.arimadb.coordinator.simulation;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.proto.BlockRun;
import io.arimadb.rpc.proto.BlockSource;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.rpc.proto.CountKeysRequest;
import io.arimadb.rpc.proto.CountKeysResponse;
import io.arimadb.rpc.proto.PlannedChunk;
import io.arimadb.rpc.proto.SortRangesRequest;
import io.arimadb.rpc.proto.SortRangesResponse;
import io.arimadb.rpc.proto.TombstonesMessage;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.Tombstones;
import java.util.ArrayList;
import java.util.List;

/** One worker's part in counting, fetching and sorting rows, as chunks.proto specifies it. */
record SimulatedExchange(SimulatedCluster cluster, int workerId) {
    CountKeysResponse countKeys(CountKeysRequest request) {
        Rows rows = fetchRows(
                List.of(BlockSource.newBuilder()
                        .addWorkerIds(workerId)
                        .addAllBlocks(request.getBlocksList())
                        .build()),
                cluster.plantedFault == PlantedFault.COUNT_IGNORES_TOMBSTONES
                        ? TombstonesMessage.getDefaultInstance()
                        : request.getTombstones(),
                KeyRange.ALL,
                false);
        CountKeysResponse.Builder response = CountKeysResponse.newBuilder();
        ChunkMessages.listIntervals(request.getGridsList())
                .forEach(interval -> response.addRowCounts(cluster.countRows(rows.selectKeys(interval))));
        return response.build();
    }

    SortRangesResponse sortRanges(SortRangesRequest request) {
        SortRangesResponse.Builder response = SortRangesResponse.newBuilder();
        for (SortRangesRequest.Range range : request.getRangesList()) {
            Rows rows = fetchRows(
                    request.getSourcesList(),
                    cluster.plantedFault == PlantedFault.SORT_IGNORES_TOMBSTONES
                            ? TombstonesMessage.getDefaultInstance()
                            : request.getTombstones(),
                    BlockMessages.fromMessage(range.getKeys()),
                    false);
            checkRowCount(rows, range.getRowCount());
            if (cluster.countRows(rows) == 0) {
                // Only a planted fault gets here, and a real worker cannot encode an empty block either.
                throw new ArimadbException(ErrorCode.INTERNAL_ERROR, "a range to sort has no rows");
            }
            BlockId blockId = BlockMessages.fromMessage(range.getBlockId());
            response.addBlocks(cluster.createBlock(blockId, rows).addReplicaWorkerIds(workerId));
            cluster.getWorker(workerId)
                    .blocks
                    .storeBlock(blockId, cluster.plantedFault != PlantedFault.SORT_ACKNOWLEDGED_BEFORE_SYNC);
        }
        return response.build();
    }

    Rows fetchChunk(BuildChunksRequest request, PlannedChunk chunk) {
        cluster.recordSituation(
                Situation.BUILD_FROM_UNCOMMITTED_BLOCKS,
                request.getSourcesList().stream()
                        .flatMap(source -> source.getBlocksList().stream())
                        .anyMatch(run -> cluster.catalog.read().isTransactionOpen(run.getTransactionId())));
        Rows rows = fetchRows(
                request.getSourcesList(),
                request.getTombstones(),
                BlockMessages.fromMessage(chunk.getId().getInterval()),
                cluster.plantedFault == PlantedFault.BUILD_SKIPS_UNREACHABLE_BLOCKS);
        checkRowCount(rows, chunk.getStoredRowCount());
        return rows;
    }

    /** A real worker refuses a wrong count. A planted fault bypasses that safeguard, and so tests the later checks. */
    private void checkRowCount(Rows rows, int expectedCount) {
        cluster.loop.check(
                cluster.countRows(rows) == expectedCount || cluster.plantedFault != PlantedFault.NONE,
                "progress",
                "worker %d fetched %d rows for a range, expected %d",
                workerId,
                cluster.countRows(rows),
                expectedCount);
    }

    private Rows fetchRows(
            List<BlockSource> sources, TombstonesMessage message, KeyRange keys, boolean skipsUnreachable) {
        Tombstones tombstones = BlockMessages.fromMessage(message);
        List<Rows> parts = new ArrayList<>();
        for (BlockSource source : sources) {
            for (BlockRun run : source.getBlocksList()) {
                for (int sequence : run.getSequencesList()) {
                    BlockId blockId = new BlockId(run.getTransactionId(), sequence);
                    if (SimulatedBlockService.isReadable(cluster, blockId, source.getWorkerIdsList())) {
                        parts.add(cluster.blockContents
                                .get(blockId)
                                .selectKeys(keys)
                                .applyTombstones(tombstones, BlockMessages.fromMessage(run.getCommitOrder())));
                    } else if (!skipsUnreachable) {
                        throw new ArimadbException(ErrorCode.UNAVAILABLE, "cannot fetch block " + blockId);
                    }
                }
            }
        }
        return Rows.concatenate(parts);
    }
}
