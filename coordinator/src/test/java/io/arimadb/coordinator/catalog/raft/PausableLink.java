package io.arimadb.coordinator.catalog.raft;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A loopback proxy for the calls to one node. While paused, it delays all bytes. */
public final class PausableLink implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private volatile boolean paused;
    private volatile int targetPort;
    private volatile long bytesPerSecond = Long.MAX_VALUE;
    private volatile long maxConnectionBytes = Long.MAX_VALUE;

    public PausableLink(int initialTargetPort) throws IOException {
        targetPort = initialTargetPort;
        var _ = threads.submit(() -> {
            while (true) {
                Socket client = listener.accept();
                var _ = threads.submit(() -> forwardConnection(client, targetPort));
            }
        });
    }

    public void setTargetPort(int port) {
        targetPort = port;
    }

    public void setBytesPerSecond(long rate) {
        bytesPerSecond = rate;
    }

    /** Closes each connection once it has carried {@code byteCount} bytes in one direction. */
    public void setMaxConnectionBytes(long byteCount) {
        maxConnectionBytes = byteCount;
    }

    public int getPort() {
        return listener.getLocalPort();
    }

    public boolean isPaused() {
        return paused;
    }

    public void setPaused(boolean isPaused) {
        paused = isPaused;
    }

    @Override
    public void close() throws IOException {
        threads.shutdownNow();
        listener.close();
    }

    private Void forwardConnection(Socket client, int targetPort) throws Exception {
        try (client;
                Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
            var _ = threads.submit(() -> copyBytes(server, client));
            return copyBytes(client, server);
        }
    }

    private Void copyBytes(Socket source, Socket target) throws Exception {
        try (target) {
            target.setTcpNoDelay(true);
            byte[] buffer = new byte[1 << 16];
            long totalBytes = 0;
            for (int count;
                    totalBytes < maxConnectionBytes
                            && (count = source.getInputStream().read(buffer)) >= 0;
                    totalBytes += count) {
                while (paused) {
                    Thread.sleep(10);
                }
                if (bytesPerSecond != Long.MAX_VALUE) {
                    Thread.sleep(1000L * count / bytesPerSecond);
                }
                target.getOutputStream().write(buffer, 0, count);
            }
        }
        return null;
    }
}
