package io.arimadb.coordinator.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.arimadb.coordinator.membership.Membership;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.storage.KeyRange;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeriesRolesTest {
    /** The zone of each worker, from id 1. */
    private static final String ZONES = "aaaaaabb";

    private final List<WorkerStatus> statuses = IntStream.rangeClosed(1, ZONES.length())
            .mapToObj(id -> new WorkerStatus(
                    id, new NodeAddress("127.0.0.1", id), getZone(id), true, false, 1, 1, 0, List.of()))
            .toList();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void standbyIsInAnotherZoneThanThePrimary(boolean isClustered) {
        List<Chunk> chunks = IntStream.range(0, 24)
                .mapToObj(index -> createChunk(index, isClustered ? List.of(1, 2, 7) : List.of()))
                .toList();

        new SeriesRoles(createWorkerSet(), _ -> 1).assignRoles(chunks);

        assertThat(chunks).allMatch(chunk -> !getZone(chunk.standbyWorkerId).equals(getZone(chunk.primaryWorkerId)));
    }

    @Test
    void standbysOfOneZoneAreSpreadOverAllWorkersOfTheOther() {
        List<Chunk> chunks = IntStream.range(0, 24)
                .mapToObj(index -> createChunk(index, List.of(7 + index / 12)))
                .toList();
        chunks.forEach(chunk -> chunk.standbyWorkerId = null);

        new SeriesRoles(createWorkerSet(), _ -> 1).assignRoles(chunks);

        assertThat(chunks.stream().map(chunk -> chunk.standbyWorkerId).distinct())
                .containsExactlyInAnyOrder(1, 2, 3, 4, 5, 6);
    }

    private WorkerSet createWorkerSet() {
        return new WorkerSet(
                Reflection.newProxy(
                        Membership.class,
                        (_, method, arguments) -> method.getName().equals("getWorkers")
                                ? statuses
                                : statuses.stream()
                                        .filter(status -> arguments[0].equals(status.id()))
                                        .findFirst()),
                new WorkerDirectory(new RpcChannels(null)).getScheduler().getHealth(),
                Set.of());
    }

    /** The chunk starts with a standby in its primary's zone, as after a change of zones. */
    private static Chunk createChunk(int index, List<Integer> replicaIds) {
        Chunk chunk = new Chunk(ChunkId.newBuilder()
                .setInterval(BlockMessages.toMessage(new KeyRange(index, index)))
                .build());
        chunk.storedRowCount = 1;
        chunk.replicaIds = replicaIds;
        chunk.primaryWorkerId = 1;
        chunk.standbyWorkerId = 2;
        return chunk;
    }

    private static String getZone(int workerId) {
        return ZONES.substring(workerId - 1, workerId);
    }
}
