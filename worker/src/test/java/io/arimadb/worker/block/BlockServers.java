package io.arimadb.worker.block;

import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.block.BlockWriter;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.storage.BlockId;
import io.grpc.BindableService;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Block services on loopback ports. Worker ids count from 0 in the order of creation. */
final class BlockServers implements AutoCloseable {
    private static final String HOST = "127.0.0.1";

    private final RpcChannels channels = new RpcChannels(null);
    private final WorkerDirectory workers = new WorkerDirectory(channels);
    private final FairExecutor executor = new FairExecutor("block-test", 3);
    private final MemoryBudget budget = new MemoryBudget(1 << 30);
    private final List<RpcServer> servers = new ArrayList<>();
    private final List<BlockStore> stores = new ArrayList<>();

    static BlockTarget createTarget(BlockId id, List<Integer> replicaWorkerIds, Integer... spareWorkerIds) {
        return BlockTarget.newBuilder()
                .setId(BlockMessages.toMessage(id))
                .addAllReplicaWorkerIds(replicaWorkerIds)
                .addAllSpareWorkerIds(List.of(spareWorkerIds))
                .build();
    }

    BlockStore startWorker(Path segmentDirectory, long diskBudgetBytes) {
        BlockStore store = new BlockStore(List.of(segmentDirectory), diskBudgetBytes, budget);
        stores.add(store);
        startServer(new BlockService(store, segmentDirectory::toString, workers, executor, budget));
        return store;
    }

    void startServer(BindableService service) {
        servers.add(RpcServer.start(HOST, 0, null, List.of(service)));
        Map<Integer, NodeAddress> addresses = new HashMap<>(workers.getAddresses());
        addresses.put(
                servers.size() - 1, new NodeAddress(HOST, servers.getLast().getPort()));
        workers.update(addresses);
    }

    BlockServiceGrpc.BlockServiceBlockingStub createStub(int workerId) {
        return BlockServiceGrpc.newBlockingStub(workers.getChannel(workerId));
    }

    BlockWriter createWriter() {
        return new BlockWriter(workers);
    }

    /** Returns a writer that shares no queue with the others, as in another process. */
    BlockWriter createSeparateWriter() {
        WorkerDirectory separateWorkers = new WorkerDirectory(channels);
        separateWorkers.update(workers.getAddresses());
        return new BlockWriter(separateWorkers);
    }

    FairExecutor getExecutor() {
        return executor;
    }

    @Override
    public void close() {
        channels.close();
        servers.forEach(RpcServer::close);
        executor.close();
        stores.forEach(BlockStore::close);
    }
}
