package io.arimadb.worker.block;

import io.arimadb.common.Blocking;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.TaskGroup;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockIdList;
import io.arimadb.rpc.proto.BlockIdMessage;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.block.Block;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Adds and removes this worker's replicas, fencing deletions by the copy token that blocks.proto describes. */
final class BlockReplicator {
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(60);

    /** The call is then repeated through gRPC, whose keepalive tells a paused process from a slow one. */
    private static final Duration BULK_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration HEDGE_DELAY = Duration.ofSeconds(2);

    /** A block's size is unknown until it arrives. This covers a full numeric block, as a message and as an array. */
    private static final long COPY_BYTES = 32 << 20;

    private final BlockStore store;
    private final MemoryBudget budget;
    private final Supplier<String> diskId;
    private final WorkerDirectory workers;
    private final BiFunction<Integer, BlockId, Optional<byte[]>> bulkReader;
    private long copyToken = new SecureRandom().nextLong();

    BlockReplicator(
            BlockStore store,
            Supplier<String> diskId,
            WorkerDirectory workers,
            MemoryBudget budget,
            BiFunction<Integer, BlockId, Optional<byte[]>> bulkReader) {
        this.bulkReader = bulkReader;
        this.budget = budget;
        this.diskId = diskId;
        this.store = store;
        this.workers = workers;
    }

    /** Ensures that the store has an intact copy of a block. */
    void copyBlock(BlockId id, List<Integer> sourceWorkerIds, boolean keepsDiskReserve) {
        synchronized (this) {
            copyToken++;
        }
        if (!store.verify(id)) {
            try (var _ = budget.reserveStep("(copies)", "copying a block", COPY_BYTES, FETCH_TIMEOUT)) {
                store.write(fetchBlock(id, sourceWorkerIds), keepsDiskReserve);
            }
        }
    }

    /** Returns the bytes of the first intact copy that a source delivers. */
    byte[] fetchBlock(BlockId id, List<Integer> sourceWorkerIds) {
        return workers.getScheduler().callAnyWorker(sourceWorkerIds, HEDGE_DELAY, workerId -> {
            byte[] bytes = readOverBulkTransport(workerId, id)
                    .orElseGet(() -> BlockServiceGrpc.newBlockingStub(workers.getChannel(workerId))
                            .withDeadlineAfter(FETCH_TIMEOUT)
                            .readBlock(BlockMessages.toMessage(id))
                            .getData()
                            .toByteArray());
            Block.wrap(bytes).verifyPages();
            return bytes;
        });
    }

    /** The bulk transport has no deadline, and the socket of a paused process stays open. */
    private Optional<byte[]> readOverBulkTransport(int workerId, BlockId id) {
        try (TaskGroup<Optional<byte[]>> group = new TaskGroup<>()) {
            group.start(() -> bulkReader.apply(workerId, id));
            Future<Optional<byte[]>> read = group.pollFinished(BULK_TIMEOUT);
            return read == null ? Optional.empty() : Blocking.await(read);
        }
    }

    synchronized BlockIdList listBlocks() {
        return BlockIdList.newBuilder()
                .setDiskId(diskId.get())
                .setCopyToken(copyToken)
                .addAllIds(store.listBlocks().stream()
                        .map(BlockMessages::toMessage)
                        .toList())
                .build();
    }

    void deleteBlocks(BlockIdList request) {
        for (BlockIdMessage id : request.getIdsList()) {
            synchronized (this) {
                if (!request.getDiskId().equals(diskId.get())
                        || (request.hasCopyToken() && request.getCopyToken() != copyToken)) {
                    return;
                }
                store.delete(BlockMessages.fromMessage(id));
            }
        }
    }
}
