package io.arimadb.rpc.bulk;

import com.google.common.primitives.Ints;
import io.grpc.netty.shaded.io.netty.util.ReferenceCountUtil;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import jdk.net.ExtendedSocketOptions;

/**
 * Blocking, buffered TLS over a socket. The engine is BoringSSL's, since the JDK's ciphers are slow until C2 has compiled
 * them. An interruption closes the socket. Not thread-safe.
 */
public final class TlsSocket implements Closeable {
    private static final int RECORD_BYTES = 16 << 10;

    /** A record with its header and tag. */
    private static final int PACKET_BYTES = RECORD_BYTES + 2048;

    /** The records of one system call, in the direction of the responses. */
    private static final int BATCH_BYTES = 4 * PACKET_BYTES;

    private static final int KEEPALIVE_SECONDS = 5;
    private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_FIELD_BYTES = 64 << 20;

    private final SocketChannel channel;
    private final SSLEngine engine;
    private final ByteBuffer received;
    private final ByteBuffer decrypted = ByteBuffer.allocateDirect(PACKET_BYTES).flip();
    private final ByteBuffer unencrypted = ByteBuffer.allocateDirect(RECORD_BYTES);
    private final ByteBuffer unsent;
    private volatile long lastWriteNanos;

    /** A sequence of operations on the socket. */
    interface Operation {
        void run() throws IOException;
    }

    TlsSocket(SocketChannel channel, SSLEngine engine) {
        this.channel = channel;
        this.engine = engine;
        received = ByteBuffer.allocateDirect(engine.getUseClientMode() ? BATCH_BYTES : PACKET_BYTES)
                .flip();
        unsent = ByteBuffer.allocateDirect(engine.getUseClientMode() ? PACKET_BYTES : BATCH_BYTES);
    }

    /** Closes the socket if the peer has not authenticated within {@link #HANDSHAKE_TIMEOUT}. */
    void runHandshake() throws IOException {
        long startNanos = System.nanoTime();
        runWithWatchdog(HANDSHAKE_TIMEOUT, () -> startNanos, this::exchangeKeys);
    }

    /** Runs {@code writer} and flushes. Closes the socket if the peer accepts no batch of records for {@code timeout}. */
    void runWrites(Duration timeout, Operation writer) throws IOException {
        lastWriteNanos = System.nanoTime();
        runWithWatchdog(timeout, () -> lastWriteNanos, () -> {
            writer.run();
            flush();
        });
    }

    private void runWithWatchdog(Duration timeout, LongSupplier progressNanos, Operation operation) throws IOException {
        Thread watchdog = Thread.startVirtualThread(() -> {
            try {
                for (Duration remaining = timeout;
                        remaining.isPositive();
                        remaining = timeout.minusNanos(System.nanoTime() - progressNanos.getAsLong())) {
                    Thread.sleep(remaining);
                }
                channel.close();
            } catch (InterruptedException | IOException e) {
                // The operation has ended.
            }
        });
        try {
            operation.run();
        } finally {
            watchdog.interrupt();
        }
    }

    private void exchangeKeys() throws IOException {
        channel.setOption(StandardSocketOptions.TCP_NODELAY, true)
                .setOption(StandardSocketOptions.SO_KEEPALIVE, true)
                .setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEPALIVE_SECONDS)
                .setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, KEEPALIVE_SECONDS);
        engine.beginHandshake();
        while (true) {
            switch (engine.getHandshakeStatus()) {
                case NEED_TASK -> engine.getDelegatedTask().run();
                case NEED_WRAP -> {
                    encryptRecord();
                    sendRecords();
                }
                case NEED_UNWRAP, NEED_UNWRAP_AGAIN -> decryptRecord();
                case FINISHED, NOT_HANDSHAKING -> {
                    return;
                }
            }
        }
    }

    public void readBytes(byte[] target, int offset, int length) throws IOException {
        for (int endOffset = offset + length, position = offset; position < endOffset; ) {
            if (!decrypted.hasRemaining()) {
                decryptRecord();
            }
            int count = Math.min(decrypted.remaining(), endOffset - position);
            decrypted.get(target, position, count);
            position += count;
        }
    }

    int readInt() throws IOException {
        byte[] bytes = new byte[Integer.BYTES];
        readBytes(bytes, 0, bytes.length);
        return Ints.fromByteArray(bytes);
    }

    public void writeBytes(ByteBuffer source) throws IOException {
        while (source.hasRemaining()) {
            int count = Math.min(source.remaining(), unencrypted.remaining());
            unencrypted.put(source.slice(source.position(), count));
            source.position(source.position() + count);
            if (!unencrypted.hasRemaining()) {
                encryptRecord();
            }
        }
    }

    public void writeInt(int value) throws IOException {
        writeBytes(ByteBuffer.wrap(Ints.toByteArray(value)));
    }

    /** Writes {@code bytes} after their length. */
    void writeField(byte[] bytes) throws IOException {
        writeInt(bytes.length);
        writeBytes(ByteBuffer.wrap(bytes));
    }

    byte[] readField() throws IOException {
        byte[] bytes = new byte[readLength()];
        readBytes(bytes, 0, bytes.length);
        return bytes;
    }

    /** Reads an int that must be the length of a message. */
    public int readLength() throws IOException {
        int length = readInt();
        if (length < 0 || length > MAX_FIELD_BYTES) {
            throw new IOException("field length is %d, expected 0 to %d".formatted(length, MAX_FIELD_BYTES));
        }
        return length;
    }

    void flush() throws IOException {
        while (unencrypted.position() > 0) {
            encryptRecord();
        }
        sendRecords();
    }

    @Override
    public void close() {
        ReferenceCountUtil.release(engine);
        try {
            channel.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void encryptRecord() throws IOException {
        if (unsent.remaining() < PACKET_BYTES) {
            sendRecords();
        }
        SSLEngineResult.Status status = engine.wrap(unencrypted.flip(), unsent).getStatus();
        unencrypted.compact();
        if (status != SSLEngineResult.Status.OK) {
            throw new SSLException("cannot encrypt a record: " + status);
        }
    }

    private void sendRecords() throws IOException {
        for (unsent.flip(); unsent.hasRemaining(); ) {
            channel.write(unsent);
        }
        unsent.clear();
        lastWriteNanos = System.nanoTime();
    }

    private void decryptRecord() throws IOException {
        SSLEngineResult result = engine.unwrap(received, decrypted.compact());
        decrypted.flip();
        SSLEngineResult.HandshakeStatus next = result.getHandshakeStatus();
        if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
            throw new EOFException("the peer closed the TLS session");
        } else if (next == SSLEngineResult.HandshakeStatus.NEED_TASK) {
            engine.getDelegatedTask().run();
        } else if (next == SSLEngineResult.HandshakeStatus.NEED_WRAP) {
            encryptRecord();
            sendRecords();
        } else if (result.bytesConsumed() == 0
                && result.bytesProduced() == 0
                && next != SSLEngineResult.HandshakeStatus.FINISHED) {
            if (channel.read(received.compact()) < 0) {
                throw new EOFException("the peer closed the connection");
            }
            received.flip();
        }
    }
}
