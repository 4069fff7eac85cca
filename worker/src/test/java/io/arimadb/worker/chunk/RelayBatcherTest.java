package io.arimadb.worker.chunk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.FetchRowsRequest;
import io.arimadb.rpc.proto.FetchRowsResponse;
import io.arimadb.rpc.proto.KeyRangeMessage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelayBatcherTest {
    private final CompletableFuture<Boolean> sourceReady = new CompletableFuture<>();
    private final List<Integer> fetchedRangeCounts = new CopyOnWriteArrayList<>();
    private final RelayBatcher relay = new RelayBatcher(request -> {
        if (!sourceReady.join()) {
            throw new ArimadbException(ErrorCode.LIMIT_EXCEEDED, "the response is too large");
        }
        fetchedRangeCounts.add(request.getRangesCount());
        return createResponse(request);
    });

    @Test
    void requestsThatArriveDuringAFetchShareTheNext() {
        List<FetchRowsRequest> requests = IntStream.range(0, 32)
                .mapToObj(reader -> createRequest(reader, 1))
                .toList();
        List<CompletableFuture<FetchRowsResponse>> responses =
                requests.stream().map(relay::startFetch).toList();
        sourceReady.complete(true);

        assertThat(responses)
                .map(CompletableFuture::join)
                .isEqualTo(Lists.transform(requests, RelayBatcherTest::createResponse));
        assertThat(fetchedRangeCounts).containsExactly(2, 62);
    }

    @Test
    void requestsForOtherColumnsAreNotCombined() {
        List<CompletableFuture<FetchRowsResponse>> responses = IntStream.range(0, 3)
                .mapToObj(column -> relay.startFetch(createRequest(0, column)))
                .toList();
        sourceReady.complete(true);
        responses.forEach(CompletableFuture::join);

        assertThat(fetchedRangeCounts).containsExactly(2, 2, 2);
    }

    @Test
    void failureSendsEachReaderToTheSources() {
        List<CompletableFuture<FetchRowsResponse>> responses = IntStream.range(0, 3)
                .mapToObj(reader -> relay.startFetch(createRequest(reader, 1)))
                .toList();
        sourceReady.complete(false);

        assertThat(responses)
                .allSatisfy(response -> assertThatThrownBy(() -> Blocking.await(response))
                        .isInstanceOfSatisfying(
                                ArimadbException.class,
                                e -> assertThat(e.isRetryable()).isTrue()));
    }

    private static FetchRowsRequest createRequest(int reader, int columnIndex) {
        FetchRowsRequest.Builder request = FetchRowsRequest.newBuilder().addColumnIndexes(columnIndex);
        for (int index = 0; index < 2; index++) {
            request.addRangesBuilder().setFirstKey(2L * reader + index);
            request.addRelayedSourcesBuilder().addWorkerIds((reader + index) % 2);
        }
        return request.build();
    }

    private static FetchRowsResponse createResponse(FetchRowsRequest request) {
        return FetchRowsResponse.newBuilder()
                .addAllEncodedRows(Lists.transform(request.getRangesList(), KeyRangeMessage::toByteString))
                .build();
    }
}
