package io.arimadb.rpc;

import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.Context;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallExecutorSupplier;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Starts a unary call and receives its request on the network thread, and moves only the handler to the method's executor. With a plain
 * executor, gRPC changes threads three times before the handler runs, and once more to close the call. So interceptors must not block.
 */
record UnaryDispatcher(Function<String, Executor> executorsByMethod)
        implements ServerInterceptor, ServerCallExecutorSupplier {
    /** Returns null for a unary call, which gRPC then leaves on the server's direct executor. */
    @Override
    public <Q, R> @Nullable Executor getExecutor(ServerCall<Q, R> call, Metadata headers) {
        return isUnary(call) ? null : getMethodExecutor(call);
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        ServerCall.Listener<Q> listener = next.startCall(call, headers);
        if (!isUnary(call)) {
            return listener;
        }
        Executor executor =
                Context.current().fixedContextExecutor(MoreExecutors.newSequentialExecutor(getMethodExecutor(call)));
        return new SimpleForwardingServerCallListener<>(listener) {
            @Override
            public void onHalfClose() {
                executor.execute(() -> runHandler(call, listener));
            }

            @Override
            public void onCancel() {
                executor.execute(listener::onCancel);
            }
        };
    }

    /** As gRPC would, it fails the call of a handler that throws. */
    private static void runHandler(ServerCall<?, ?> call, ServerCall.Listener<?> listener) {
        try {
            listener.onHalfClose();
        } catch (RuntimeException | Error e) {
            try {
                call.close(Status.UNKNOWN.withDescription("the handler failed: " + e), new Metadata());
            } catch (IllegalStateException closed) {
                e.addSuppressed(closed);
            }
            throw e;
        }
    }

    private Executor getMethodExecutor(ServerCall<?, ?> call) {
        return executorsByMethod.apply(call.getMethodDescriptor().getFullMethodName());
    }

    private static boolean isUnary(ServerCall<?, ?> call) {
        return call.getMethodDescriptor().getType() == MethodDescriptor.MethodType.UNARY;
    }
}
