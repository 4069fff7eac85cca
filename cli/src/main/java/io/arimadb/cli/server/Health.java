package io.arimadb.cli.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import com.google.gson.JsonParseException;
import com.google.gson.annotations.SerializedName;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The body of a process's {@code /health} response.
 *
 * @param status {@code ok}, or the reason why the process cannot serve requests
 * @param liveWorkerCount the number of workers that send heartbeats; only a healthy coordinator reports it
 */
public record Health(
        String status,
        @SerializedName("live_worker_count") @Nullable Integer liveWorkerCount) {
    static final String OK = "ok";
    static final String STARTING = "starting";
    static final String DECOMMISSIONED = "decommissioned";

    private static final String UNREACHABLE_PREFIX = "unreachable: ";
    private static final Gson GSON = new Gson();
    private static final int TIMEOUT_MILLIS = 10_000;

    static Health of(String status) {
        return new Health(status, null);
    }

    /** Queries a process. One that does not answer is unhealthy. */
    public static Health fetch(String host, int httpPort) {
        try {
            HttpURLConnection connection = (HttpURLConnection) URI.create("http://" + host + ":" + httpPort + "/health")
                    .toURL()
                    .openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(TIMEOUT_MILLIS);
            connection.setReadTimeout(TIMEOUT_MILLIS);
            boolean unavailable = connection.getResponseCode() == HttpURLConnection.HTTP_UNAVAILABLE;
            try (InputStream body = unavailable ? connection.getErrorStream() : connection.getInputStream()) {
                return Objects.requireNonNullElse(
                        GSON.fromJson(new String(body.readAllBytes(), UTF_8), Health.class), of("empty response"));
            }
        } catch (IOException | JsonParseException e) {
            return of(UNREACHABLE_PREFIX + e.getMessage());
        }
    }

    public boolean isHealthy() {
        return OK.equals(status);
    }

    /** Returns whether the node has bound all its ports, healthy or not. */
    public boolean hasStarted() {
        return !status.startsWith(UNREACHABLE_PREFIX) && !status.equals(STARTING);
    }

    public boolean isDecommissioned() {
        return DECOMMISSIONED.equals(status);
    }

    String toJson() {
        return GSON.toJson(this);
    }
}
