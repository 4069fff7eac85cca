package io.arimadb.worker.block;

import io.arimadb.storage.BlockId;
import io.arimadb.storage.CorruptDataException;
import io.arimadb.storage.block.Block;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.lang.ref.SoftReference;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One stored copy of a block. Its open {@link Block} is softly reachable, and the file is unmapped when that object is
 * collected or the copy is deleted. So readers close nothing, and memory pressure never fails a read.
 */
final class BlockFile {
    /** Smaller files are read to the heap, because Linux limits the number of mappings of a process. */
    private static final int MIN_MAPPED_BYTE_COUNT = 64 << 10;

    private static final Cleaner CLEANER = Cleaner.create();

    private final BlockId id;
    private final BlockDirectory directory;
    private final long byteCount;
    private SoftReference<@Nullable Block> openBlock = new SoftReference<>(null);
    private Cleaner.Cleanable mapping = () -> {};

    BlockFile(BlockId id, BlockDirectory directory, long byteCount) {
        this.id = id;
        this.directory = directory;
        this.byteCount = byteCount;
    }

    BlockId getId() {
        return id;
    }

    BlockDirectory getDirectory() {
        return directory;
    }

    long getByteCount() {
        return byteCount;
    }

    Path getPath() {
        return directory.getBlockPath(id);
    }

    synchronized Block open(Consumer<CorruptDataException> corruptionListener) throws IOException {
        Block block = openBlock.get();
        if (block == null) {
            block = byteCount < MIN_MAPPED_BYTE_COUNT
                    ? decodeBlock(MemorySegment.ofArray(Files.readAllBytes(getPath())), corruptionListener)
                    : mapBlock(corruptionListener);
            openBlock = new SoftReference<>(block);
        }
        return block;
    }

    /** Verifies every checksum of the file that is now at the path, which an open block may no longer reflect. */
    void verify() throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            decodeBlock(mapFile(arena), _ -> {}).verifyPages();
        }
    }

    /** Unmaps the file, so that deleting it frees its disk space at once. */
    synchronized void unmap() {
        Block block = openBlock.get();
        if (block != null) {
            block.revokeAccess();
        }
        openBlock.clear();
        mapping.clean();
    }

    @SuppressWarnings("MustBeClosedChecker") // The cleaner closes the arena.
    private Block mapBlock(Consumer<CorruptDataException> corruptionListener) throws IOException {
        Arena arena = Arena.ofShared();
        try {
            Block block = decodeBlock(mapFile(arena), corruptionListener);
            mapping = CLEANER.register(block, arena::close);
            return block;
        } catch (IOException | RuntimeException e) {
            arena.close();
            throw e;
        }
    }

    private MemorySegment mapFile(Arena arena) throws IOException {
        try (FileChannel channel = FileChannel.open(getPath())) {
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
        }
    }

    private Block decodeBlock(MemorySegment file, Consumer<CorruptDataException> corruptionListener) {
        Block block = new Block(file, corruptionListener);
        if (!block.getId().equals(id)) {
            throw new CorruptDataException("the file holds block " + block.getId() + ", expected " + id);
        }
        return block;
    }
}
