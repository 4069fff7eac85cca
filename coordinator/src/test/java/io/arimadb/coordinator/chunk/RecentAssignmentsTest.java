package io.arimadb.coordinator.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.chunk.ChunkPlacement.Assignment;
import io.arimadb.rpc.proto.ChunkId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RecentAssignmentsTest {
    private final Chunk chunk = new Chunk(ChunkId.getDefaultInstance());
    private final List<Chunk> chunks = Collections.nCopies(RecentAssignments.MIN_CHUNK_COUNT, chunk);
    private long nanos;
    private final RecentAssignments recent = new RecentAssignments(() -> nanos);

    @Test
    void assignmentIsRepeatedUntilItExpiresOrIsRemoved() {
        List<Assignment> first = getAssignments(chunks, true, Set.of());
        nanos += RecentAssignments.MAX_AGE.toNanos() - 1;
        assertThat(getAssignments(chunks, true, Set.of())).isSameAs(first);

        nanos++;
        List<Assignment> second = getAssignments(chunks, true, Set.of());
        assertThat(second).isNotSameAs(first);

        recent.removeAllAssignments();
        assertThat(getAssignments(chunks, true, Set.of())).isNotSameAs(second);
    }

    @Test
    void assignmentIsNotRepeatedAfterABuildOrForOtherChunksOrAnUnusableWorker() {
        List<Assignment> withBuild = getAssignments(chunks, true, Set.of(chunk));
        List<Assignment> first = getAssignments(chunks, true, Set.of());

        assertThat(first).isNotSameAs(withBuild);
        assertThat(getAssignments(new ArrayList<>(chunks), true, Set.of())).isNotSameAs(first);
        assertThat(getAssignments(chunks, false, Set.of())).isNotSameAs(first);
    }

    private List<Assignment> getAssignments(List<Chunk> series, boolean isUsable, Set<Chunk> absentChunks) {
        return recent.getAssignments(
                series, _ -> isUsable, () -> List.of(new Assignment(null, List.of(0), absentChunks, Set.of(), null)));
    }
}
