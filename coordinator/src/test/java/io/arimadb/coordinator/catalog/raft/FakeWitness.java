package io.arimadb.coordinator.catalog.raft;

import static org.awaitility.Awaitility.await;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.rpc.CatalogPositions;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.WitnessServiceGrpc;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** A worker that only serves as a witness, and sends no heartbeats. */
final class FakeWitness extends WitnessServiceGrpc.WitnessServiceImplBase implements AutoCloseable {
    final AtomicInteger refusalCount = new AtomicInteger();
    volatile CatalogPosition savedPosition = CatalogPosition.getDefaultInstance();
    volatile boolean isDown;
    volatile boolean isCopy;
    /** Whether it forgets its position, as if its disk were rolled back before every survey. */
    volatile boolean losesPositions;

    private final RpcServer server = RpcServer.start("127.0.0.1", 0, null, List.of(this));

    void registerWorker(Catalog catalog, String previousDiskId, String diskId) {
        catalog.execute(CatalogCommands.replaceDiskId(getAddress(), previousDiskId, diskId));
    }

    NodeAddress getAddress() {
        return new NodeAddress("127.0.0.1", server.getPort());
    }

    /** Returns once the coordinators have retried a refused call several times. */
    void waitForRefusals() {
        int previousCount = refusalCount.get();
        await().atMost(CatalogCluster.TIMEOUT).until(() -> refusalCount.get() > previousCount + 3);
    }

    @Override
    public synchronized void getPosition(Acknowledgement request, StreamObserver<CatalogPosition> observer) {
        RpcCalls.respond(observer, () -> {
            checkRunning();
            if (losesPositions) {
                savedPosition = CatalogPosition.getDefaultInstance();
            }
            return savedPosition.toBuilder().setIsFromCopy(isCopy).build();
        });
    }

    @Override
    public synchronized void savePosition(CatalogPosition position, StreamObserver<CatalogPosition> observer) {
        RpcCalls.respond(observer, () -> {
            checkRunning();
            if (CatalogPositions.isAfter(position, savedPosition)) {
                savedPosition = position;
            }
            return savedPosition;
        });
    }

    @Override
    public void close() {
        server.close();
    }

    private void checkRunning() {
        if (isDown) {
            refusalCount.incrementAndGet();
            throw new ArimadbException(ErrorCode.UNAVAILABLE, "the worker is down");
        }
    }
}
