package io.arimadb.worker.membership;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.GuardedTask;
import io.arimadb.rpc.CatalogPositions;
import io.arimadb.rpc.MessageFile;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.CatalogSummary;
import io.arimadb.rpc.proto.StoredCatalog;
import io.arimadb.rpc.proto.WitnessServiceGrpc;
import io.arimadb.rpc.proto.WitnessSummary;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Remembers how far the catalog has progressed, so that coordinators whose disks were rolled back learn it from this
 * worker. A thread of its own saves the position, since a slow disk must not delay heartbeats.
 */
public final class CatalogWitness extends WitnessServiceGrpc.WitnessServiceImplBase implements AutoCloseable {
    private static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);
    /** More than any position has, and so few that the length of the padding takes one byte. */
    private static final int PADDED_POSITION_BYTES = 120;

    private static final MessageFile<CatalogSummary> SUMMARY_FORMAT =
            new MessageFile<>(0x41525753, 1, CatalogSummary.parser());

    private final Path file;
    private final Path summaryFile;
    private final IntSupplier workerId;
    private final CountDownLatch closed = new CountDownLatch(1);
    private final Thread saverThread;
    private final Supplier<String> clusterId;
    private final Object fileLock = new Object();
    private volatile CatalogPosition latestPosition;
    private volatile CatalogSummary latestSummary;

    /** Guarded by {@link #fileLock}. */
    private CatalogPosition savedPosition;
    /** Guarded by {@link #fileLock}. */
    private CatalogSummary savedSummary;

    /** @param clusterId that of this worker; empty before its first registration */
    CatalogWitness(Path dataDirectory, Supplier<String> clusterId, IntSupplier workerId) {
        this.workerId = workerId;
        this.clusterId = clusterId;
        file = dataDirectory.resolve("catalog-position");
        savedPosition = RpcCalls.call(() -> CatalogPositions.FILE_FORMAT.findMessage(file))
                .map(position -> position.toBuilder()
                        .setClusterId(position.getClusterId().isEmpty() ? clusterId.get() : position.getClusterId())
                        .clearPadding()
                        .build())
                .orElse(CatalogPosition.getDefaultInstance());
        latestPosition = savedPosition;
        summaryFile = dataDirectory.resolve("catalog-summary");
        savedSummary = RpcCalls.call(() -> SUMMARY_FORMAT.findMessage(summaryFile))
                .orElse(CatalogSummary.getDefaultInstance());
        latestSummary = savedSummary;
        saverThread = Thread.ofPlatform().daemon().name("catalog-witness").start(this::savePositions);
    }

    CatalogPosition getLatestPosition() {
        return latestPosition;
    }

    synchronized void recordPosition(CatalogPosition position) {
        if (CatalogPositions.isAfter(position, latestPosition)) {
            latestPosition = position;
        }
    }

    synchronized void recordLineage(StoredCatalog.Lineage lineage) {
        if (CatalogPositions.isAfter(
                lineage.getPosition(), latestSummary.getLineage().getPosition())) {
            latestSummary = latestSummary.toBuilder().setLineage(lineage).build();
        }
    }

    synchronized void recordAddresses(Map<Integer, String> addressesByWorkerId) {
        latestSummary = latestSummary.toBuilder()
                .putAllWorkerAddresses(addressesByWorkerId)
                .build();
    }

    synchronized void recordClusterVersion(int number) {
        if (number > latestSummary.getClusterVersion()) {
            latestSummary = latestSummary.toBuilder().setClusterVersion(number).build();
        }
    }

    synchronized void recordCoordinatorGeneration(long generation) {
        latestSummary =
                latestSummary.toBuilder().setCoordinatorGeneration(generation).build();
    }

    @Override
    public void getPosition(Acknowledgement request, StreamObserver<CatalogPosition> observer) {
        RpcCalls.respond(observer, this::getLatestPosition);
    }

    @Override
    public void savePosition(CatalogPosition position, StreamObserver<CatalogPosition> observer) {
        RpcCalls.respond(observer, () -> {
            checkClusterId(position);
            recordPosition(position);
            return saveAtLeast(position);
        });
    }

    @Override
    public void saveRecovery(CatalogPosition recovery, StreamObserver<CatalogPosition> observer) {
        RpcCalls.respond(observer, () -> {
            checkClusterId(recovery);
            recordRecovery(recovery);
            saveSummary();
            return saveAtLeast(recovery);
        });
    }

    @Override
    public void getSummary(Acknowledgement request, StreamObserver<WitnessSummary> observer) {
        RpcCalls.respond(
                observer,
                () -> WitnessSummary.newBuilder()
                        .setWorkerId(workerId.getAsInt())
                        .setLatestCommit(getLatestCommit())
                        .setCatalog(latestSummary)
                        .build());
    }

    @Override
    public void close() {
        closed.countDown();
        Uninterruptibles.joinUninterruptibly(saverThread, SAVE_INTERVAL);
    }

    private void savePositions() {
        GuardedTask saving = new GuardedTask("save the catalog position", () -> {
            saveAtLeast(latestPosition);
            saveSummary();
        });
        for (boolean isClosed = false; !isClosed; ) {
            isClosed = Uninterruptibles.awaitUninterruptibly(closed, SAVE_INTERVAL);
            saving.run();
        }
    }

    private void checkClusterId(CatalogPosition position) {
        if (!position.getClusterId().equals(clusterId.get())) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the position belongs to cluster \"%s\", but this worker to cluster \"%s\""
                            .formatted(position.getClusterId(), clusterId.get()));
        }
    }

    private synchronized CatalogPosition getLatestCommit() {
        return latestPosition.equals(latestSummary.getRecovery())
                ? latestSummary.getCommitBeforeRecovery()
                : latestPosition;
    }

    private synchronized void recordRecovery(CatalogPosition recovery) {
        latestSummary = latestSummary.toBuilder()
                .setCommitBeforeRecovery(getLatestCommit())
                .setRecovery(recovery)
                .build();
        recordPosition(recovery);
    }

    private void saveSummary() throws IOException {
        synchronized (fileLock) {
            CatalogSummary summary = latestSummary;
            if (!summary.equals(savedSummary)) {
                SUMMARY_FORMAT.replaceFile(summaryFile, summary);
                savedSummary = summary;
            }
        }
    }

    /** Returns the durable position. One write serves all callers that waited for the previous one. */
    @CanIgnoreReturnValue
    private CatalogPosition saveAtLeast(CatalogPosition required) throws IOException {
        synchronized (fileLock) {
            if (CatalogPositions.isAfter(required, savedPosition)) {
                CatalogPosition position = latestPosition;
                writePosition(position);
                savedPosition = position;
            }
            return savedPosition;
        }
    }

    /** Overwrites the file in place, since on a full disk the DROP that frees space must be witnessed too. */
    private void writePosition(CatalogPosition position) throws IOException {
        CatalogPosition padded = addPadding(position, PADDED_POSITION_BYTES - position.getSerializedSize());
        long fileBytes = file.toFile().length();
        if (fileBytes != MessageFile.getFileSize(padded)) {
            try {
                CatalogPositions.FILE_FORMAT.replaceFile(file, padded);
                return;
            } catch (IOException e) {
                // Up to release 0.5.0 the file had no padding, and extending it is not atomic.
                // From format version 2, an empty cluster id stands for the worker's own.
                CatalogPosition compact = position.toBuilder().clearClusterId().build();
                long paddingBytes = fileBytes - MessageFile.getFileSize(addPadding(compact, 1)) + 1;
                if (paddingBytes < 1
                        || paddingBytes > PADDED_POSITION_BYTES
                        || file.toFile().length() != fileBytes) {
                    throw e;
                }
                padded = addPadding(compact, (int) paddingBytes);
            }
        }
        CatalogPositions.FILE_FORMAT.overwriteFile(file, padded);
    }

    private static CatalogPosition addPadding(CatalogPosition position, int byteCount) {
        return position.toBuilder()
                .setPadding(ByteString.copyFrom(new byte[byteCount]))
                .build();
    }
}
