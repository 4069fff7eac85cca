package io.arimadb.sql.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ClientInputTest {
    @Test
    void lookaheadFindsTheEndAndConsumesNothing() throws IOException {
        byte[] bytes = new byte[30_000];
        new Random(1).nextBytes(bytes);
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Socket client = new Socket(listener.getInetAddress(), listener.getLocalPort());
                Socket server = listener.accept()) {
            ClientInput input = new ClientInput(server);
            assertThat(input.peekState()).isEqualTo(ClientInput.State.OPEN);
            client.getOutputStream().write(bytes, 0, 20_000);
            assertThat(input.peekState()).isEqualTo(ClientInput.State.OPEN);
            assertThat(input.readNBytes(100)).isEqualTo(Arrays.copyOf(bytes, 100));
            client.getOutputStream().write(bytes, 20_000, 10_000);
            client.shutdownOutput();
            await().atMost(Duration.ofMinutes(2)).until(() -> input.peekState() == ClientInput.State.ENDED);
            assertThat(input.readAllBytes()).isEqualTo(Arrays.copyOfRange(bytes, 100, bytes.length));
        }
    }
}
