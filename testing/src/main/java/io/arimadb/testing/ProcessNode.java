package io.arimadb.testing;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import com.google.common.base.Splitter;
import com.google.common.base.Verify;
import io.arimadb.cli.cluster.LocalCluster;
import io.arimadb.cli.cluster.LocalNode;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.cli.server.Health;
import io.arimadb.common.Blocking;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** A coordinator or worker of a {@link ProcessCluster}, with the faults that a test can inject. */
public final class ProcessNode {
    private static final int METRICS_TIMEOUT_MILLIS = 2000;
    private static final Duration METRICS_RETRY_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration METRICS_RETRY_DELAY = Duration.ofMillis(100);
    private static final String JCMD =
            Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    private static final Pattern UNLABELED_METRIC = Pattern.compile("(?m)^(\\w+) ([-\\d.E]+)$");

    private final LocalNode node;

    ProcessNode(LocalNode node) {
        this.node = node;
    }

    /** Returns the role, the index and the bound ports. */
    public NodeSpec getSpec() {
        return node.getSpec();
    }

    public Optional<String> findZone() {
        return node.findZone();
    }

    /** Returns the directory with all of the node's state. A test may delete or replace it while the node is down. */
    public Path getDataDirectory() {
        return node.getDataDirectory();
    }

    public Path getLogFile() {
        return node.getLogFile();
    }

    /** Returns whether the process exists, paused or not. */
    public boolean isRunning() {
        return node.isRunning();
    }

    public boolean isHealthy() {
        return Health.fetch(LocalCluster.HOST, getSpec().httpPort()).isHealthy();
    }

    /** Returns the metrics that have no labels, or empty if the process does not answer. */
    public Optional<Map<String, Double>> fetchMetrics() {
        return fetchMetricsPage().map(ProcessNode::parseMetrics);
    }

    /** Returns a metric without labels of a running process, or 0 if it has not been recorded yet. */
    public double waitForMetric(String name) {
        return parseMetrics(waitForMetricsPage()).getOrDefault(name, 0.0);
    }

    /** Returns the text of {@code /metrics}. It repeats the request, which a busy process may not answer in time. */
    public String waitForMetricsPage() {
        long startNanos = System.nanoTime();
        Optional<String> page;
        while ((page = fetchMetricsPage()).isEmpty()) {
            checkState(
                    isRunning() && System.nanoTime() - startNanos < METRICS_RETRY_TIMEOUT.toNanos(),
                    "%s does not answer /metrics",
                    this);
            Blocking.sleep(METRICS_RETRY_DELAY);
        }
        return page.get();
    }

    private static Map<String, Double> parseMetrics(String page) {
        return UNLABELED_METRIC
                .matcher(page)
                .results()
                .collect(toMap(match -> match.group(1), match -> Double.valueOf(match.group(2))));
    }

    /** Returns the text of {@code /metrics}, or empty if the process does not answer. */
    private Optional<String> fetchMetricsPage() {
        try {
            URLConnection connection = URI.create(
                            "http://" + LocalCluster.HOST + ":" + getSpec().httpPort() + "/metrics")
                    .toURL()
                    .openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(METRICS_TIMEOUT_MILLIS);
            connection.setReadTimeout(METRICS_TIMEOUT_MILLIS);
            try (InputStream body = connection.getInputStream()) {
                return Optional.of(new String(body.readAllBytes(), UTF_8));
            }
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** Forces a full garbage collection, and returns whether the process ran it. */
    boolean collectGarbage() {
        return node.findProcess()
                .filter(process -> Programs.canRun(JCMD, Long.toString(process.pid()), "GC.run"))
                .isPresent();
    }

    /** Returns the stack of each platform thread. That of a carrier includes its virtual thread's. */
    public List<String> fetchThreadStacks() {
        return Splitter.on("\n\n")
                .splitToList(Programs.run(Map.of(), List.of(JCMD, Long.toString(getPid()), "Thread.print"))
                        .checkSuccess());
    }

    public long getPid() {
        return node.findProcess()
                .orElseThrow(() -> new IllegalStateException(this + " is not running"))
                .pid();
    }

    /** Sends SIGKILL and waits for the process to exit. */
    public void kill() {
        node.kill();
    }

    /** Sends SIGTERM and waits for the process to exit. */
    public void stop() {
        node.stop();
    }

    public void pause() {
        sendSignal("STOP");
    }

    /** Makes the JVM exit with a fatal error report, as a fault in native code does. */
    public void crash() {
        sendSignal("SEGV");
    }

    public void resume() {
        sendSignal("CONT");
    }

    /**
     * Kills the process if it is running and launches a new one. Does not wait for it to be ready, since that may need
     * other nodes: see {@link #isHealthy} and {@link ProcessCluster#startStoppedNodes}.
     */
    public void restart() {
        node.kill();
        node.launch();
    }

    @Override
    public String toString() {
        return getSpec().getName();
    }

    private void sendSignal(String signal) {
        try {
            Process kill = new ProcessBuilder("sh", "-c", "kill -" + signal + " " + getPid()).start();
            Verify.verify(kill.onExit().join().exitValue() == 0, "cannot send SIG%s to %s", signal, this);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
