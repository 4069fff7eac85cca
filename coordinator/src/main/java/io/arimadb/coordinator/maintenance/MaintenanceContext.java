package io.arimadb.coordinator.maintenance;

import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.ChunkCluster;
import io.arimadb.coordinator.membership.Membership;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.coordinator.placement.ReplicaPolicy;
import io.arimadb.coordinator.table.LoggedTransactions;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.rpc.scheduler.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/** The services that all maintenance tasks use. */
record MaintenanceContext(
        Catalog catalog, Membership membership, WorkerDirectory directory, ReplicaPolicy policy, Ticker ticker) {
    /** Maintenance takes its threads and random numbers from here, so that a simulation can replay it. */
    Scheduler getScheduler() {
        return directory.getScheduler();
    }

    BlockServiceGrpc.BlockServiceBlockingStub createStub(int workerId, Duration timeout) {
        return BlockServiceGrpc.newBlockingStub(directory.getChannel(workerId)).withDeadlineAfter(timeout);
    }

    /** Begins a transaction, and commits it with the command that {@code body} returns. Any failure aborts it. */
    void runTransaction(long epoch, CatalogCommand beginCommand, LongFunction<CatalogCommand> body) {
        long transactionId = LoggedTransactions.begin(catalog, beginCommand);
        try {
            catalog.executeAsLeader(epoch, body.apply(transactionId));
        } catch (RuntimeException e) {
            LoggedTransactions.abortInBackground(
                    catalog, transactionId, getScheduler().getExecutor());
            throw e;
        }
    }

    ChunkCluster getChunkCluster() {
        return new ChunkCluster(catalog, membership, new ChunkClient(directory));
    }

    List<WorkerStatus> listWritableWorkers() {
        return membership.getWorkers().stream().filter(WorkerStatus::isWritable).toList();
    }

    /** Returns a test of whether a block that is written from now on still has all its replicas. */
    Predicate<WrittenBlock> watchReplicas() {
        Map<Integer, WorkerStatus> earlier = Maps.uniqueIndex(membership.getWorkers(), WorkerStatus::id);
        return block -> block.getReplicaWorkerIdsList().stream()
                .allMatch(workerId -> membership
                        .getStatus(workerId)
                        .filter(worker -> worker.hasKeptBlocksSince(earlier.get(workerId)))
                        .isPresent());
    }

    /** Returns whether {@code block} may replace others, which it must not do while it could be lost with one zone. */
    boolean isSpreadOverZones(WrittenBlock block) {
        return policy.listSecondZoneWorkers(block.getReplicaWorkerIdsList()).isEmpty();
    }

    /** Throws {@code UNDEFINED_TABLE} if the table of {@code base} was dropped, or has none of its blocks any more. */
    void checkRowsExist(TableSnapshot base) {
        if (catalog.getLocalState()
                .findTable(base.name())
                .filter(table -> table.id() == base.id()
                        && base.blocksById().keySet().stream().anyMatch(table.blocksById()::containsKey))
                .isEmpty()) {
            throw new ArimadbException(ErrorCode.UNDEFINED_TABLE, "the table was dropped or truncated");
        }
    }
}
