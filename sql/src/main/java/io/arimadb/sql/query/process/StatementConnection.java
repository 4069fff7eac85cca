package io.arimadb.sql.query.process;

import io.arimadb.common.Blocking;
import io.arimadb.sql.protocol.MessageReader;
import io.arimadb.sql.protocol.MessageWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;

/**
 * A connection to a query process. It uses a selector because an interrupt closes a blocking channel, and the
 * coordinator must still learn whether a canceled statement has stopped.
 */
final class StatementConnection {
    /** The JDK copies a transfer into a direct buffer of its size, which each thread then keeps. */
    private static final int MAX_TRANSFER_BYTES = 128 << 10;

    private static final long CANCELLATION_INTERVAL_MILLIS = 20;

    final MessageReader reader = new MessageReader(new Input());
    final MessageWriter writer = new MessageWriter(new Output());

    private final SocketChannel channel;
    private final SelectionKey key;

    StatementConnection(Path socketPath) throws IOException {
        channel = SocketChannel.open(UnixDomainSocketAddress.of(socketPath));
        try {
            key = channel.configureBlocking(false).register(Selector.open(), 0);
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    /**
     * Ends the statement, and returns whether the process closed its end within {@code timeout}. Ignores interrupts.
     *
     * @param cancellation is repeated while the process is silent, since the first could arrive before the statement
     */
    boolean closeConnection(Duration timeout, Runnable cancellation) {
        boolean isInterrupted = false;
        long startNanos = System.nanoTime();
        try (channel;
                Selector selector = key.selector()) {
            channel.shutdownOutput();
            key.interestOps(SelectionKey.OP_READ);
            for (ByteBuffer discarded = ByteBuffer.allocate(4096); channel.read(discarded.clear()) >= 0; ) {
                if (System.nanoTime() - startNanos > timeout.toNanos()) {
                    return false;
                }
                isInterrupted |= Thread.interrupted();
                if (selector.select(_ -> {}, CANCELLATION_INTERVAL_MILLIS) == 0) {
                    cancellation.run();
                }
            }
        } catch (IOException _) {
            // A reset also shows that the other end is closed.
        } finally {
            if (isInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
        return true;
    }

    private void waitUntilReady(int operation) throws IOException {
        key.interestOps(operation).selector().select(_ -> {});
        Blocking.checkInterrupted();
    }

    private final class Input extends InputStream {
        @Override
        public int read() throws IOException {
            byte[] target = new byte[1];
            return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
        }

        @Override
        public int read(byte[] target, int offset, int maxCount) throws IOException {
            ByteBuffer buffer = ByteBuffer.wrap(target, offset, Math.min(maxCount, MAX_TRANSFER_BYTES));
            while (true) {
                int count = channel.read(buffer);
                if (count != 0 || maxCount == 0) {
                    return count;
                }
                waitUntilReady(SelectionKey.OP_READ);
            }
        }
    }

    private final class Output extends OutputStream {
        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] source, int offset, int count) throws IOException {
            for (int writtenCount = 0; writtenCount < count; ) {
                int sentCount = channel.write(ByteBuffer.wrap(
                        source, offset + writtenCount, Math.min(count - writtenCount, MAX_TRANSFER_BYTES)));
                writtenCount += sentCount;
                if (sentCount == 0) {
                    waitUntilReady(SelectionKey.OP_WRITE);
                }
            }
        }
    }
}
