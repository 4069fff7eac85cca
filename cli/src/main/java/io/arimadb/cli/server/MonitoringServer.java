package io.arimadb.cli.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.rpc.TlsFiles;
import io.arimadb.sql.auth.ServerTls;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves {@code /metrics} in Prometheus's format and {@code /health}; over HTTPS if the node has certificates. */
final class MonitoringServer {
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private volatile Supplier<Health> healthCheck = () -> Health.of(Health.STARTING);

    MonitoringServer(String bindHost, int port, @Nullable TlsFiles tls) throws IOException {
        Metrics.addRegistry(registry);
        Stream.of(
                        new JvmMemoryMetrics(),
                        new JvmGcMetrics(),
                        new ProcessorMetrics(),
                        new FileDescriptorMetrics(),
                        new UptimeMetrics())
                .forEach(metrics -> metrics.bindTo(registry));

        HttpServer server = tls == null ? HttpServer.create() : createHttpsServer(tls);
        try {
            server.bind(new InetSocketAddress(bindHost, port), 0);
        } catch (IOException e) {
            throw new InvalidInputException("cannot listen on %s, --http-port %d: %s", bindHost, port, e.getMessage());
        }
        server.createContext(
                "/metrics",
                exchange -> sendResponse(
                        exchange, HttpURLConnection.HTTP_OK, "text/plain; version=0.0.4", registry.scrape()));
        server.createContext("/health", this::sendHealth);
        server.setExecutor(Thread::startVirtualThread);
        server.start();
    }

    void setHealthCheck(Supplier<Health> healthCheck) {
        this.healthCheck = healthCheck;
    }

    private void sendHealth(HttpExchange exchange) throws IOException {
        Health health = healthCheck.get();
        int status = health.isHealthy() ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE;
        sendResponse(exchange, status, "application/json", health.toJson() + "\n");
    }

    private static void sendResponse(HttpExchange exchange, int status, String contentType, String body)
            throws IOException {
        try (exchange) {
            byte[] bytes = body.getBytes(UTF_8);
            exchange.getResponseHeaders().set("Content-Type", contentType + "; charset=utf-8");
            exchange.sendResponseHeaders(status, bytes.length);
            exchange.getResponseBody().write(bytes);
        }
    }

    private static HttpServer createHttpsServer(TlsFiles tls) throws IOException {

        HttpsServer server = HttpsServer.create();
        server.setHttpsConfigurator(new HttpsConfigurator(new ServerTls(tls).getContext()));
        return server;
    }
}
