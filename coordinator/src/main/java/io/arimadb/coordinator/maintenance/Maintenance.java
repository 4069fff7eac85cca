package io.arimadb.coordinator.maintenance;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import com.google.common.collect.ImmutableMap;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.BackgroundLoop;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.raft.CoordinatorRow;
import io.arimadb.coordinator.chunk.SortedRanges;
import io.arimadb.coordinator.layout.PlanCache;
import io.arimadb.coordinator.membership.Membership;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.coordinator.placement.ReplicaGroups;
import io.arimadb.coordinator.placement.ReplicaPolicy;
import io.arimadb.rpc.WorkerDirectory;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Repair, garbage collection and compaction. They run on the leader, and keep no state that must outlive an epoch. */
public final class Maintenance implements Catalog.LeaderService {
    private static final Duration IDLE_ROUND_DELAY = Duration.ofSeconds(1);
    private static final Duration BUSY_ROUND_DELAY = Duration.ofMillis(100);

    private final MaintenanceContext context;

    private final MemoryBudget budget;
    private PlanCache plans;
    private SortedRanges sortedRanges = new SortedRanges(this::startSorting);
    private long recoveryTerm;
    private volatile @Nullable TableCompactor compactor;
    private volatile @Nullable ReplicaManager replicaManager;
    private final Supplier<List<CoordinatorRow>> coordinators;

    public Maintenance(
            Catalog catalog,
            Membership membership,
            WorkerDirectory directory,
            ReplicaPolicy policy,
            Supplier<List<CoordinatorRow>> coordinators,
            MemoryBudget budget) {
        this.context = new MaintenanceContext(catalog, membership, directory, policy, new Ticker() {
            @Override
            public long read() {
                return directory.getScheduler().getClock().getNanos();
            }
        });

        this.coordinators = coordinators;
        this.budget = budget;
        plans = new PlanCache(context.getChunkCluster(), budget);
    }

    /** Returns the plans that the clustering and this coordinator's searches share, until the next recovery. */
    public synchronized PlanCache getPlans() {
        discardStateAfterRecovery();
        return plans;
    }

    public synchronized SortedRanges getSortedRanges() {
        discardStateAfterRecovery();
        return sortedRanges;
    }

    public ReplicaGroups getReplicaGroups() {
        return context.policy().getGroups();
    }

    /** Returns the health of each table, in order of name. It lists the blocks of all live workers, on any coordinator. */
    public List<TableReplication> getReplicationHealth() {
        CatalogState state = context.catalog().readUnconfirmed();
        List<WorkerStatus> liveWorkers = context.membership().getWorkers().stream()
                .filter(WorkerStatus::live)
                .toList();
        ReplicaView view =
                new ReplicaView(state, liveWorkers, InventoryReader.readInventories(context, state, liveWorkers));
        return view.describeTables(getReplicaGroups());
    }

    /** As {@link #getReplicationHealth}, as of the last round of repair. It calls no worker, and is empty except on the leader. */
    public List<TableReplication> getLastReplicationHealth() {
        ReplicaManager manager = replicaManager;
        return manager == null ? List.of() : manager.getLastHealth();
    }

    /**
     * Returns the work of one epoch by name. Each element is repeated by a thread of its own, and returns whether its
     * next round should follow soon.
     */
    public ImmutableMap<String, BooleanSupplier> createRounds(long epoch) {
        compactor = new TableCompactor(new TableClusterer(context, getPlans(), getSortedRanges()), epoch);
        replicaManager = new ReplicaManager(context, getSortedRanges()::hasOpenSeries, epoch);
        return ImmutableMap.of(
                "replica management",
                replicaManager::runRound,
                "compaction",
                compactor::runRound,
                "transaction cleanup",
                new OrphanedTransactions(context, coordinators, epoch)::runRound);
    }

    /** Ends the compactions of the latest {@link #createRounds}, and starts no others. */
    public void cancelCompactions() {
        requireNonNull(compactor).close();
    }

    @Override
    public Catalog.Registration start(long epoch) {
        List<BackgroundLoop> loops = createRounds(epoch).entrySet().stream()
                .map(round -> startRounds(round.getKey(), round.getValue()))
                .toList();
        TableCompactor started = requireNonNull(compactor);
        return () -> {
            loops.forEach(BackgroundLoop::stop);
            started.close();
            replicaManager = null;
        };
    }

    /** Plans and sorts are found by table id and version, which a recovered catalog can give to other rows. */
    private void discardStateAfterRecovery() {
        long currentTerm = context.catalog().getLocalState().getLineage().recoveryTerm();
        if (currentTerm != recoveryTerm) {
            recoveryTerm = currentTerm;
            plans.close();
            plans = new PlanCache(context.getChunkCluster(), budget);
            sortedRanges = new SortedRanges(this::startSorting);
        }
    }

    private ListenableFuture<?> startSorting(TableSnapshot table) {
        TableCompactor current = compactor;
        return current == null ? Futures.immediateVoidFuture() : current.startSorting(table);
    }

    private static BackgroundLoop startRounds(String name, BooleanSupplier round) {
        return BackgroundLoop.startVirtual(name, IDLE_ROUND_DELAY, () -> {
            while (round.getAsBoolean()) {
                Thread.sleep(BUSY_ROUND_DELAY);
            }
        });
    }
}
