package io.arimadb.testing.fault;

import io.arimadb.common.Blocking;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Forwards one call. It passes on no deadline, so a delayed request still runs after its caller has given up. */
final class ProxiedCall extends ServerCall.Listener<byte[]> {
    private static final int MAX_DUPLICATE_DELAY_MILLIS = 8000;
    private static final String REQUEST_LOST = "the request was lost";

    private final ServerCall<byte[], byte[]> incoming;
    private final ClientCall<byte[], byte[]> outgoing;
    private final Metadata duplicateHeaders = new Metadata();
    private final Supplier<ClientCall<byte[], byte[]>> callFactory;
    private final MessageQueue requests;
    private final MessageQueue responses;
    private final boolean isDuplicated;
    private final List<byte[]> recordedRequests = new ArrayList<>();

    ProxiedCall(
            ServerCall<byte[], byte[]> incoming,
            Metadata headers,
            Supplier<ClientCall<byte[], byte[]>> callFactory,
            MessageQueue requests,
            MessageQueue responses) {
        this.incoming = incoming;
        this.callFactory = callFactory;
        this.requests = requests;
        this.responses = responses;
        isDuplicated = requests.shouldDuplicate();
        duplicateHeaders.merge(headers);
        Context callerContext = Context.ROOT.attach();
        try {
            outgoing = callFactory.get();
            outgoing.start(new ResponseForwarder(), headers);
        } finally {
            Context.ROOT.detach(callerContext);
        }
        outgoing.request(Integer.MAX_VALUE);
        incoming.request(Integer.MAX_VALUE);
    }

    @Override
    public void onMessage(byte[] message) {
        if (isDuplicated) {
            recordedRequests.add(message);
        }
        sendRequest(() -> outgoing.sendMessage(message));
    }

    @Override
    public void onHalfClose() {
        sendRequest(outgoing::halfClose);
        if (isDuplicated) {
            Thread.startVirtualThread(this::sendDuplicate);
        }
    }

    @Override
    public void onCancel() {
        sendRequest(() -> outgoing.cancel("canceled by the caller", null));
    }

    private void sendRequest(Runnable delivery) {
        requests.sendMessage(delivery, () -> outgoing.cancel(REQUEST_LOST, null));
    }

    private void sendResponse(Runnable delivery) {
        responses.sendMessage(delivery, () -> incoming.close(Status.UNAVAILABLE, new Metadata()));
    }

    private void sendDuplicate() {
        Blocking.sleep(Duration.ofMillis((long) (MAX_DUPLICATE_DELAY_MILLIS
                * Math.pow(ThreadLocalRandom.current().nextDouble(), 4))));
        if (requests.waitForDelivery()) {
            ClientCall<byte[], byte[]> duplicate = callFactory.get();
            duplicate.start(new ClientCall.Listener<>() {}, duplicateHeaders);
            duplicate.request(Integer.MAX_VALUE);
            recordedRequests.forEach(duplicate::sendMessage);
            duplicate.halfClose();
        }
    }

    private final class ResponseForwarder extends ClientCall.Listener<byte[]> {
        @Override
        public void onHeaders(Metadata headers) {
            sendResponse(() -> incoming.sendHeaders(headers));
        }

        @Override
        public void onMessage(byte[] message) {
            sendResponse(() -> incoming.sendMessage(message));
        }

        /** To its caller, a lost request looks like a reset connection. */
        @Override
        public void onClose(Status status, Metadata trailers) {
            Status forwarded = REQUEST_LOST.equals(status.getDescription()) ? Status.UNAVAILABLE : status;
            sendResponse(() -> incoming.close(forwarded, trailers));
        }
    }
}
