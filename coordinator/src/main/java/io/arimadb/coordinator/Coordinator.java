package io.arimadb.coordinator;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.batch.SeriesBatches;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.catalog.raft.CoordinatorChanger;
import io.arimadb.coordinator.catalog.raft.CoordinatorRow;
import io.arimadb.coordinator.catalog.raft.RaftCatalog;
import io.arimadb.coordinator.chunk.ChunkCluster;
import io.arimadb.coordinator.config.CoordinatorConfig;
import io.arimadb.coordinator.fit.CatalogFitService;
import io.arimadb.coordinator.fit.CrashHistory;
import io.arimadb.coordinator.fit.EstimatorWarmUp;
import io.arimadb.coordinator.fit.FitService;
import io.arimadb.coordinator.fit.SeriesAnalyses;
import io.arimadb.coordinator.fit.SeriesSearches;
import io.arimadb.coordinator.layout.SeriesProvider;
import io.arimadb.coordinator.maintenance.Maintenance;
import io.arimadb.coordinator.membership.HeartbeatMembership;
import io.arimadb.coordinator.membership.Membership;
import io.arimadb.coordinator.membership.MembershipService;
import io.arimadb.coordinator.placement.ReplicaPolicy;
import io.arimadb.coordinator.rehearsal.SearchRehearsal;
import io.arimadb.coordinator.series.ShortSearchClient;
import io.arimadb.coordinator.table.BlockClient;
import io.arimadb.coordinator.table.ReplicatedTables;
import io.arimadb.coordinator.table.TableService;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.NodeIdCheck;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.chunk.ChunkClient;
import io.grpc.BindableService;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** The composition root of a coordinator process. */
public final class Coordinator implements AutoCloseable {
    private final Deque<Runnable> closeActions = new ArrayDeque<>();
    private final MemoryBudget memoryBudget = MemoryBudget.createForProcess();
    private final Path dataDirectory;
    private final int raftPort;
    private final RaftCatalog catalog;
    private final HeartbeatMembership membership;
    private final ReplicatedTables tables;
    private final Maintenance maintenance;
    private final CatalogFitService fits;
    private final SeriesSearches seriesSearches;
    private final SeriesAnalyses seriesAnalyses;

