package io.arimadb.rpc;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.BlockData;
import io.arimadb.rpc.proto.BlockPart;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.rpc.proto.WriteStatus;
import io.arimadb.rpc.scheduler.NoResponseException;
import io.grpc.Channel;
import io.grpc.Deadline;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Sends this process's blocks to one worker, each large one after the worker has reserved memory for it. Thread-safe. */
public final class BlockSender {
    /** Smaller blocks never queue, so that a short INSERT does not wait for loads. */
    private static final int MIN_QUEUED_BYTES = 32 << 10;

    private static final int PART_BYTES = 128 << 10;
    private static final int MAX_ATTEMPT_COUNT = 3;

    /**
     * Only one block at a time waits on the worker. So its senders take turns, and one that is paused has at most one
     * more reservation to let expire.
     */
    private final Semaphore requestPermit = new Semaphore(1, true);

    /** One timeout after the worker's latest report of progress. */
    private volatile Deadline progressDeadline;

    private final Deadline.Ticker ticker;

    BlockSender(Deadline.Ticker ticker) {
        this.ticker = ticker;
        progressDeadline = createDeadline(Duration.ZERO);
    }

    @VisibleForTesting
    Deadline getProgressDeadline() {
        return progressDeadline;
    }

    /** Returns once {@code block} is durable. {@code timeout} restarts whenever the worker's queue advances. */
    public void writeBlock(Channel channel, BlockData block, Duration timeout) {
        Deadline initialDeadline = createDeadline(timeout);
        if (block.getData().size() < MIN_QUEUED_BYTES) {
            BlockServiceGrpc.newBlockingStub(channel)
                    .withDeadline(initialDeadline)
                    .writeBlock(block);
            return;
        }
        // ReadBlock returns a block as one message.
        if (block.getSerializedSize() > Transport.MAX_MESSAGE_BYTES) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a block of %d bytes exceeds the limit of %d bytes for a message between nodes"
                            .formatted(block.getSerializedSize(), Transport.MAX_MESSAGE_BYTES));
        }
        for (int attemptIndex = 0; attemptIndex < MAX_ATTEMPT_COUNT; attemptIndex++) {
            if (RpcCalls.call(() -> tryStreamBlock(channel, block, initialDeadline, timeout))) {
                return;
            }
        }
        throw new ArimadbException(
                ErrorCode.UNAVAILABLE,
                "a worker's reservation for a block of %d bytes expired %d times, because the sender or the network stalled"
                        .formatted(block.getData().size(), MAX_ATTEMPT_COUNT));
    }

    /** Returns false if the reservation has expired. */
    private boolean tryStreamBlock(Channel channel, BlockData block, Deadline initialDeadline, Duration timeout)
            throws InterruptedException, StatusException {
        try (Transfer transfer = new Transfer(channel, initialDeadline, timeout)) {
            transfer.waitForReservation(block);
            return transfer.sendData(block.getData()) == WriteStatus.State.DURABLE;
        } catch (TimeoutException e) {
            throw new NoResponseException(Status.DEADLINE_EXCEEDED
                    .withDescription("a block write made no progress for %d ms".formatted(timeout.toMillis()))
                    .asException());
        }
    }

    private Deadline createDeadline(Duration timeout) {
        return Deadline.after(timeout.toNanos(), TimeUnit.NANOSECONDS, ticker);
    }

    /** One {@code StreamBlock} call. */
    private final class Transfer implements AutoCloseable {
        private final BlockingClientCall<BlockPart, WriteStatus> call;
        private final Deadline initialDeadline;
        private final Duration timeout;

        Transfer(Channel channel, Deadline initialDeadline, Duration timeout) {
            this.initialDeadline = initialDeadline;
            this.timeout = timeout;
            call = BlockServiceGrpc.newBlockingV2Stub(channel)
                    .withOnReadyThreshold(Transport.FLOW_CONTROL_WINDOW_BYTES)
                    .streamBlock();
        }

        void waitForReservation(BlockData block) throws InterruptedException, StatusException, TimeoutException {
            requestPermit.acquire();
            try {
                var _ = sendPart(BlockPart.newBuilder()
                        .setByteCount(block.getData().size())
                        .setKeepsDiskReserve(block.getKeepsDiskReserve()));
                WriteStatus.State state;
                do {
                    state = readState();
                } while (state == WriteStatus.State.QUEUE_ADVANCED);
            } finally {
                requestPermit.release();
            }
        }

        /** Returns the last state of the call. */
        WriteStatus.State sendData(ByteString data) throws InterruptedException, StatusException, TimeoutException {
            boolean isOpen = true;
            for (int offset = 0; isOpen && offset < data.size(); offset += PART_BYTES) {
                isOpen = sendPart(BlockPart.newBuilder()
                        .setData(data.substring(offset, Math.min(offset + PART_BYTES, data.size()))));
            }
            call.halfClose();
            WriteStatus.State state = readState();
            // Waits for the trailers, so that closing this transfer does not cancel a successful call.
            var _ = call.read(getRemainingNanos(), TimeUnit.NANOSECONDS);
            return state;
        }

        /** Returns false if the worker has ended the call, whose status {@link #readState} then reports. */
        private boolean sendPart(BlockPart.Builder part)
                throws InterruptedException, StatusException, TimeoutException {
            return call.write(part.build(), getRemainingNanos(), TimeUnit.NANOSECONDS);
        }

        /** Restarts the timeouts before the caller releases the permit, because the next block reads the deadline. */
        private WriteStatus.State readState() throws InterruptedException, StatusException, TimeoutException {
            WriteStatus status = call.read(getRemainingNanos(), TimeUnit.NANOSECONDS);
            if (status == null) {
                return WriteStatus.State.EXPIRED;
            }
            progressDeadline = createDeadline(timeout);
            return status.getState();
        }

        private long getRemainingNanos() {
            return Comparators.max(initialDeadline, progressDeadline).timeRemaining(TimeUnit.NANOSECONDS);
        }

        @Override
        public void close() {
            call.cancel("the sender has finished with the block", null);
        }
    }
}
