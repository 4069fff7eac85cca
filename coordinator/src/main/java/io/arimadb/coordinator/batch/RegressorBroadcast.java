package io.arimadb.coordinator.batch;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.ListenableFutureTask;
import com.google.protobuf.ByteString;
import io.arimadb.common.Blocking;
import io.arimadb.common.Memo;
import io.arimadb.common.MemoryBudget;
import io.arimadb.rpc.proto.RegressorTableMessage;
import io.arimadb.rpc.proto.SeriesBatchRequest;
import io.arimadb.rpc.proto.SeriesBatchResponse;
import io.arimadb.rpc.proto.SeriesServiceGrpc.SeriesServiceFutureStub;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Sends the regressor table of one operation once to each worker, which caches it, and bounds the requests that carry it. Thread-safe. */
public final class RegressorBroadcast {
    /** The serialized request, the same after encryption, and a hedge. */
    private static final int BYTES_PER_TABLE_BYTE = 3;

    private final MemoryBudget budget;
    private final Object user;
    private final SeriesBatchRequest tableRequest;
    private final long requestBytes;
    private final Semaphore sendPermits;
    private final Semaphore chargedSendPermit = new Semaphore(1, true);
    private final Map<Integer, Memo<SeriesBatchResponse>> receiptsByWorker = new ConcurrentHashMap<>();

    RegressorBroadcast(RegressorTableMessage table, MemoryBudget budget, Object user) {
        this.budget = budget;
        this.user = user;
        byte[] digest = Hashing.sha256()
                .newHasher()
                .putBytes(table.toBuilder().clearCells().build().toByteArray())
                .putBytes(table.getCells().asReadOnlyByteBuffer())
                .hash()
                .asBytes();
        tableRequest = SeriesBatchRequest.newBuilder()
                .setRegressorTable(table)
                .setRegressorTableDigest(ByteString.copyFrom(digest))
                .build();
        requestBytes = (long) BYTES_PER_TABLE_BYTE * tableRequest.getSerializedSize();
        sendPermits = new Semaphore(Math.clamp(budget.getMaxStepBytes() / requestBytes, 1, Integer.MAX_VALUE));
    }

    /**
     * Runs {@code action}, which sends one request with the table. The operation's reservation for reading the table can fill its user's share, so waiting might never end.
     * That reservation has room for one request, so without a share they are charged and sent in turn.
     */
    <T> T callWithRequestMemory(Supplier<T> action) {
        return Blocking.callWithPermit(sendPermits, () -> {
            try (MemoryBudget.Reservation reservation = budget.openReservation(user, "sending a regressor table")) {
                if (reservation.tryResizeInShare(requestBytes)) {
                    return action.get();
                }
                return Blocking.callWithPermit(chargedSendPermit, () -> {
                    reservation.forceResize(requestBytes);
                    return action.get();
                });
            }
        });
    }

    /** Starts {@code request} with the table's digest in place of the table. Requires cluster version 3. */
    ListenableFuture<SeriesBatchResponse> startCall(SeriesServiceFutureStub stub, SeriesBatchRequest.Builder request) {
        SeriesBatchRequest wholeRequest = request.setRegressorTableDigest(tableRequest.getRegressorTableDigest())
                .build();
        ListenableFutureTask<SeriesBatchResponse> call = ListenableFutureTask.create(() -> {
            var _ = receiptsByWorker
                    .computeIfAbsent(wholeRequest.getRows().getWorkerId(), _ -> new Memo<>())
                    .get(() -> sendWithTable(stub, tableRequest));
            SeriesBatchResponse response = Blocking.awaitOrCancel(
                    stub.runBatch(wholeRequest.toBuilder().clearRegressorTable().build()));
            return response.getLacksRegressorTable() ? sendWithTable(stub, wholeRequest) : response;
        });
        Thread.startVirtualThread(call);
        return call;
    }

    private SeriesBatchResponse sendWithTable(SeriesServiceFutureStub stub, SeriesBatchRequest request) {
        return callWithRequestMemory(() -> Blocking.awaitOrCancel(stub.runBatch(request)));
    }
}
