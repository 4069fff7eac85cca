package io.arimadb.worker.chunk;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.arimadb.common.MemoryBudget;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.TlsFiles;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.bulk.BulkClient;
import io.arimadb.rpc.bulk.BulkServer;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.FetchRowsRequest;
import io.arimadb.rpc.proto.FetchRowsResponse;
import io.arimadb.storage.BlockId;
import io.micrometer.core.instrument.Metrics;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;

/** Both ends of {@code FetchRows} on the bulk transport. A response is the length and the slices of each range, or of one whole block. Thread-safe. */
public final class BulkRows implements AutoCloseable {
    private static final String COPY_QUEUE_KEY = "(copies)";

    /** Frees the memory of a response to a paused worker, which repeats its call through gRPC when it resumes. */
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);

    private final BlockSliceReader sliceReader;
    private final BufferPool buffers;
    private final MemoryBudget budget;
    private final Runnable callListener;
    private final IntSupplier workerId;
    private final BulkClient client;
    private final BulkServer server;

    /** Where the bulk transport listens, and as which worker. */
    public record Config(NodeAddress bindAddress, TlsFiles tls, IntSupplier workerId) {}

    BulkRows(Config config, ChunkClient peers, BlockSliceReader sliceReader, BufferPool buffers, MemoryBudget budget) {
        this(
                config,
                workerId -> findBulkAddress(peers, workerId),
                () -> Metrics.counter("arimadb.bulk.calls").increment(),
                sliceReader,
                buffers,
                budget);
    }

    /** {@code callListener} runs after each fetch that this transport has served for the worker. */
    BulkRows(
            Config config,
            IntFunction<NodeAddress> addressFinder,
            Runnable callListener,
            BlockSliceReader sliceReader,
            BufferPool buffers,
            MemoryBudget budget) {
        this.callListener = callListener;
        this.sliceReader = sliceReader;
        this.buffers = buffers;
        this.budget = budget;
        workerId = config.workerId;
        client = new BulkClient(config.tls, addressFinder);
        server = new BulkServer(config.bindAddress, config.tls, config.workerId, WRITE_TIMEOUT, this::computeResponse);
    }

    private static NodeAddress findBulkAddress(ChunkClient peers, int workerId) {
        int port = peers.call(workerId, stub -> stub.getBulkPort(Acknowledgement.getDefaultInstance()))
                .getPort();
        return new NodeAddress(
                requireNonNull(peers.directory().getAddresses().get(workerId)).host(), port);
    }

    int getPort() {
        return server.getPort();
    }

    int getWorkerId() {
        return workerId.getAsInt();
    }

    void startConnecting(int workerId) {
        client.startConnecting(workerId);
    }

    /** Returns empty if the worker has to be called through gRPC. */
    Optional<FetchRowsResponse> tryFetchRows(int workerId, FetchRowsRequest request, BufferLease lease) {
        return client.tryCall(workerId, request.toByteArray(), socket -> {
            FetchRowsResponse.Builder response = FetchRowsResponse.newBuilder();
            for (int index = 0; index < request.getRangesCount(); index++) {
                response.addEncodedRows(
                        lease.fillBuffers(buffer -> socket.readBytes(buffer, 0, buffer.length), socket.readLength()));
            }
            callListener.run();
            return response.build();
        });
    }

    /** Returns the file of a block, or empty if the worker has to be called through gRPC. */
    Optional<byte[]> tryReadBlock(int workerId, BlockId id) {
        FetchRowsRequest request = FetchRowsRequest.newBuilder()
                .setQueueKey(COPY_QUEUE_KEY)
                .setWholeBlock(BlockMessages.toMessage(id))
                .build();
        return client.tryCall(workerId, request.toByteArray(), socket -> {
            byte[] bytes = new byte[socket.readLength()];
            socket.readBytes(bytes, 0, bytes.length);
            callListener.run();
            return bytes;
        });
    }

    @Override
    public void close() {
        client.close();
        server.close();
    }

    private FetchRowsResponse readBlock(FetchRowsRequest request, SendQueue.Slot slot) {
        byte[] bytes =
                sliceReader.readBlock(BlockMessages.fromMessage(request.getWholeBlock()), request.getQueueKey(), slot);
        return FetchRowsResponse.newBuilder()
                .addEncodedRows(UnsafeByteOperations.unsafeWrap(bytes))
                .build();
    }

    private BulkServer.Response computeResponse(byte[] requestBytes) throws IOException {
        FetchRowsRequest request = FetchRowsRequest.parseFrom(requestBytes);
        BufferLease lease = buffers.openLease();
        // A bulk connection carries one call at a time, so its receiver has no other response there.
        SendQueue.Slot slot = sliceReader.openSlot(request, new Object());
        FetchRowsResponse response;
        try {
            response = request.hasWholeBlock() ? readBlock(request, slot) : sliceReader.fetchRows(request, lease, slot);
        } catch (RuntimeException | Error e) {
            slot.close();
            throw e;
        }
        slot.startSending(response.getSerializedSize());
        return socket -> {
            // As in ChunkService.fetchRows, a sender must not wait for the budget.
            try (slot;
                    var _ = budget.chargeBytes("(transfers)", "sending rows", response.getSerializedSize())) {
                for (ByteString rows : response.getEncodedRowsList()) {
                    socket.writeInt(rows.size());
                    for (ByteBuffer piece : rows.isEmpty() ? List.<ByteBuffer>of() : rows.asReadOnlyByteBufferList()) {
                        socket.writeBytes(piece);
                    }
                }
            }
            lease.releaseBuffers();
        };
    }
}
