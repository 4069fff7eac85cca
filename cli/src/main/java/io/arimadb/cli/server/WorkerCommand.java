package io.arimadb.cli.server;

import com.google.common.base.Ascii;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.worker.Worker;
import io.arimadb.worker.WorkerConfig;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code arimadb worker}. */
@Command(name = "worker", description = "Runs one worker in the foreground.")
public final class WorkerCommand implements Callable<Integer> {
    private static final int DEFAULT_RPC_PORT = 7410;
    private static final int DEFAULT_BULK_PORT = 7411;

    @Mixin
    NodeOptions node;

    @Option(
            names = "--advertise",
            paramLabel = "HOST[:PORT]",
            description =
                    "Where other nodes reach this worker (default: the bound address, or the host name if that is 0.0.0.0).")
    @Nullable
    String advertisedAddress;

    @Option(
            names = "--zone",
            converter = ZoneConverter.class,
            paramLabel = "NAME",
            description = "The site or rack whose workers can fail together. A block's replicas are in distinct zones.")
    String zone = "";

    @Option(names = "--rpc-port", paramLabel = "PORT", description = "For other nodes (default: ${DEFAULT-VALUE}).")
    int rpcPort = DEFAULT_RPC_PORT;

    @Option(
            names = "--bulk-port",
            paramLabel = "PORT",
            description =
                    "For the rows that other workers sort, with --tls-dir (default: 7411, or any free port if --rpc-port is changed).")
    @Nullable
    Integer bulkPort;

    @Option(
            names = "--http-port",
            paramLabel = "PORT",
            description = "For /metrics and /health (default: ${DEFAULT-VALUE}).")
    int httpPort = 7412;

    @Option(names = "--segments", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int segmentCount = 4;

    @Option(
            names = "--memory-budget",
            converter = ByteSizeConverter.class,
            paramLabel = "SIZE",
            description = "Off-heap memory for chunks, such as 1500M or 8G (default: 40%% of the machine's).")
    long memoryBudgetBytes = Machine.getChunkBudgetBytes(Machine.getMemoryBytes());

    @Option(
            names = "--disk-budget",
            converter = ByteSizeConverter.class,
            paramLabel = "SIZE",
            description = "Disk space for blocks and evicted chunks (default: the file system's).")
    long diskBudgetBytes;

    @Override
    public Integer call() throws Exception {
        WorkerConfig config = new WorkerConfig(
                node.dataDirectory,
                new NodeAddress(node.getBindHost(), rpcPort),
                getAdvertisedAddress(),
                zone,
                node.getCoordinatorAddresses(),
                segmentCount,
                memoryBudgetBytes,
                diskBudgetBytes,
                node.getTlsFiles(),
                Objects.requireNonNullElse(bulkPort, rpcPort == DEFAULT_RPC_PORT ? DEFAULT_BULK_PORT : 0));
        String description = "worker at " + config.advertisedAddress() + " with " + segmentCount + " segments";
        return node.runNode(httpPort, () -> {
            Worker worker = Worker.start(config);
            return new NodeOptions.RunningNode(
                    description,
                    () -> worker.findDiskFault().map(Health::of).orElseGet(() -> checkHealth(worker)),
                    () -> {
                        try (worker) {
                            worker.drainTasks(node.getDrainTimeout());
                        }
                    },
                    worker::monitorDirectories);
        });
    }

    private static Health checkHealth(Worker worker) {
        if (worker.isDecommissioned()) {
            return Health.of(Health.DECOMMISSIONED);
        }
        return Health.of(worker.isJoined() ? Health.OK : "not registered with a coordinator");
    }

    private NodeAddress getAdvertisedAddress() throws UnknownHostException {
        if (advertisedAddress != null) {
            return NodeAddress.parse(advertisedAddress, rpcPort);
        }
        String host = node.getBindHost();
        boolean wildcard = InetAddress.getAllByName(host)[0].isAnyLocalAddress();
        return new NodeAddress(wildcard ? InetAddress.getLocalHost().getHostName() : host, rpcPort);
    }

    /** Refuses an empty name, as from an unset variable, and characters that could make two names look alike. */
    static final class ZoneConverter implements CommandLine.ITypeConverter<String> {
        private static final Pattern NAME = Pattern.compile("[A-Za-z0-9._:/-]{1,63}");

        @Override
        public String convert(String text) {
            if (!NAME.matcher(text).matches()) {
                throw new CommandLine.TypeConversionException(
                        "'" + text + "' is not a zone name: use 1 to 63 ASCII letters, digits and . _ : / -");
            }
            return text;
        }
    }

    /** Parses a number of bytes with an optional binary suffix. */
    static final class ByteSizeConverter implements CommandLine.ITypeConverter<Long> {
        private static final List<String> SUFFIXES = List.of("", "K", "M", "G", "T");
        private static final Pattern SIZE = Pattern.compile("(\\d+(?:\\.\\d+)?)([KMGT]?)(I?B)?");

        @Override
        public Long convert(String text) {
            Matcher matcher = SIZE.matcher(Ascii.toUpperCase(text));
            if (!matcher.matches()) {
                throw new CommandLine.TypeConversionException("'" + text + "' is not a size, such as 512M or 8G");
            }
            return (long) Math.scalb(Double.parseDouble(matcher.group(1)), 10 * SUFFIXES.indexOf(matcher.group(2)));
        }
    }
}
