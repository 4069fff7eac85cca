package io.arimadb.rpc.search;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.TimeSlicer;
import io.arimadb.common.WorkingMemory;
import io.arimadb.model.search.SearchResources;
import io.arimadb.rpc.RpcCalls;
import java.util.function.Supplier;

/** Grants one task on short series its steps from the process's {@link WorkingMemory}, and its turns on the processor. Thread-safe. */
public final class TaskResources implements SearchResources, AutoCloseable {
    private static final ScopedValue<Boolean> IN_STEP = ScopedValue.newInstance();

    private final MemoryBudget.Reservation reservation;
    private final long maxStepBytes;
    private boolean isClosed;

    public TaskResources(MemoryBudget budget, MemoryBudget.Reservation reservation) {
        this.reservation = reservation;
        maxStepBytes = budget.getMaxShareBytes();
    }

    /** Returns {@code cause} as the result of a series. If the rows do not determine it, this throws, so that the task is repeated. */
    public static ArimadbException checkFinalFailure(Throwable cause) {
        ArimadbException failure = RpcCalls.toException(cause);
        if (failure.isRetryable() || failure.getCode() == ErrorCode.QUERY_CANCELED) {
            throw new ArimadbException(
                    ErrorCode.UNAVAILABLE, "the worker has stopped the task: " + failure.getMessage(), cause);
        }
        return failure;
    }

    /** A step inside another is covered by that one's bytes. */
    @Override
    public <T> T callWithMemory(String purpose, long byteCount, Supplier<T> action) {
        if (IN_STEP.isBound()) {
            return action.get();
        }
        if (byteCount > maxStepBytes) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "%s needs %d MiB, over the limit of %d MiB for a step on a worker; give the workers a larger heap"
                            .formatted(purpose, Math.ceilDiv(byteCount, 1 << 20), maxStepBytes >> 20));
        }
        TimeSlicer.yieldIfExpired();
        return WorkingMemory.PROCESS.callWithBytes(
                byteCount, () -> ScopedValue.where(IN_STEP, true).call(action::get));
    }

    /** A canceled fit can outlive its task by one step, and must not grow the reservation again. */
    @Override
    public synchronized void holdBytes(long byteCount) {
        if (!isClosed) {
            reservation.forceResize(reservation.getByteCount() + byteCount);
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        reservation.close();
    }
}
