package io.arimadb.rpc;

import java.util.concurrent.Executor;

/** Settings that both ends of a connection share. */
final class Transport {
    static final int MAX_MESSAGE_BYTES = 64 << 20;
    /** A fixed window, which spares the pings of automatic tuning. */
    static final int FLOW_CONTROL_WINDOW_BYTES = 4 << 20;

    static final int KEEPALIVE_SECONDS = 10;
    static final Executor VIRTUAL_THREADS = Thread::startVirtualThread;

    private Transport() {}
}
