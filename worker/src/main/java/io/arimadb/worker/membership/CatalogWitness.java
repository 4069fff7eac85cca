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
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Remembers how far the catalog has progressed, so that coordinators whose disks were rolled back learn it from this
 * worker. A thread of its own saves the position, since a slow disk must not delay heartbeats. The position's file holds its own creation
 * time, which reveals a directory that was restored from a copy of its files.
 */
public final class CatalogWitness extends WitnessServiceGrpc.WitnessServiceImplBase implements AutoCloseable {
    private static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);
    /** More than any position has, and so few that the length of the padding takes one byte. */
    private static final int PADDED_POSITION_BYTES = 120;

    private static final MessageFile<CatalogSummary> SUMMARY_FORMAT =
            new MessageFile<>(0x41525753, 1, CatalogSummary.parser());

    private static final long UNKNOWN_CREATION_MICROS = 0;

    /** No file has it, so a copy stays one across restarts. */
    private static final long CREATION_MICROS_OF_COPY = -1;

    private final Path file;
    private final Path summaryFile;
    private final IntSupplier workerId;
    private final CountDownLatch closed = new CountDownLatch(1);
    private final Thread saverThread;
    private final Supplier<String> clusterId;
    private final Object fileLock = new Object();
    private volatile CatalogPosition latestPosition;
    private volatile CatalogSummary latestSummary;
    private volatile boolean isCopy;

    /** Guarded by {@link #fileLock}, as is {@link #savedCreationMicros}. */
    private long creationMicros;

    private long savedCreationMicros;

    /** Guarded by {@link #fileLock}. */
    private CatalogPosition savedPosition;
    /** Guarded by {@link #fileLock}. */
    private CatalogSummary savedSummary;

    /** @param clusterId that of this worker; empty before its first registration */
    CatalogWitness(Path dataDirectory, Supplier<String> clusterId, IntSupplier workerId) {
        this.workerId = workerId;
        this.clusterId = clusterId;
        file = dataDirectory.resolve("catalog-position");
        Optional<CatalogPosition> stored = RpcCalls.call(() -> CatalogPositions.FILE_FORMAT.findMessage(file));
        if (stored.isPresent()) {
            ByteString padding = stored.get().getPadding();
            savedCreationMicros = padding.size() < Long.BYTES
                    ? UNKNOWN_CREATION_MICROS
                    : padding.asReadOnlyByteBuffer().getLong();
            creationMicros = readCreationMicros(file);
            isCopy = savedCreationMicros != UNKNOWN_CREATION_MICROS && savedCreationMicros != creationMicros;
        }
        savedPosition = stored.map(position -> position.toBuilder()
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

    /** Returns whether this worker may have saved a later position than it has, in the file of which its own is a copy. */
    boolean isCopy() {
        return isCopy;
    }

    /** {@code position} covers every commit that was acknowledged before this process started. */
    void recordCurrentPosition(CatalogPosition position) {
        recordPosition(position);
        isCopy = false;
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
        // The flag is read before the position, which recordCurrentPosition writes first.
        boolean isFromCopy = isCopy;
        RpcCalls.respond(
                observer,
                () -> latestPosition.toBuilder().setIsFromCopy(isFromCopy).build());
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
            boolean isFromCopy = isCopy;
            if (CatalogPositions.isAfter(required, savedPosition)
                    || (!isFromCopy && savedCreationMicros != creationMicros)) {
                CatalogPosition position = latestPosition;
                writePosition(position, isFromCopy);
                savedPosition = position;
            }
            return savedPosition;
        }
    }

    /** Overwrites the file in place, since on a full disk the DROP that frees space must be witnessed too. */
    private void writePosition(CatalogPosition position, boolean isFromCopy) throws IOException {
        CatalogPosition padded = addPadding(position, PADDED_POSITION_BYTES - position.getSerializedSize());
        long fileBytes = file.toFile().length();
        if (fileBytes != MessageFile.getFileSize(padded)) {
            try {
                CatalogPositions.FILE_FORMAT.replaceFile(
                        file, addCreationTime(padded, isFromCopy ? CREATION_MICROS_OF_COPY : UNKNOWN_CREATION_MICROS));
                creationMicros = readCreationMicros(file);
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
        long micros = isFromCopy ? CREATION_MICROS_OF_COPY : creationMicros;
        CatalogPositions.FILE_FORMAT.overwriteFile(file, addCreationTime(padded, micros));
        savedCreationMicros = micros;
    }

    private static CatalogPosition addCreationTime(CatalogPosition padded, long micros) {
        int byteCount = padded.getPadding().size();
        return byteCount < Long.BYTES
                ? padded
                : padded.toBuilder()
                        .setPadding(ByteString.copyFrom(
                                ByteBuffer.allocate(byteCount).putLong(micros).array()))
                        .build();
    }

    /** A file system without creation times reports the modification time instead, which this changes to tell the two apart. */
    private static long readCreationMicros(Path file) {
        try {
            BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
            FileTime creationTime = attributes.creationTime();
            if (creationTime.equals(attributes.lastModifiedTime())) {
                Files.setLastModifiedTime(
                        file, FileTime.from(creationTime.toInstant().plusSeconds(2)));
            }
            return Files.readAttributes(file, BasicFileAttributes.class)
                            .creationTime()
                            .equals(creationTime)
                    ? creationTime.to(TimeUnit.MICROSECONDS)
                    : UNKNOWN_CREATION_MICROS;
        } catch (IOException _) {
            return UNKNOWN_CREATION_MICROS;
        }
    }

    private static CatalogPosition addPadding(CatalogPosition position, int byteCount) {
        return position.toBuilder()
                .setPadding(ByteString.copyFrom(new byte[byteCount]))
                .build();
    }
}
