package io.arimadb.testing.commands;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.arimadb.cli.cluster.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.function.Executable;

/** Forwards one SQL connection, and runs an action just before the first message that contains a text. */
final class StatementProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    private final String text;
    private final Executable action;
    private final boolean dropsReply;
    private volatile boolean hasMatched;

    /** With {@code dropsReply}, the connection ends when the server answers that message. */
    StatementProxy(int targetPort, String text, Executable action, boolean dropsReply) throws IOException {
        this.text = text;
        this.action = action;
        this.dropsReply = dropsReply;
        Thread.startVirtualThread(() -> {
            try (Socket client = listener.accept();
                    Socket server = new Socket(LocalCluster.HOST, targetPort)) {
                listener.close();
                Thread.startVirtualThread(() -> forwardBytes(client, server, true));
                forwardBytes(server, client, false);
            } catch (IOException _) {
                // The command then fails to connect.
            }
        });
    }

    String getPort() {
        return Integer.toString(listener.getLocalPort());
    }

    boolean hasMatched() {
        return hasMatched;
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void forwardBytes(Socket source, Socket target, boolean isRequest) {
        byte[] buffer = new byte[1 << 16];
        try (source;
                target) {
            for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
                if (!isRequest && hasMatched && dropsReply) {
                    return;
                }
                if (isRequest && !hasMatched && new String(buffer, 0, length, ISO_8859_1).contains(text)) {
                    action.execute();
                    hasMatched = true;
                }
                target.getOutputStream().write(buffer, 0, length);
            }
        } catch (Throwable _) {
            // Either side has closed, or the action has failed, which hasMatched shows.
        }
    }
}
