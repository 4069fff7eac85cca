package io.arimadb.coordinator.layout;

import io.arimadb.coordinator.chunk.Chunk;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Identifies the values of a series in a cache. Only {@code digest} is compared, since it covers the chunks' ids. */
record SeriesVersion(long digest, List<Chunk> chunks) {
    boolean isObsolete() {
        return chunks.stream().anyMatch(Chunk::isRemoved);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SeriesVersion version && version.digest == digest;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(digest);
    }
}
