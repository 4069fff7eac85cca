package io.arimadb.testing.fault;

import io.arimadb.cli.cluster.NodeSpec;
import io.grpc.MethodDescriptor;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps all requests of one gRPC method from their receivers until it is closed. Thread-safe. */
final class HeldCalls implements AutoCloseable {
    private final String methodName;
    private final Set<NodeSpec> receivers = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Boolean> release = new CompletableFuture<>();

    HeldCalls(MethodDescriptor<?, ?> method) {
        methodName = method.getFullMethodName();
    }

    /** Returns the nodes to which a held request is addressed. */
    Set<NodeSpec> getReceivers() {
        return Set.copyOf(receivers);
    }

    /** Makes the later messages of {@code requests} wait, if they belong to a call of the held method. */
    void interceptCall(String calledMethodName, NodeSpec receiver, MessageQueue requests) {
        if (calledMethodName.equals(methodName) && !release.isDone()) {
            receivers.add(receiver);
            requests.holdUntil(release);
        }
    }

    @Override
    public void close() {
        release.complete(true);
    }
}
