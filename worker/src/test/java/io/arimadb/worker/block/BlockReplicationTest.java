package io.arimadb.worker.block;

import static io.arimadb.worker.block.BlockServers.createTarget;
import static io.arimadb.worker.block.TestBlocks.assertFailsWith;
import static io.arimadb.worker.block.TestBlocks.corruptFile;
import static io.arimadb.worker.block.TestBlocks.createRows;
import static io.arimadb.worker.block.TestBlocks.listFiles;
import static io.arimadb.worker.block.TestBlocks.readValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.TaskGroup;
import io.arimadb.common.WorkingMemory;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.block.BlockWriter;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.BlockData;
import io.arimadb.rpc.proto.BlockIdList;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.rpc.proto.CompactBlocksRequest;
import io.arimadb.rpc.proto.CompactionSource;
import io.arimadb.rpc.proto.CopyBlockRequest;
import io.arimadb.rpc.proto.ListBlocksRequest;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.block.BlockEncoder;
import io.arimadb.storage.block.EncodedBlock;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the calls that move blocks between workers: write, copy, delete and compact. */
@Tag("process")
class BlockReplicationTest {
    private static final BlockId ID = new BlockId(1, 0);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final RowBatch ROWS = createRows(4, key -> key + 0.5);

    private final BlockServers servers = new BlockServers();
    private final BlockWriter writer = servers.createWriter();

    @TempDir
    Path directory;

    private List<BlockStore> stores;

    @BeforeEach
    void startWorkers() {
        stores = IntStream.range(0, 3)
                .mapToObj(id -> servers.startWorker(directory.resolve("worker-" + id), 0))
                .toList();
    }

    @AfterEach
    void stopWorkers() {
        servers.close();
    }

    @Test
    void sparesReplaceFullUnresponsiveAndUnknownWorkers() {
        servers.startWorker(directory.resolve("full"), 1);
        servers.startServer(new BlockServiceGrpc.BlockServiceImplBase() {
            @Override
            public void writeBlock(BlockData request, StreamObserver<Acknowledgement> observer) {}
        });

        WrittenBlock written = writer.write(ROWS, 0, createTarget(ID, List.of(0, 3, 4), 0, 99, 1, 2));

        assertThat(written.getReplicaWorkerIdsList()).containsExactly(0, 1, 2);
        assertThat(written.getRowCount()).isEqualTo(4);
        assertThat(BlockMessages.fromMessage(written.getKeyRange())).isEqualTo(new KeyRange(0, 3));
        assertThat(stores).allMatch(store -> store.verify(ID) && store.getUsedBytes(0) == written.getByteCount());
    }

    @Test
    void largeBlockIsStoredWholeOrRefusedByAFullDisk() {
        servers.startWorker(directory.resolve("full"), 1);
        EncodedBlock block = BlockEncoder.encode(ID, createRows(200_000, Math::sqrt), 0);

        writer.write(block, createTarget(ID, List.of(0)));

        assertThat(stores.getFirst().open(ID).toByteArray()).isEqualTo(block.bytes());
        assertFailsWith(ErrorCode.DISK_FULL, () -> writer.write(block, createTarget(ID, List.of(3))));
    }

    @Test
    void reportsFullDiskWhenSparesRunOut() {
        servers.startWorker(directory.resolve("full"), 1);

        assertFailsWith(ErrorCode.DISK_FULL, () -> writer.write(ROWS, 0, createTarget(ID, List.of(98), 3, 99)));
    }

    @Test
    void copyReplacesCorruptReplicaAndSkipsCorruptSource() throws IOException {
        writer.write(ROWS, 0, createTarget(ID, List.of(0, 1, 2)));
        corruptFile(listFiles(directory.resolve("worker-0")).getFirst());
        corruptFile(listFiles(directory.resolve("worker-1")).getFirst());

        copyToFirstWorker(1, 2);

        assertThat(readValues(stores.getFirst().open(ID))).containsExactly(0.5, 1.5, 2.5, 3.5);
    }

