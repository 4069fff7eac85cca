package io.arimadb.cli.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.TaskGroup;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.TlsFiles;
import io.arimadb.rpc.bulk.BulkClient;
import io.arimadb.rpc.bulk.BulkServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests the bulk transport on loopback. It is in this package because it needs certificates. */
class BulkTransportTest {
    private static final String HOST = "127.0.0.1";
    private static final int WORKER_ID = 1;
    private static final byte[] FAILING = {1};
    private static final byte[] STALLING = {2};

    private final Closer closer = Closer.create();
    private final CompletableFuture<Boolean> stallStart = new CompletableFuture<>();
    private final AtomicInteger servedCount = new AtomicInteger();
    private final AtomicInteger lookupCount = new AtomicInteger();
    private volatile BulkServer server;

    @TempDir
    Path directory;

    @AfterEach
    void closeAll() throws IOException {
        closer.close();
    }

    @Test
    void concurrentCallsShareOneConnection() throws Exception {
        BulkClient client = connect(createCertificates("own"));
        Random random = new Random(1);
        List<byte[]> requests = IntStream.of(0, 3, 16_380, 16_384, 16_385, 80_000, 3_000_001)
                .mapToObj(byte[]::new)
                .toList();
        requests.forEach(random::nextBytes);

        assertThat(TaskGroup.mapConcurrently(
                        requests, request -> callEcho(client, request).orElseThrow()))
                .containsExactlyElementsOf(requests);
        assertThatThrownBy(() -> callEcho(client, FAILING))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
                .hasMessage("the block is missing");
        assertThat(callEcho(client, new byte[5])).isPresent();
        assertThat(lookupCount).hasValue(1);
    }

    @Test
    void brokenConnectionIsReportedAndOpenedAgain() throws Exception {
        TlsFiles tls = createCertificates("own");
        BulkClient client = connect(tls);
        server.close();
        startServer(tls, WORKER_ID);

        assertThat(callEcho(client, new byte[5])).isEmpty();
        waitUntilConnected(client);
    }

    @Test
    void canceledCallLeavesNoResponseForTheNext() throws Exception {
        BulkClient client = connect(createCertificates("own"));
        Thread caller = Thread.startVirtualThread(new FutureTask<>(() -> callEcho(client, STALLING)));
        stallStart.join();
        caller.interrupt();
        caller.join();

        waitUntilConnected(client);
        assertThat(callEcho(client, new byte[] {7, 8}).orElseThrow()).containsExactly(7, 8);
    }

    @Test
    void responseToAReceiverThatStopsReadingEnds() throws Exception {
        TlsFiles tls = createCertificates("own");
        CompletableFuture<IOException> writeFailure = new CompletableFuture<>();
        server = new BulkServer(new NodeAddress(HOST, 0), tls, () -> WORKER_ID, Duration.ofMillis(200), _ -> socket -> {
            try {
                while (true) {
                    socket.writeBytes(ByteBuffer.allocate(1 << 20));
                }
            } catch (IOException e) {
                writeFailure.complete(e);
                throw e;
            }
        });
        closer.register(server::close);
        BulkClient client = createClient(tls);

        await().atMost(Duration.ofMinutes(1))
                .until(() -> client.tryCall(WORKER_ID, new byte[0], _ -> Blocking.await(writeFailure))
                        .filter(ClosedChannelException.class::isInstance)
                        .isPresent());
    }

    @Test
    void callForAnotherWorkerIsNotServed() throws Exception {
        TlsFiles tls = createCertificates("own");
        startServer(tls, WORKER_ID + 1);
        BulkClient client = createClient(tls);

        // The second lookup follows the end of the first connection.
        await().atMost(Duration.ofMinutes(1))
                .until(() -> callEcho(client, new byte[5]).isPresent() || lookupCount.get() > 1);

        assertThat(servedCount).hasValue(0);
    }

    @Test
    void clientWithAForeignCertificateIsNotServed() throws Exception {
        TlsFiles tls = createCertificates("own");
        TlsFiles foreign = createCertificates("foreign");
        Files.copy(tls.getCaCertificate(), foreign.getCaCertificate(), StandardCopyOption.REPLACE_EXISTING);
        startServer(tls, WORKER_ID);
        BulkClient client = createClient(foreign);

        await().atMost(Duration.ofMinutes(2))
                .until(() -> callEcho(client, new byte[5]).isPresent() || lookupCount.get() > 1);

        assertThat(servedCount).hasValue(0);
    }

    private TlsFiles createCertificates(String name) throws Exception {
        TlsFiles tls = new TlsFiles(Files.createDirectory(directory.resolve(name)));
        Certificates.createFiles(tls, List.of(HOST), Duration.ofDays(1));
        return tls;
    }

    private void startServer(TlsFiles tls, int workerId) {
        server = new BulkServer(new NodeAddress(HOST, 0), tls, () -> workerId, Duration.ofMinutes(2), request -> {
            servedCount.incrementAndGet();
            if (Arrays.equals(request, FAILING)) {
                throw new ArimadbException(ErrorCode.UNAVAILABLE, "the block is missing");
            }
            if (Arrays.equals(request, STALLING)) {
                stallStart.complete(true);
                Blocking.sleep(Duration.ofHours(1));
            }
            return socket -> {
                socket.writeInt(request.length);
                socket.writeBytes(ByteBuffer.wrap(request));
            };
        });
        closer.register(server::close);
    }

    private BulkClient createClient(TlsFiles tls) {
        BulkClient client = new BulkClient(tls, _ -> {
            lookupCount.incrementAndGet();
            return new NodeAddress(HOST, server.getPort());
        });
        closer.register(client::close);
        return client;
    }

    private BulkClient connect(TlsFiles tls) {
        startServer(tls, WORKER_ID);
        BulkClient client = createClient(tls);
        waitUntilConnected(client);
        return client;
    }

    private static void waitUntilConnected(BulkClient client) {
        await().atMost(Duration.ofMinutes(1))
                .until(() -> callEcho(client, new byte[0]).isPresent());
    }

    private static Optional<byte[]> callEcho(BulkClient client, byte[] request) {
        return client.tryCall(WORKER_ID, request, socket -> {
            byte[] response = new byte[socket.readLength()];
            socket.readBytes(response, 0, response.length);
            return response;
        });
    }
}
