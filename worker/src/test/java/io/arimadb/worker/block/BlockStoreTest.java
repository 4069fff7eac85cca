package io.arimadb.worker.block;

import static io.arimadb.worker.block.TestBlocks.MAPPED_ROW_COUNT;
import static io.arimadb.worker.block.TestBlocks.assertFailsWith;
import static io.arimadb.worker.block.TestBlocks.corruptFile;
import static io.arimadb.worker.block.TestBlocks.encodeBlock;
import static io.arimadb.worker.block.TestBlocks.listFiles;
import static io.arimadb.worker.block.TestBlocks.readValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.block.Block;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockStoreTest {
    private static final BlockId ID = new BlockId(-1, 0);
    private static final BlockId SMALL_ID = new BlockId(5, 1);
    private static final byte[] BYTES = encodeBlock(ID, MAPPED_ROW_COUNT);
    private static final byte[] SMALL_BYTES = encodeBlock(SMALL_ID, 2);
    private static final double[] VALUES = readValues(Block.wrap(BYTES));

    @TempDir
    Path directory;

    private BlockStore store;
    private MemoryBudget budget = new MemoryBudget(1 << 30);
    private Path blockPath;

    @BeforeEach
    void writeBlock() throws IOException {
        store = openStore(0);
        store.write(BYTES);
        blockPath = listFiles(directory).getFirst();
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void restartKeepsBlocksAndRemovesUnfinishedWritesAndDuplicates() throws IOException {
        store.write(SMALL_BYTES);
        Files.write(blockPath.resolveSibling(new BlockId(9, 9) + ".tmp"), new byte[10]);
        Files.copy(blockPath, directory.resolve("segment-1/blocks").resolve(blockPath.getFileName()));

        store = openStore(0);

        assertThat(store.listBlocks()).containsExactly(ID, SMALL_ID);
        assertThat(readValues(store.open(ID))).isEqualTo(VALUES);
        assertThat(readValues(store.open(SMALL_ID))).containsExactly(0, 1);
        assertThat(store.getUsedBytes(0)).isEqualTo(BYTES.length);
        assertThat(store.getUsedBytes(1)).isEqualTo(SMALL_BYTES.length);
        assertThat(listFiles(directory)).hasSize(2);
    }

    @Test
    void writeIsIdempotentAndNeverReplacesIntactRows() throws IOException {
        store.write(BYTES);
        assertThatThrownBy(() -> store.write(encodeBlock(ID, 3))).hasMessageContaining("different contents");

        assertThat(listFiles(directory)).containsExactly(blockPath);
        assertThat(blockPath).hasBinaryContent(BYTES);
    }

    @Test
    void rejectsCorruptBytes() {
        byte[] corrupted = SMALL_BYTES.clone();
        corrupted[corrupted.length - 1]++;

        assertFailsWith(ErrorCode.DATA_CORRUPTED, () -> store.write(corrupted));
        assertThat(store.listBlocks()).containsExactly(ID);
    }

    @Test
    void diskBudgetRejectsWritesUntilSpaceIsFreed() {
        store = openStore(BYTES.length);

        assertFailsWith(ErrorCode.DISK_FULL, () -> store.write(SMALL_BYTES));
        assertThat(store.getBudgetBytes()).isEqualTo(BYTES.length);
        assertThat(readValues(store.open(ID))).isEqualTo(VALUES);

        store.delete(ID);
        store.write(SMALL_BYTES);
        assertThat(store.listBlocks()).containsExactly(SMALL_ID);
    }

    @Test
    void unknownFreeSpaceIsAWriteFailureUntilTheDiskReturns(@TempDir Path otherDirectory) throws IOException {
        List<String> segments = List.of("segment-0", "segment-1");
        for (String segment : segments) {
            Files.move(directory.resolve(segment), otherDirectory.resolve(segment));
        }
        assertThat(store.getBudgetBytes()).isEqualTo(BYTES.length);
        assertThat(store.findWriteFailure()).isPresent();

        for (String segment : segments) {
            Files.move(otherDirectory.resolve(segment), directory.resolve(segment));
        }
        store.retryFailedWrites();
        assertThat(store.getBudgetBytes()).isGreaterThan(BYTES.length);
        assertThat(store.findWriteFailure()).isEmpty();
    }

    @Test
    void indexIsReservedAndLimitsTheBlockCount() {
        budget = new MemoryBudget(6 * BlockStore.INDEX_BYTES_PER_BLOCK);
        store = openStore(0);
        assertThat(budget.getReservedBytes()).isEqualTo(BlockStore.INDEX_BYTES_PER_BLOCK);
        store.write(SMALL_BYTES);
        assertThat(budget.getReservedBytes()).isEqualTo(2 * BlockStore.INDEX_BYTES_PER_BLOCK);
        byte[] thirdBlock = encodeBlock(new BlockId(99, 0), 10);

        assertFailsWith(ErrorCode.DISK_FULL, () -> store.write(thirdBlock));

        store.delete(ID);
        assertThat(budget.getReservedBytes()).isEqualTo(BlockStore.INDEX_BYTES_PER_BLOCK);
        store.write(thirdBlock);
        store.close();
        assertThat(budget.getReservedBytes()).isZero();
    }

    @Test
    void blockAvoidsASegmentWithoutFreeSpace() throws IOException {
        // A missing directory reports no free space, as does a full file system.
        Files.delete(directory.resolve("segment-1/blocks"));

        store.write(SMALL_BYTES);

        assertThat(store.getBlockCount(0)).isEqualTo(2);
    }

    @Test
    void fullFileSystemLeavesNoPartialBlock() throws IOException {
        Path fullDevice = Path.of("/dev/full");
        assumeTrue(Files.isWritable(fullDevice));
        Files.createSymbolicLink(directory.resolve("segment-1/blocks/" + SMALL_ID + ".tmp"), fullDevice);

        assertFailsWith(ErrorCode.DISK_FULL, () -> store.write(SMALL_BYTES));
        assertThat(directory.resolve("segment-1/blocks")).isEmptyDirectory();
        assertThat(store.getUsedBytes(1)).isZero();
        assertThat(store.listBlocks()).containsExactly(ID);
    }

    @Test
    void failedSegmentTakesNoBlockUntilAWriteSucceedsThere() throws IOException {
        Path failedDirectory = directory.resolve("segment-1/blocks");
        Files.delete(failedDirectory);
        Files.createFile(failedDirectory);

        store.write(SMALL_BYTES);

        assertThat(store.getBlockCount(0)).isEqualTo(2);
        assertThat(store.findWriteFailure()).isEmpty();
        Files.delete(failedDirectory);
        Files.createDirectory(failedDirectory);
        store.retryFailedWrites();
        BlockId nextId = new BlockId(5, 2);
        store.write(encodeBlock(nextId, 2));
        assertThat(failedDirectory.toFile().list()).containsExactly(nextId + ".block");
    }

    @Test
    void corruptPageQuarantinesTheFileUntilItIsRewritten() throws IOException {
        Block block = store.open(ID);
        corruptFile(blockPath);

        assertFailsWith(ErrorCode.DATA_CORRUPTED, () -> readValues(block));
        assertBlockLost();
        assertThat(listFiles(directory)).containsExactly(blockPath.resolveSibling(ID + ".corrupt"));

        store.write(BYTES);
        assertThat(readValues(store.open(ID))).isEqualTo(VALUES);
        assertThat(listFiles(directory)).containsExactly(blockPath);
    }

    @Test
    void detectsTruncationOfMappedFile() throws IOException {
        Block block = store.open(ID);
        Files.write(blockPath, new byte[0]);

        assertFailsWith(ErrorCode.DATA_CORRUPTED, () -> readValues(block));
        assertBlockLost();
    }

    @Test
    void detectsFileOfAnotherBlock() throws IOException {
        Files.write(blockPath, SMALL_BYTES);

        assertFailsWith(ErrorCode.DATA_CORRUPTED, () -> store.open(ID));
        assertBlockLost();
    }

    @Test
    void detectsMissingFile() throws IOException {
        Files.delete(blockPath);

        assertFailsWith(ErrorCode.UNAVAILABLE, () -> store.open(ID));
        assertBlockLost();
    }

    @Test
    void refreshFindsRemovedFilesWithoutARead() throws IOException {
        Files.delete(blockPath);

        store.refreshIndex();

        assertBlockLost();
    }

    @Test
    void writeDoesNotCreateARemovedSegment() throws IOException {
        MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);

        assertThatThrownBy(() -> store.write(SMALL_BYTES)).isInstanceOf(ArimadbException.class);
        assertThat(directory).isEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(strings = {"open", "verify", "restart"})
    void unreadableFileIsLostUntilItIsRewritten(String operation) throws IOException {
        makeUnreadable();

        switch (operation) {
            case "open" -> assertFailsWith(ErrorCode.IO_ERROR, () -> store.open(ID));
            case "verify" -> assertThat(store.verify(ID)).isFalse();
            default -> store = openStore(0);
        }

        assertBlockLost();
        store.write(BYTES);
        assertThat(readValues(store.open(ID))).isEqualTo(VALUES);
    }

    @Test
    void unreadableFileReturnsAfterATransientError() throws IOException {
        Path original = makeUnreadable();
        assertThat(store.verify(ID)).isFalse();
        store.refreshIndex();
        assertBlockLost();

        Files.move(original, blockPath, StandardCopyOption.ATOMIC_MOVE);
        store.refreshIndex();

        assertThat(store.listBlocks()).containsExactly(ID);
        assertThat(store.getUsedBytes(0)).isEqualTo(BYTES.length);
    }

    @Test
    void compactionLeavesAFifthOfTheBudgetToOtherWrites() {
        store = openStore(BYTES.length * 9L / 8);

        assertFailsWith(ErrorCode.DISK_FULL, () -> store.write(SMALL_BYTES, true));
        store.write(SMALL_BYTES);
        assertThat(store.listBlocks()).containsExactly(ID, SMALL_ID);
    }

    @Test
    void scrubberFindsDamageToOpenBlocks() throws IOException {
        store.write(SMALL_BYTES);
        store.listBlocks().forEach(store::open);
        Files.delete(blockPath);
        corruptFile(listFiles(directory).getFirst());

        try (var _ = new BlockScrubber(store, Duration.ofMillis(1))) {
            await().atMost(Duration.ofMinutes(2)).until(() -> store.getLostBlockCount() == 2);
        }
        assertThat(store.listBlocks()).isEmpty();
    }

    @Test
    void interruptionAffectsOnlyTheInterruptedCall() {
        Thread.currentThread().interrupt();
        assertFailsWith(ErrorCode.QUERY_CANCELED, () -> store.open(ID));
        assertThat(Thread.interrupted()).isTrue();

        Block block = store.open(ID);
        Thread.currentThread().interrupt();
        double[] values = readValues(block);
        assertThat(Thread.interrupted()).isTrue();
        assertThat(values).isEqualTo(VALUES);
    }

    @Test
    void readDuringDeletionIsCorrectOrUnavailable() {
        Semaphore correctReads = new Semaphore(0);
        Semaphore failedReads = new Semaphore(0);
        // The reader never pauses, so each deletion follows one read and meets the next.
        CompletableFuture<Void> rewrites = CompletableFuture.runAsync(() -> {
            for (int iteration = 0; iteration < 50; iteration++) {
                waitForNextPermit(correctReads);
                store.delete(ID);
                waitForNextPermit(failedReads);
                store.write(BYTES);
            }
        });

        while (!rewrites.isDone()) {
            try {
                assertThat(readValues(store.open(ID))).isEqualTo(VALUES);
                correctReads.release();
            } catch (ArimadbException e) {
                assertThat(e.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
                failedReads.release();
            }
        }

        rewrites.join();

        assertThat(readValues(store.open(ID))).isEqualTo(VALUES);
        assertThat(store.getLostBlockCount()).isZero();
    }

    @Test
    void openBlocksShareALimitedNumberOfMappings() throws IOException {
        Path maps = Path.of("/proc/self/maps");
        assumeTrue(Files.isReadable(maps));
        store = new BlockStore(List.of(directory.resolve("segment-0")), 0, budget, new MappingPool(3));
        List<Block> blocks = new ArrayList<>();
        for (int sequence = 0; sequence < 12; sequence++) {
            BlockId id = new BlockId(7, sequence);
            store.write(encodeBlock(id, MAPPED_ROW_COUNT));
            blocks.add(store.open(id));
        }

        blocks.parallelStream().forEach(block -> assertThat(readValues(block)).isEqualTo(VALUES));

        assertThat(Files.readAllLines(maps))
                .filteredOn(line -> line.contains(directory.toString()))
                .hasSizeBetween(1, 3);
        assertThat(store.getLostBlockCount()).isZero();
    }

    @Test
    void detectsTruncationWhileTheMappingIsEvicted() throws IOException {
        store = new BlockStore(List.of(directory.resolve("segment-0")), 0, budget, new MappingPool(0));
        Block block = store.open(ID);
        Files.write(blockPath, new byte[10]);

        assertFailsWith(ErrorCode.DATA_CORRUPTED, () -> readValues(block));
        assertBlockLost();
    }

    /** Replaces the block's file by a link to itself, which every system call refuses. Returns the moved file. */
    private Path makeUnreadable() throws IOException {
        Path original = Files.move(blockPath, directory.resolve("original"));
        Files.createSymbolicLink(blockPath, blockPath);
        return original;
    }

    private static void waitForNextPermit(Semaphore reads) {
        reads.drainPermits();
        assertThat(Uninterruptibles.tryAcquireUninterruptibly(reads, Duration.ofMinutes(2)))
                .isTrue();
    }

    private void assertBlockLost() {
        assertThat(store.listBlocks()).isEmpty();
        assertThat(store.getLostBlockCount()).isOne();
    }

    private BlockStore openStore(long diskBudgetBytes) {
        return new BlockStore(
                List.of(directory.resolve("segment-0"), directory.resolve("segment-1")), diskBudgetBytes, budget);
    }
}
