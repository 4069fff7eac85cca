package io.arimadb.coordinator.pass;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import io.arimadb.coordinator.chunk.ChunkReference;
import io.arimadb.model.series.TaskResult;
import io.arimadb.rpc.chunk.MergeNode;
import io.arimadb.rpc.chunk.MergeTree;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.ChunkView;
import io.arimadb.rpc.proto.PassId;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PassJobTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "the expected result,    2, 7, 5, 100, true",
        "a deposed driver's pass, 1, 7, 5, 100, false",
        "an older pass,          2, 6, 5, 100, false",
        "an outdated chunk copy, 2, 7, 4, 100, false",
        "a dropped row,          2, 7, 5,  99, false"
    })
    void acceptsOnlyResultsWithTheRightIdentity(
            String name, long epoch, long passNumber, long version, long rowCount, boolean isAccepted) {
        var sequence = new ChunkSequence(List.of(new ChunkReference(null, createView(5))), List.of(100));
        var job = new PassJob(
                createPassId(2, 7),
                sequence,
                new Handoffs(List.of()),
                false,
                1,
                new HistoryWindow(false, _ -> false),
                new MergeTree(),
                (_, _) -> Futures.immediateFuture(ProcessChunksRequest.newBuilder()));
        var node = new MergeNode(
                0,
                1,
                MergeNode.computeDigest(createView(version), 0),
                rowCount,
                List.of(new TaskResult(new double[1], List.of(new double[0]))));

        job.acceptResponse(
                0,
                ProcessChunksResponse.newBuilder()
                        .setPassId(createPassId(epoch, passNumber))
                        .addNodes(node.toMessage())
                        .build());

        assertThat(job.isDone(0)).as(name).isEqualTo(isAccepted);
    }

    @Test
    void runsOneWindowAtATime() {
        var sequence = new ChunkSequence(
                Collections.nCopies(5, new ChunkReference(null, createView(5))), Collections.nCopies(5, 100));
        var job = new PassJob(
                createPassId(2, 7),
                sequence,
                new Handoffs(List.of()),
                false,
                2,
                new HistoryWindow(false, _ -> false),
                new MergeTree(),
                (_, _) -> Futures.immediateFuture(ProcessChunksRequest.newBuilder()));

        job.acceptResponse(0, createResponse(1));
        assertThat(job.selectRunnable(List.of(0, 2, 3, 4))).containsExactly(0);
        job.acceptResponse(0, createResponse(0));
        assertThat(job.selectRunnable(List.of(2, 3, 4))).containsExactly(2, 3);
    }

    private static ProcessChunksResponse createResponse(int chunkIndex) {
        long digest = MergeNode.computeDigest(createView(5), 100L * chunkIndex);
        return ProcessChunksResponse.newBuilder()
                .setPassId(createPassId(2, 7))
                .addNodes(new MergeNode(chunkIndex, 1, digest, 100, List.of()).toMessage())
                .build();
    }

    private static ChunkView createView(long version) {
        return ChunkView.newBuilder()
                .setId(ChunkId.newBuilder().setTableId(1).setVersion(version))
                .build();
    }

    private static PassId createPassId(long epoch, long passNumber) {
        return PassId.newBuilder().setEpoch(epoch).setSequence(passNumber).build();
    }
}
