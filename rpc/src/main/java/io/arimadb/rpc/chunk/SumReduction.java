package io.arimadb.rpc.chunk;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.protobuf.ByteString;
import io.arimadb.model.series.FixedPoint;
import io.arimadb.rpc.proto.ReduceSumsRequest;
import io.arimadb.rpc.proto.ReduceSumsRequest.Holder;
import io.arimadb.rpc.proto.ReduceSumsResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** The tree through which workers add up their stored partial sums. The sums are exact, so its shape affects no bit. */
public final class SumReduction {
    /** A worker receives its children's sums one after another, so a small fan-in is fastest. */
    public static final int MAX_CHILD_COUNT = 3;

    /** The coordinator can route around a paused or busy worker, so its sums are soon left out. */
    public static final Duration LEVEL_TIMEOUT = Duration.ofSeconds(2);

    private SumReduction() {}

    /** Calls the first holder. The response has no sums if that call fails or times out. */
    public static ListenableFuture<ReduceSumsResponse> startReduction(ChunkClient client, ReduceSumsRequest request) {
        ListenableFuture<ReduceSumsResponse> call =
                client.startCall(request.getHolders(0).getWorkerId(), stub -> stub.reduceSums(request));
        ListenableFuture<?> timer =
                client.getScheduler().getClock().startTimer(LEVEL_TIMEOUT.toNanos() * countLevels(request));
        timer.addListener(() -> call.cancel(true), directExecutor());
        call.addListener(() -> timer.cancel(false), directExecutor());
        return Futures.catching(call, Exception.class, _ -> ReduceSumsResponse.getDefaultInstance(), directExecutor());
    }

    /** Divides the holders after the first among its children. */
    public static List<ReduceSumsRequest> listChildRequests(ReduceSumsRequest request) {
        List<Holder> descendants = request.getHoldersList().subList(1, request.getHoldersCount());
        return Lists.partition(descendants, Math.max(1, Math.ceilDiv(descendants.size(), MAX_CHILD_COUNT))).stream()
                .map(holders -> request.toBuilder()
                        .clearHolders()
                        .addAllHolders(holders)
                        .build())
                .toList();
    }

    /** Adds those of the first holder's sums that {@code sumFinder} has to the sums of its children. */
    public static ReduceSumsResponse addSums(
            ReduceSumsRequest request,
            Function<ByteString, Optional<double[]>> sumFinder,
            List<ReduceSumsResponse> childResponses) {
        ReduceSumsResponse.Builder response = ReduceSumsResponse.newBuilder();
        double[] total = new double[request.getValueCount()];
        for (ByteString id : request.getHolders(0).getSumIdsList()) {
            sumFinder.apply(id).ifPresent(sums -> {
                FixedPoint.addInPlace(total, sums);
                response.addSumIds(id);
            });
        }
        for (ReduceSumsResponse child : childResponses) {
            if (child.getSumIdsCount() > 0) {
                FixedPoint.addInPlace(total, ChunkMessages.decodeDoubles(child.getSums()));
                response.addAllSumIds(child.getSumIdsList());
            }
        }
        return response.setSums(ChunkMessages.encodeDoubles(total)).build();
    }

    private static int countLevels(ReduceSumsRequest request) {
        List<ReduceSumsRequest> children = listChildRequests(request);
        return children.isEmpty() ? 1 : 1 + countLevels(children.getFirst());
    }
}
