package io.arimadb.worker.block;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the number of mapped files. Linux refuses mappings beyond {@code vm.max_map_count}, and the JVM then crashes at
 * its next own mapping. The oldest mapping is evicted, since tracking use would make every page read write shared state.
 */
final class MappingPool {
    /** Half of the default {@code vm.max_map_count}. */
    static final int DEFAULT_CAPACITY = 32_768;

    private final int capacity;
    private final SequencedSet<MappedFile> files = new LinkedHashSet<>();

    MappingPool(int capacity) {
        this.capacity = capacity;
    }

    /** Returns the file that the caller must evict, after it has released its own lock. */
    synchronized @Nullable MappedFile addFile(MappedFile file) {
        files.add(file);
        return files.size() > capacity ? files.removeFirst() : null;
    }

    synchronized void removeFile(MappedFile file) {
        files.remove(file);
    }
}
