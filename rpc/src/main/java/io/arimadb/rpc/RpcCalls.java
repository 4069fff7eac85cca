package io.arimadb.rpc;

import com.google.common.base.Enums;
import com.google.common.base.Throwables;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.scheduler.NoResponseException;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries {@link ArimadbException} across gRPC. */
public final class RpcCalls {
    private static final Logger LOGGER = LoggerFactory.getLogger(RpcCalls.class);
    private static final Metadata.Key<String> ERROR_CODE =
            Metadata.Key.of("arimadb-error-code", Metadata.ASCII_STRING_MARSHALLER);

    private RpcCalls() {}

    /** Completes a call with the handler's result or failure. */
    public static <T> void respond(StreamObserver<T> observer, Callable<T> handler) {
        T response;
        try {
            response = handler.call();
        } catch (Exception e) {
            observer.onError(toStatusException(e));
            return;
        }
        observer.onNext(response);
        observer.onCompleted();
    }

    /** Like {@link #respond}, and interrupts the handler if the caller cancels the call or its deadline passes. */
    public static <T> void respondInterruptibly(StreamObserver<T> observer, Callable<T> handler) {
        respond(observer, () -> callInterruptibly(handler));
    }

    /** Like {@link #respondInterruptibly}, for a handler that sends any number of responses itself. */
    public static void streamInterruptibly(StreamObserver<?> observer, Runnable handler) {
        try {
            callInterruptibly(Executors.callable(handler));
        } catch (Exception e) {
            observer.onError(toStatusException(e));
            return;
        }
        observer.onCompleted();
    }

    private static <T> T callInterruptibly(Callable<T> handler) throws Exception {
        Thread thread = Thread.currentThread();
        Context.CancellationListener listener = _ -> thread.interrupt();
        Context.current().addListener(listener, Runnable::run);
        try {
            return handler.call();
        } finally {
            Context.current().removeListener(listener);
        }
    }

    /** Makes a blocking call, converting its failure with {@link #toException}. */
    public static <T> T call(Callable<T> blockingCall) {
        try {
            return blockingCall.call();
        } catch (Exception e) {
            throw toException(e);
        }
    }

    /** Encodes a handler's failure for {@link StreamObserver#onError}. */
    public static StatusRuntimeException toStatusException(Throwable failure) {
        ArimadbException exception = toException(failure);
        if (exception.getCode() == ErrorCode.INTERNAL_ERROR) {
            LOGGER.error("Request handler failed", failure);
        }
        Metadata trailers = new Metadata();
        trailers.put(ERROR_CODE, exception.getCode().name());
        return Status.ABORTED.withDescription(exception.getMessage()).asRuntimeException(trailers);
    }

    /**
     * Returns the remote handler's exception. A transport failure or timeout becomes {@link NoResponseException}, and an
     * interruption of the calling thread {@code QUERY_CANCELED}.
     */
    public static ArimadbException toException(Throwable failure) {
        Throwable rootCause = Throwables.getRootCause(failure);
        if (rootCause instanceof InterruptedException || rootCause instanceof CancellationException) {
            return new ArimadbException(ErrorCode.QUERY_CANCELED, "the operation was canceled", failure);
        }
        for (Throwable cause : Throwables.getCausalChain(failure)) {
            if (cause instanceof ArimadbException exception) {
                return exception;
            }
            if (cause instanceof StatusRuntimeException || cause instanceof StatusException) {
                return decodeStatus(cause);
            }
            if (cause instanceof IOException) {
                return new ArimadbException(ErrorCode.IO_ERROR, cause.toString(), failure);
            }
        }
        return new ArimadbException(ErrorCode.INTERNAL_ERROR, failure.toString(), failure);
    }

    private static ArimadbException decodeStatus(Throwable failure) {
        Status status = Status.fromThrowable(failure);
        Metadata trailers = Status.trailersFromThrowable(failure);
        String codeName = trailers == null ? null : trailers.get(ERROR_CODE);
        if (codeName == null && isMessageTooLarge(status)) {
            // Every node would fail in the same way, so this must not be retried.
            return new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a message between nodes exceeds the limit of %d bytes: %s"
                            .formatted(Transport.MAX_MESSAGE_BYTES, status.getDescription()),
                    failure);
        }
        if (codeName == null) {
            return new NoResponseException(failure);
        }
        ErrorCode code = Enums.getIfPresent(ErrorCode.class, codeName).or(ErrorCode.INTERNAL_ERROR);
        return new ArimadbException(code, String.valueOf(status.getDescription()), failure);
    }

    /** gRPC uses the same status code for a peer that objects to the rate of pings. */
    private static boolean isMessageTooLarge(Status status) {
        return status.getCode() == Status.Code.RESOURCE_EXHAUSTED
                && String.valueOf(status.getDescription()).contains("exceeds maximum size");
    }
}
