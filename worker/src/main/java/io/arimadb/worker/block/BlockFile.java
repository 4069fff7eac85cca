package io.arimadb.worker.block;

import io.arimadb.storage.BlockId;
import io.arimadb.storage.CorruptDataException;
import io.arimadb.storage.block.Block;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.SoftReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One stored copy of a block. Its open {@link Block} is softly reachable, and its mapping is evictable. So readers close
 * nothing, and neither memory pressure nor the number of open blocks fails a read.
 */
final class BlockFile {
    /** Smaller files are read to the heap, which leaves the limited mappings to the larger ones. */
    private static final int MIN_MAPPED_BYTE_COUNT = 64 << 10;

    private final BlockId id;
    private final BlockDirectory directory;
    private final long byteCount;
    private SoftReference<@Nullable Block> openBlock = new SoftReference<>(null);
    private final MappedFile mapping;

    BlockFile(BlockId id, BlockDirectory directory, long byteCount, MappingPool mappings) {
        this.id = id;
        this.directory = directory;
        this.byteCount = byteCount;
        mapping = new MappedFile(directory.getBlockPath(id), byteCount, mappings);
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
            block = checkId(
                    id,
                    byteCount < MIN_MAPPED_BYTE_COUNT
                            ? Block.wrap(MemorySegment.ofArray(Files.readAllBytes(getPath())), corruptionListener)
                            : mapping.readSegment(file -> {
                                // Covers a usual header, whose page fault would read the device's whole read-ahead
                                // window.
                                file.asSlice(0, MIN_MAPPED_BYTE_COUNT).load();
                                return new Block(file, mapping, corruptionListener);
                            }));
            openBlock = new SoftReference<>(block);
        }
        return block;
    }

    /** Verifies every checksum of the file that is now at the path, which an open block may no longer reflect. */
    void verify() throws IOException {
        verifyFile(id, getPath());
    }

    static void verifyFile(BlockId id, Path path) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            checkId(id, Block.wrap(MappedFile.mapFile(path, arena), _ -> {})).verifyPages();
        }
    }

    /** Unmaps the file, so that deleting it frees its disk space at once. */
    synchronized void unmap() {
        openBlock.clear();
        mapping.close();
    }

    private static Block checkId(BlockId id, Block block) {
        if (!block.getId().equals(id)) {
            throw new CorruptDataException("the file holds block " + block.getId() + ", expected " + id);
        }
        return block;
    }
}
