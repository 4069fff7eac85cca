package io.arimadb.worker.chunk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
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
    private final MemoryBudget budget = new MemoryBudget(9000);
    private final RelayMemory memory = new RelayMemory(budget);
    private final RelayBatcher relay = new RelayBatcher(memory, (request, sizeListener) -> {
        if (!sourceReady.join()) {
            throw new ArimadbException(ErrorCode.LIMIT_EXCEEDED, "the response is too large");
        }
        fetchedRangeCounts.add(request.getRangesCount());
        FetchRowsResponse response = createResponse(request);
        response.getEncodedRowsList().forEach(rows -> sizeListener.accept(rows.size()));
        return response;
    });

    @Test
    void requestsThatArriveDuringAFetchShareTheNext() {
        List<FetchRowsRequest> requests = IntStream.range(0, 32)
                .mapToObj(reader -> createRequest(reader, 1))
                .toList();
        List<CompletableFuture<FetchRowsResponse>> responses =
                requests.stream().map(this::startFetch).toList();
        sourceReady.complete(true);

        assertThat(responses)
                .map(CompletableFuture::join)
                .isEqualTo(Lists.transform(requests, RelayBatcherTest::createResponse));
        assertThat(fetchedRangeCounts).containsExactly(2, 62);
    }

    @Test
    void requestsForOtherColumnsAreNotCombined() {
        List<CompletableFuture<FetchRowsResponse>> responses = IntStream.range(0, 3)
                .mapToObj(column -> startFetch(createRequest(0, column)))
                .toList();
        sourceReady.complete(true);
        responses.forEach(CompletableFuture::join);

        assertThat(fetchedRangeCounts).containsExactly(2, 2, 2);
    }

    @Test
    void failureSendsEachReaderToTheSources() {
        List<CompletableFuture<FetchRowsResponse>> responses = IntStream.range(0, 3)
                .mapToObj(reader -> startFetch(createRequest(reader, 1)))
                .toList();
        sourceReady.complete(false);

        assertThat(responses)
                .allSatisfy(response -> assertThatThrownBy(() -> Blocking.await(response))
                        .isInstanceOfSatisfying(
                                ArimadbException.class,
                                e -> assertThat(e.isRetryable()).isTrue()));
    }

    @Test
    void unsentResponsesHoldTheirMemoryAndFurtherRowsAreRefused() {
        sourceReady.complete(true);
        FetchRowsRequest request = createRequest(1, 1);
        long responseBytes = createResponse(request).getEncodedRowsList().stream()
                .mapToLong(ByteString::size)
                .sum();
        memory.openAllocation().addBytes(budget.getMaxStepBytes() - responseBytes);
        RelayMemory.Allocation unsent = memory.openAllocation();
        relay.startFetch(request, unsent).join();

        assertThatThrownBy(() -> Blocking.await(startFetch(request)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
                .hasMessageContaining("no memory");

        unsent.close();
        assertThat(startFetch(request).join()).isEqualTo(createResponse(request));
    }

    @Test
    void rowsOfAnEndedCallHoldNoMemory() {
        RelayMemory.Allocation ended = memory.openAllocation();
        CompletableFuture<FetchRowsResponse> response = relay.startFetch(createRequest(1, 1), ended);
        ended.close();

        sourceReady.complete(true);
        response.join();

        assertThat(budget.getReservedBytes()).isZero();
    }

    private CompletableFuture<FetchRowsResponse> startFetch(FetchRowsRequest request) {
        return relay.startFetch(request, memory.openAllocation());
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
