package io.arimadb.coordinator.fit;

import com.google.common.reflect.Reflection;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.InMemoryCatalog;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.proto.OutcomeReceipt;
import io.grpc.Channel;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** The fit services of three coordinators in one process. They call each other over gRPC, and share a catalog without a log. */
final class DriverCluster implements AutoCloseable {
    static final int COORDINATOR_COUNT = 3;
    static final int CHUNK_ROWS = 256;

    final InMemoryCatalog catalog = new InMemoryCatalog(1, CHUNK_ROWS);
    final List<LocalSeriesSource> sources = IntStream.range(0, COORDINATOR_COUNT)
            .mapToObj(_ -> new LocalSeriesSource())
            .toList();
    final ScriptedShortSearches shortSearches = new ScriptedShortSearches();
    final List<CatalogFitService> services;

    private final RpcChannels channels = new RpcChannels(null);
    private final Map<Integer, RpcServer> serversById = new ConcurrentHashMap<>();
    private final Map<Integer, Catalog.LeaderService> leaderServicesById = new ConcurrentHashMap<>();
    private final Set<Integer> isolatedIds = ConcurrentHashMap.newKeySet();

    /** Has no service, so it fails every call. */
    private final RpcServer emptyServer = RpcServer.start("127.0.0.1", 0, null, List.of());

    private volatile int leaderId;
    private Catalog.Registration leadership = () -> {};

    /** Coordinator {@code id} has the subdirectory {@code id} of {@code dataDirectory}. Coordinator 0 leads. */
    DriverCluster(Path dataDirectory) {
        services = IntStream.range(0, COORDINATOR_COUNT)
                .mapToObj(id -> startService(id, dataDirectory.resolve(Integer.toString(id))))
                .toList();
        electLeader(0);
    }

    void electLeader(int id) {
        leadership.close();
        catalog.startNewEpoch();
        leaderId = id;
        leadership = leaderServicesById.get(id).start(catalog.getEpoch());
    }

    /** Fails the calls that other coordinators make on coordinator {@code id} from now on, and those that it makes on them. */
    void isolateCoordinator(int id) {
        isolatedIds.add(id);
    }

    void healPartitions() {
        isolatedIds.clear();
    }

    /** Returns a driver that no leader calls, and whose outcomes are discarded. */
    SearchDriver createUnconnectedDriver(CrashHistory crashHistory) {
        return new SearchDriver(
                catalog,
                new DriverClient(
                        catalog,
                        new WorkerDirectory(channels).getScheduler(),
                        () -> 1,
                        id -> getChannel(0, id),
                        new MemoryBudget(1 << 26)),
                LocalSeriesSource::new,
                shortSearches,
                Duration.ofMinutes(2),
                crashHistory,
                new OutcomeSender(0, _ -> OutcomeReceipt.getDefaultInstance()));
    }

    @Override
    public void close() {
        leadership.close();
        services.forEach(CatalogFitService::stopDriver);
        channels.close();
        serversById.values().forEach(RpcServer::close);
        emptyServer.close();
    }

    private CatalogFitService startService(int id, Path dataDirectory) {
        CatalogFitService service = new CatalogFitService(
                createView(id),
                new WorkerDirectory(channels).getScheduler(),
                () -> COORDINATOR_COUNT,
                targetId -> getChannel(id, targetId),
                () -> sources.get(id),
                shortSearches,
                Duration.ofMinutes(2),
                new CrashHistory(dataDirectory),
                new MemoryBudget(1 << 26));
        serversById.put(id, RpcServer.start("127.0.0.1", 0, null, service.getRpcServices()));
        return service;
    }

    private Channel getChannel(int sourceId, int targetId) {
        boolean isCut = sourceId != targetId && (isolatedIds.contains(sourceId) || isolatedIds.contains(targetId));
        return channels.getChannel(
                new NodeAddress("127.0.0.1", (isCut ? emptyServer : serversById.get(targetId)).getPort()));
    }

    private Catalog createView(int id) {
        return Reflection.newProxy(Catalog.class, (_, method, arguments) -> {
            try {
                return switch (method.getName()) {
                    case "getCoordinatorId" -> id;
                    case "getLeaderId" -> OptionalInt.of(leaderId);
                    case "addLeaderService" -> leaderServicesById.put(id, (Catalog.LeaderService) arguments[0]);
                    default -> method.invoke(catalog, arguments);
                };
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }
}
