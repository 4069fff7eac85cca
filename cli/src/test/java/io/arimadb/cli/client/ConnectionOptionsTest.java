package io.arimadb.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.cli.Main;
import java.net.Socket;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.postgresql.core.SocketFactoryFactory;

class ConnectionOptionsTest {
    /** The JDK closes a lingering TLS socket only once its blocked write has ended. */
    @Test
    void driverSocketsDoNotLinger() throws Exception {
        ConnectionOptions options = new ConnectionOptions();
        Main.createCommandLine(options).parseArgs();
        Properties properties = new Properties();
        properties.putAll(options.getEndpoint().properties());

        try (Socket socket = SocketFactoryFactory.getSocketFactory(properties).createSocket()) {
            assertThat(socket.getSoLinger()).isZero();
        }
    }
}
