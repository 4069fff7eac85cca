package io.arimadb.sql.wire;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import javax.net.ssl.SSLSocket;

/** A client's byte stream, in which another thread can look ahead for the end while the session's thread is busy. */
final class ClientInput extends InputStream {
    /** The end of a stream is not found behind more pipelined messages than this. */
    private static final int MAX_LOOKAHEAD_BYTES = 64 << 10;

    private static final int SHUTDOWN_POLL_MILLIS = 250;
    private static final int LOOKAHEAD_TIMEOUT_MILLIS = 1;

    enum State {
        OPEN,
        ENDED,
        /** The end may lie behind more than {@link #MAX_LOOKAHEAD_BYTES}. */
        UNKNOWN
    }

    private final Socket socket;
    private final BufferedInputStream input;
    private final Lock lock = new ReentrantLock();
    private volatile int timeoutMillis;
    private volatile boolean isShutDown;

    ClientInput(Socket socket) throws IOException {
        this.socket = socket;
        input = new BufferedInputStream(socket.getInputStream());
    }

    /** Limits each later wait for the client's bytes. Zero means no limit. */
    void setTimeout(Duration timeout) {
        timeoutMillis = (int) Math.min(timeout.toMillis(), Integer.MAX_VALUE);
    }

    @Override
    public int read() throws IOException {
        byte[] target = new byte[1];
        return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
    }

    @Override
    public int read(byte[] target, int offset, int maxCount) throws IOException {
        lock.lock();
        try {
            if (socket instanceof SSLSocket) {
                return readUntilShutdown(target, offset, maxCount);
            }
            socket.setSoTimeout(timeoutMillis);
            return input.read(target, offset, maxCount);
        } finally {
            lock.unlock();
        }
    }

    /** Makes a waiting read, and all later ones, return the end of the stream. The socket can still send. */
    void shutDown() throws IOException {
        isShutDown = true;
        if (!(socket instanceof SSLSocket)) {
            socket.shutdownInput();
        }
    }

    /** Polls, because TLS 1.2 closes both directions when the input ends. */
    private int readUntilShutdown(byte[] target, int offset, int maxCount) throws IOException {
        int pollMillis = timeoutMillis == 0 ? SHUTDOWN_POLL_MILLIS : Math.min(timeoutMillis, SHUTDOWN_POLL_MILLIS);
        socket.setSoTimeout(pollMillis);
        for (long waitedMillis = pollMillis; !isShutDown; waitedMillis += pollMillis) {
            try {
                return input.read(target, offset, maxCount);
            } catch (SocketTimeoutException e) {
                if (timeoutMillis > 0 && waitedMillis >= timeoutMillis) {
                    throw e;
                }
            }
        }
        return -1;
    }

    /** Looks for the end of the stream. It consumes nothing, and returns OPEN while another thread reads. */
    State peekState() {
        if (!lock.tryLock()) {
            return State.OPEN;
        }
        try {
            socket.setSoTimeout(LOOKAHEAD_TIMEOUT_MILLIS);
            input.mark(MAX_LOOKAHEAD_BYTES);
            try {
                return input.readNBytes(MAX_LOOKAHEAD_BYTES).length < MAX_LOOKAHEAD_BYTES ? State.ENDED : State.UNKNOWN;
            } finally {
                input.reset();
                socket.setSoTimeout(timeoutMillis);
            }
        } catch (SocketTimeoutException _) {
            return State.OPEN;
        } catch (IOException _) {
            return State.ENDED;
        } finally {
            lock.unlock();
        }
    }
}
