package io.arimadb.coordinator.chunk;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.arimadb.coordinator.chunk.ChunkPlacement.Assignment;
import io.arimadb.coordinator.membership.WorkerStatus;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Repeats the assignment of all chunks of a long series, which takes about a microsecond for each before a pass can start. Holders are only
 * hints, so an outdated assignment costs a retry at most. Thread-safe.
 */
final class RecentAssignments {
    static final int MIN_CHUNK_COUNT = 2048;

    /** Passes see the chunks that were moved or copied meanwhile after this time. */
    static final Duration MAX_AGE = Duration.ofSeconds(3);

    private final Cache<List<Chunk>, List<Assignment>> assignmentsByChunks;

    RecentAssignments(LongSupplier nanoClock) {
        assignmentsByChunks = Caffeine.newBuilder()
                .weakKeys()
                .ticker(nanoClock::getAsLong)
                .expireAfterWrite(MAX_AGE)
                .executor(Runnable::run)
                .build();
    }

    /**
     * Returns the recent result of {@code assigner} for the same instance of {@code chunks} if it built none and all its workers match
     * {@code isUsable}, and otherwise a new result.
     */
    List<Assignment> getAssignments(
            List<Chunk> chunks, Predicate<WorkerStatus> isUsable, Supplier<List<Assignment>> assigner) {
        List<Assignment> assignments = assignmentsByChunks.getIfPresent(chunks);
        if (assignments != null && assignments.stream().map(Assignment::worker).allMatch(isUsable)) {
            return assignments;
        }
        assignments = assigner.get();
        if (chunks.size() >= MIN_CHUNK_COUNT
                && assignments.stream()
                        .allMatch(assignment -> assignment.absentChunks().isEmpty())) {
            assignmentsByChunks.put(chunks, assignments);
        }
        return assignments;
    }

    void removeAllAssignments() {
        assignmentsByChunks.invalidateAll();
    }
}