    private Coordinator(CoordinatorConfig config) {
        dataDirectory = config.dataDirectory();
        raftPort = config.raftPort();
        try {
            RpcChannels channels = new RpcChannels(config.tls());
            closeActions.push(channels::close);
            catalog = RaftCatalog.start(config);
            closeActions.push(catalog::close);
            channels.setClusterId(catalog::getClusterId);
            List<BindableService> services = new ArrayList<>();
            WorkerDirectory workerDirectory = new WorkerDirectory(channels);
            membership = new HeartbeatMembership(catalog);
            closeActions.push(membership::close);
            catalog.setLiveWorkers(membership::getLiveWorkers, membership::countReachedWorkers);
            MembershipService membershipService = new MembershipService(catalog, membership, workerDirectory);
            services.add(membershipService);
            BlockClient blockClient = new BlockClient(workerDirectory, membership);
            ReplicaPolicy policy = new ReplicaPolicy(catalog, membership, workerDirectory.getScheduler());
            tables = new ReplicatedTables(catalog, blockClient, policy, memoryBudget);
            closeActions.push(tables::close);
            maintenance = new Maintenance(
                    catalog, membership, workerDirectory, policy, catalog::getCoordinators, memoryBudget);
            catalog.addLeaderService(maintenance);
            ChunkCluster chunkCluster = new ChunkCluster(catalog, membership, new ChunkClient(workerDirectory));
            ShortSearchClient shortSearches = new ShortSearchClient(chunkCluster, memoryBudget);
            closeActions.push(shortSearches::close);
            fits = new CatalogFitService(
                    catalog,
                    workerDirectory.getScheduler(),
                    () -> catalog.getRpcAddresses().size(),
                    id -> NodeIdCheck.attachCoordinatorId(channels.getChannel(getRpcAddress(id)), id),
                    () -> new SeriesProvider(
                            chunkCluster,
                            getMaintenance().getPlans(),
                            getMaintenance().getSortedRanges(),
                            memoryBudget),
                    shortSearches,
                    config.fitWaitTimeout(),
                    new CrashHistory(config.dataDirectory()),
                    memoryBudget);
            SeriesBatches batches = new SeriesBatches(chunkCluster, memoryBudget);
            seriesSearches = new SeriesSearches(batches, fits, config.fitWaitTimeout());
            seriesAnalyses =
                    new SeriesAnalyses(batches, fits, config.fitWaitTimeout(), tables.getReclaimer(), dataDirectory);
            services.addAll(fits.getRpcServices());
            closeActions.push(fits::stopDriver);
            closeActions.push(new ClusterMetrics(catalog, membership, maintenance, fits::getAssignerStatus)::close);
            closeActions.push(EstimatorWarmUp.schedule(catalog)::close);
            catalog.addLeaderService(SearchRehearsal.createService(catalog, config.tls()));

            closeActions.push(RpcServer.start(
                    config.bindHost(),
                    config.rpcPort(),
                    config.tls(),
                    NodeIdCheck.createForCoordinator(
                                    config.coordinatorId(), catalog::getClusterId, config.getRpcAddresses())
                            .interceptServices(services),
                    membershipService.getMethodExecutors())::close);
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Returns once the ports are bound. Calls on the services wait until the coordinator has joined its cluster. */
    public static Coordinator start(CoordinatorConfig config) {
        return new Coordinator(config);
    }

    /** Returns whether this coordinator has joined its cluster and knows a leader. */
    public boolean isReady() {
        return catalog.isReady();
    }

    /** Describes a stalled disk or a rolled-back catalog. It does not block. */
    public Optional<String> findFault() {
        return catalog.findFault();
    }

    public List<CoordinatorRow> getCoordinators() {
        return catalog.getCoordinators();
    }

    /** See {@link CoordinatorChanger#changeCoordinators} and {@link CoordinatorConfig#parsePeers}. */
    public void changeCoordinators(UserIdentity actor, List<String> rpcAddresses, List<String> raftAddresses) {
        catalog.getChanger()
                .changeCoordinators(actor, CoordinatorConfig.parsePeers(rpcAddresses, raftAddresses, raftPort));
    }

    public void waitForNewCoordinators() {
        catalog.getChanger().waitForNewCoordinators();
    }

    public Path getDataDirectory() {
        return dataDirectory;
    }

    public Catalog getCatalog() {
        return catalog;
    }

    public MemoryBudget getMemoryBudget() {
        return memoryBudget;
    }

    public Membership getMembership() {
        return membership;
    }

    public TableService getTables() {
        return tables;
    }

    public Maintenance getMaintenance() {
        return maintenance;
    }

    public SeriesSearches getSeriesSearches() {
        return seriesSearches;
    }

    public SeriesAnalyses getSeriesAnalyses() {
        return seriesAnalyses;
    }

    public FitService getFits() {
        return fits;
    }

    /** Prepares an orderly {@link #close}: runs {@code sessionDrain} while all services work, and then hands over the leadership. */
    public void drain(Runnable sessionDrain) {
        catalog.markStopping();
        sessionDrain.run();
        catalog.transferLeadership();
    }

    @Override
    public synchronized void close() {
        while (!closeActions.isEmpty()) {
            closeActions.pop().run();
        }
    }

    private NodeAddress getRpcAddress(int coordinatorId) {
        List<NodeAddress> addresses = catalog.getRpcAddresses();
        if (coordinatorId >= addresses.size()) {
            throw new ArimadbException(ErrorCode.UNAVAILABLE, "coordinator %d was removed".formatted(coordinatorId));
        }
        return addresses.get(coordinatorId);
    }
}
