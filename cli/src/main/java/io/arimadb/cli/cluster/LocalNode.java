package io.arimadb.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import io.arimadb.cli.server.PrivateFiles;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.fit.CrashHistory;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One process of a local cluster. Its log and pid file are outside its data directory, which may be replaced. */
public final class LocalNode {
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);
    private static final Path SETSID = Path.of("/usr/bin/setsid");
    private static final int REPORTED_LOG_LINE_COUNT = 25;

    private final Path clusterDirectory;
    private final NodeSpec spec;
    private final NodeCommands commands;

    /** The process that this object launched last. */
    private volatile @Nullable Process child;

    LocalNode(Path clusterDirectory, NodeSpec spec, NodeCommands commands) {
        this.clusterDirectory = clusterDirectory;
        this.spec = spec;
        this.commands = commands;
    }

    public NodeSpec getSpec() {
        return spec;
    }

    public Optional<String> findZone() {
        return commands.cluster().findZone(spec);
    }

    public Path getDataDirectory() {
        return clusterDirectory.resolve(spec.getName());
    }

    public Path getLogFile() {
        return clusterDirectory.resolve(spec.getName() + ".log");
    }

    /** Returns the running process. Its arguments or its log distinguish it from a zombie or from a process that reuses the pid. */
    public Optional<ProcessHandle> findProcess() {
        Process process = child;
        if (process != null && process.isAlive()) {
            return Optional.of(process.toHandle());
        }
        return Optional.ofNullable(Longs.tryParse(readText(getPidFile()).strip()))
                .flatMap(ProcessHandle::of)
                .filter(handle ->
                        List.of(handle.info().arguments().orElse(new String[0])).contains(getDataDirectoryOption())
                                || writesToLog(handle));
    }

    public boolean isRunning() {
        return findProcess().isPresent();
    }

    /** Launches the process unless it is running, and returns without waiting for it to be ready. */
    public synchronized void launch() {
        if (isRunning()) {
            return;
        }
        waitUntilPortsAreFree();
        try {
            List<String> command = commands.buildCommand(spec);
            command.add(getDataDirectoryOption());
            if (spec.role() == Role.COORDINATOR) {
                command.addAll(1, CrashHistory.getJavaOptions(getDataDirectory()));
            }
            // Signals from the launcher's terminal must not reach the process.
            command.addFirst(Files.isExecutable(SETSID) ? SETSID.toString() : "nohup");
            ProcessBuilder builder = new ProcessBuilder(command)
                    .redirectInput(new File("/dev/null"))
                    .redirectErrorStream(true)
                    .redirectOutput(
                            ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
            // As an argument, the class path would exceed the 4 KiB of a command line that findProcess can read.
            builder.environment().put("CLASSPATH", commands.settings().getClassPath(spec));
            Process process = builder.start();
            child = process;
            writePidFile(process);
            PrivateFiles.restrictAccess(getLogFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Sends SIGTERM, then SIGKILL after a timeout, and waits for the process to exit. */
    public void stop() {
        findProcess().ifPresent(ProcessHandle::destroy);
        if (!Polling.waitUntil(() -> !isRunning(), SHUTDOWN_TIMEOUT)) {
            kill();
        }
    }

    /** Sends SIGKILL and waits for the process to exit. */
    public void kill() {
        findProcess().ifPresent(ProcessHandle::destroyForcibly);
        if (!Polling.waitUntil(() -> !isRunning(), KILL_TIMEOUT)) {
            throw createFailure("did not exit within " + KILL_TIMEOUT.toSeconds() + " s of SIGKILL");
        }
    }

    /** Returns an exception that names this node, states {@code problem} and quotes the end of the log. */
    ArimadbException createFailure(String problem) {
        List<String> lines = readText(getLogFile()).lines().toList();
        String tail =
                String.join("\n", lines.subList(Math.max(0, lines.size() - REPORTED_LOG_LINE_COUNT), lines.size()));
        return new ArimadbException(
                ErrorCode.UNAVAILABLE,
                "%s %s. %s ends with:%n%s".formatted(spec.getName(), problem, getLogFile(), tail));
    }

    /** Holds also after the cluster's directory was renamed, on a system that has /proc. */
    private boolean writesToLog(ProcessHandle process) {
        try {
            return Files.isSameFile(Path.of("/proc/" + process.pid() + "/fd/1"), getLogFile())
                    && List.of(process.info().arguments().orElse(new String[0]))
                            .contains("--rpc-port=" + spec.rpcPort());
        } catch (IOException _) {
            return false;
        }
    }

    /** A killed process closes its sockets a moment after it stops being visible as running. */
    private void waitUntilPortsAreFree() {
        for (int port : spec.getPorts()) {
            if (!Polling.waitUntil(() -> PortRegistry.isFree(port), SHUTDOWN_TIMEOUT)) {
                throw new ArimadbException(
                        ErrorCode.UNAVAILABLE, "cannot start %s: port %d is in use".formatted(spec.getName(), port));
            }
        }
    }

    private String getDataDirectoryOption() {
        return "--data-dir=" + getDataDirectory();
    }

    /** Kills {@code process} on failure, since no later command could find it. */
    private void writePidFile(Process process) throws IOException {
        try {
            Files.writeString(getPidFile(), process.pid() + "\n");
        } catch (IOException e) {
            kill();
            throw e;
        }
    }

    private Path getPidFile() {
        return clusterDirectory.resolve(spec.getName() + ".pid");
    }

    private static String readText(Path file) {
        try {
            return Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
