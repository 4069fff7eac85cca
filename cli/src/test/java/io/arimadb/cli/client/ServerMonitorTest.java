package io.arimadb.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.arimadb.rpc.NodeAddress;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.sql.Connection;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ServerMonitorTest {
    @Test
    void abortsConnectionOnceServerStopsAnswering() throws Exception {
        AtomicBoolean isAborted = new AtomicBoolean();
        Connection connection = Reflection.newProxy(Connection.class, (_, method, _) -> {
            isAborted.compareAndSet(false, method.getName().equals("abort"));
            return isAborted.get();
        });
        try (ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            ServerMonitor.startMonitor(
                    connection, new NodeAddress("127.0.0.1", server.getLocalPort()), Duration.ofSeconds(8));
            try (Socket probe = server.accept()) {
                probe.getInputStream().skipNBytes(8);
                probe.getOutputStream().write('N');
            }
            try (Socket _ = server.accept()) {
                assertThat(isAborted).isFalse();
                await().atMost(Duration.ofMinutes(2)).untilTrue(isAborted);
            }
        }
    }
}
