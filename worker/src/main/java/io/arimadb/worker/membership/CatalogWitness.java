package io.arimadb.worker.membership;

import com.google.common.util.concurrent.Uninterruptibles;
import io.arimadb.common.GuardedTask;
import io.arimadb.rpc.CatalogPositions;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.WitnessServiceGrpc;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Remembers how far the catalog has progressed, so that coordinators whose disks were rolled back learn it from this
 * worker. A thread of its own saves the position, since a slow disk must not delay heartbeats.
 */
public final class CatalogWitness extends WitnessServiceGrpc.WitnessServiceImplBase implements AutoCloseable {
    private static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);

    private final Path file;
    private final CountDownLatch closed = new CountDownLatch(1);
    private final Thread saverThread;
    private volatile CatalogPosition latestPosition;

    CatalogWitness(Path dataDirectory) {
        file = dataDirectory.resolve("catalog-position");
        CatalogPosition savedPosition = RpcCalls.call(() -> CatalogPositions.FILE_FORMAT.findMessage(file))
                .orElse(CatalogPosition.getDefaultInstance());
        latestPosition = savedPosition;
        saverThread = Thread.ofPlatform().daemon().name("catalog-witness").start(() -> savePositions(savedPosition));
    }

    CatalogPosition getLatestPosition() {
        return latestPosition;
    }

    synchronized void recordPosition(CatalogPosition position) {
        if (CatalogPositions.isAfter(position, latestPosition)) {
            latestPosition = position;
        }
    }

    @Override
    public void getPosition(Acknowledgement request, StreamObserver<CatalogPosition> observer) {
        RpcCalls.respond(observer, this::getLatestPosition);
    }

    @Override
    public void close() {
        closed.countDown();
        Uninterruptibles.joinUninterruptibly(saverThread, SAVE_INTERVAL);
    }

    private void savePositions(CatalogPosition initialPosition) {
        AtomicReference<CatalogPosition> savedPosition = new AtomicReference<>(initialPosition);
        GuardedTask saving = new GuardedTask("save the catalog position", () -> {
            CatalogPosition position = latestPosition;
            if (!position.equals(savedPosition.get())) {
                CatalogPositions.FILE_FORMAT.replaceFile(file, position);
                savedPosition.set(position);
            }
        });
        for (boolean isClosed = false; !isClosed; ) {
            isClosed = Uninterruptibles.awaitUninterruptibly(closed, SAVE_INTERVAL);
            saving.run();
        }
    }
}