    @Test
    void blockIsSentOnlyWithinTheWorkingMemory() {
        byte[] bytes = TestBlocks.encodeBlock(ID, 400_000);
        stores.getFirst().write(bytes);
        FutureTask<BlockData> read =
                new FutureTask<>(() -> servers.createStub(0).readBlock(BlockMessages.toMessage(ID)));

        boolean wasSent = WorkingMemory.PROCESS.callWithBytes(Long.MAX_VALUE, () -> {
            Thread.startVirtualThread(read);
            Blocking.sleep(Duration.ofSeconds(2));
            return read.isDone();
        });

        assertThat(wasSent).isFalse();
        assertThat(Blocking.await(read).getData().toByteArray()).isEqualTo(bytes);
    }

    @Test
    void stalledDiskAcceptsNoWritesBeyondTheMemoryOfAbandonedOnes() throws Exception {
        MemoryBudget budget = new MemoryBudget(4 << 20);
        Path segment = directory.resolve("stalled");
        try (BlockStore store = new BlockStore(List.of(segment), 0, budget)) {
            servers.startServer(new BlockService(
                    store, () -> "disk", new WorkerDirectory(new RpcChannels(null)), servers.getExecutor(), budget));
            Path fifo = createFifo(segment);
            BlockData large = BlockData.newBuilder()
                    .setData(ByteString.copyFrom(TestBlocks.encodeBlock(ID, 400_000)))
                    .build();
            BlockData small = BlockData.newBuilder()
                    .setData(ByteString.copyFrom(TestBlocks.encodeBlock(new BlockId(2, 0), 2)))
                    .build();
            Supplier<Throwable> smallWrite = () -> catchThrowable(
                    () -> RpcCalls.call(() -> servers.createStub(3).writeBlock(small)));
            Thread stalledWrite = Thread.startVirtualThread(
                    new FutureTask<>(() -> servers.createStub(3).writeBlock(large)));
            await().atMost(TIMEOUT).until(() -> budget.getReservedBytes() > large.getSerializedSize());
            assertThat(smallWrite.get()).isNull();

            stalledWrite.interrupt();

            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(smallWrite.get())
                            .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
                            .hasMessageContaining("disk is stalled"));
            drainFifo(fifo);
            await().atMost(TIMEOUT).until(() -> smallWrite.get() == null);
        }
    }

    /** Each of these calls keeps a platform thread, whatever the size of its block. */
    @ParameterizedTest
    @ValueSource(strings = {"write", "copy", "delete"})
    void stalledDiskAcceptsALimitedNumberOfAbandonedCalls(String methodName) throws Exception {
        var stub = servers.createStub(0);
        BlockData block = BlockData.newBuilder()
                .setData(ByteString.copyFrom(TestBlocks.encodeBlock(ID, 2)))
                .build();
        BlockIdList deletion = stub.listBlocks(ListBlocksRequest.getDefaultInstance()).toBuilder()
                .addIds(BlockMessages.toMessage(ID))
                .build();
        Path fifo = createFifo(directory.resolve("worker-0"));
        Thread.startVirtualThread(new FutureTask<>(() -> stub.writeBlock(block)));
        await().atMost(TIMEOUT).until(() -> stores.getFirst().getUsedBytes(0) > 0);
        Callable<Object> call = () -> {
            var expiringStub = stub.withDeadlineAfter(Duration.ofMillis(500));
            return switch (methodName) {
                case "write" -> expiringStub.writeBlock(block);
                case "copy" ->
                    expiringStub.copyBlock(CopyBlockRequest.newBuilder()
                            .setId(BlockMessages.toMessage(ID))
                            .addSourceWorkerIds(1)
                            .build());
                default -> expiringStub.deleteBlocks(deletion);
            };
        };
        stores.get(1).write(block.getData().toByteArray());

        try {
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(TaskGroup.mapConcurrently(
                                    Collections.nCopies(100, call),
                                    request -> String.valueOf(catchThrowable(request::call))))
                            .anyMatch(failure -> failure.contains("disk is stalled")));
        } finally {
            drainFifo(fifo);
        }

        await().atMost(TIMEOUT).ignoreExceptions().until(() -> stub.writeBlock(block), _ -> true);
        // An abandoned call that is still queued would write the block again while JUnit deletes the directory.
        Files.move(directory.resolve("worker-0"), directory.resolve("unused"));
    }

    /** A canceled sort would otherwise release the reservation of the block that the disk thread still holds. */
    @Test
    void interruptedCallerWaitsForItsDiskOperation() {
        AtomicBoolean hasFinished = new AtomicBoolean();
        Thread.currentThread().interrupt();
        try {
            BlockService.runOnDiskThread(() -> {
                Blocking.sleep(Duration.ofMillis(200));
                hasFinished.set(true);
            });
        } finally {
            assertThat(Thread.interrupted()).isTrue();
        }

        assertThat(hasFinished).isTrue();
    }

    @Test
    void ignoresDeleteRequestsWithOutdatedTokenOrOtherDisk() {
        writer.write(ROWS, 0, createTarget(ID, List.of(0, 1)));
        var stub = servers.createStub(0);
        BlockIdList outdatedListing = stub.listBlocks(ListBlocksRequest.getDefaultInstance());
        copyToFirstWorker(1);

        stub.deleteBlocks(outdatedListing);
        stub.deleteBlocks(
                outdatedListing.toBuilder().clearCopyToken().setDiskId("other").build());
        assertThat(stores.getFirst().listBlocks()).containsExactly(ID);

        stub.deleteBlocks(stub.listBlocks(ListBlocksRequest.getDefaultInstance()));
        assertThat(stores.getFirst().listBlocks()).isEmpty();
    }

    @Test
    void compactionMergesVisibleRowsOfLocalAndRemoteBlocks() {
        BlockId remoteId = new BlockId(2, 0);
        BlockId mergedId = new BlockId(3, 0);
        writer.write(ROWS, 0, createTarget(ID, List.of(0)));
        writer.write(createRows(3, key -> key + 10.0), 0, createTarget(remoteId, List.of(1)));

        WrittenBlock merged = servers.createStub(0)
                .compactBlocks(CompactBlocksRequest.newBuilder()
                        .addSources(createSource(ID, CommitOrder.FIRST))
                        .setTombstones(TestBlocks.createTombstones(new KeyRange(1, 2)))
                        .addSources(createSource(remoteId, CommitOrder.LAST).addWorkerIds(1))
                        .setTarget(createTarget(mergedId, List.of(0, 2)))
                        .build());

        assertThat(merged.getRowCount()).isEqualTo(5);
        assertThat(readValues(stores.get(2).open(mergedId))).containsExactly(0.5, 10, 11, 12, 3.5);
        assertThat(stores.getFirst().listBlocks()).containsExactly(ID, mergedId);
    }

    @Test
    void compactionOfDeletedRowsWritesNoBlock() {
        writer.write(ROWS, 0, createTarget(ID, List.of(0)));

        WrittenBlock merged = servers.createStub(0)
                .compactBlocks(CompactBlocksRequest.newBuilder()
                        .addSources(createSource(ID, CommitOrder.FIRST))
                        .setTombstones(TestBlocks.createTombstones(KeyRange.ALL))
                        .setTarget(createTarget(new BlockId(3, 0), List.of(1)))
                        .build());

        assertThat(merged.getRowCount()).isZero();
        assertThat(stores.get(1).listBlocks()).isEmpty();
    }

    private static CompactionSource.Builder createSource(BlockId id, CommitOrder order) {
        return CompactionSource.newBuilder().setBlock(BlockMessages.toVisibleBlock(id, order));
    }

    /** Stalls the write of {@link #ID}, since opening a FIFO for writing blocks until it has a reader. */
    private static Path createFifo(Path segment) throws Exception {
        Path fifo = segment.resolve("blocks/" + ID + ".tmp");
        assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor())
                .isZero();
        return fifo;
    }

    /** Renames {@code fifo} first: the released write opens its path again for the fsync, which on a FIFO would block forever. */
    private static void drainFifo(Path fifo) throws IOException {
        Path renamedFifo = Files.move(fifo, fifo.resolveSibling("renamed-fifo"));
        InputStream input;
        // This writer keeps the open from blocking if the stalled write has not opened the FIFO yet.
        try (var _ = new RandomAccessFile(renamedFifo.toFile(), "rw")) {
            input = Files.newInputStream(renamedFifo);
        }
        try (input) {
            Files.delete(renamedFifo);
            ByteStreams.exhaust(input);
        }
    }

    private void copyToFirstWorker(Integer... sourceWorkerIds) {
        servers.createStub(0)
                .copyBlock(CopyBlockRequest.newBuilder()
                        .setId(BlockMessages.toMessage(ID))
                        .addAllSourceWorkerIds(List.of(sourceWorkerIds))
                        .build());
    }
}
