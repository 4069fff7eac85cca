package io.arimadb.coordinator.maintenance;

import com.google.common.base.Ticker;
import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.raft.CoordinatorRow;
import io.arimadb.coordinator.membership.Membership;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.coordinator.table.BlockPlacement;
import io.arimadb.rpc.WorkerDirectory;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repair, garbage collection and compaction. They run on the leader, and keep no state that must outlive an epoch. */
public final class Maintenance implements Catalog.LeaderService {
    private static final Logger LOGGER = LoggerFactory.getLogger(Maintenance.class);
    private static final Duration IDLE_ROUND_DELAY = Duration.ofSeconds(1);
    private static final Duration BUSY_ROUND_DELAY = Duration.ofMillis(100);

    private final MaintenanceContext context;
    private final BlockPlacement placement;
    private final Supplier<List<CoordinatorRow>> coordinators;

    public Maintenance(
            Catalog catalog,
            Membership membership,
            WorkerDirectory directory,
            BlockPlacement placement,
            Supplier<List<CoordinatorRow>> coordinators) {
        this.context = new MaintenanceContext(catalog, membership, directory, Ticker.systemTicker());
        this.placement = placement;
        this.coordinators = coordinators;
    }

    /** Returns the health of each table, in order of name. It lists the blocks of all live workers, on any coordinator. */
    public List<TableReplication> getReplicationHealth() {
        CatalogState state = context.catalog().read();
        List<WorkerStatus> liveWorkers = context.membership().getWorkers().stream()
                .filter(WorkerStatus::live)
                .toList();
        ReplicaView view =
                new ReplicaView(state, liveWorkers, InventoryReader.readInventories(context, state, liveWorkers));
        return state.getTables().stream().map(view::describeTable).toList();
    }

    @Override
    public Catalog.Registration start(long epoch) {
        List<Thread> threads = List.of(
                startRounds("replica management", new ReplicaManager(context, epoch)::runRound),
                startRounds("compaction", new TableCompactor(context, placement, epoch)::runRound),
                startRounds("transaction cleanup", new OrphanedTransactions(context, coordinators, epoch)::runRound));
        return () -> threads.forEach(Thread::interrupt);
    }

    private static Thread startRounds(String name, BooleanSupplier round) {
        return Thread.ofVirtual().name(name).start(() -> {
            try {
                for (boolean isBusy = false; ; isBusy = runRound(name, round)) {
                    Thread.sleep(isBusy ? BUSY_ROUND_DELAY : IDLE_ROUND_DELAY);
                }
            } catch (InterruptedException e) {
                LOGGER.debug("Stopped {}", name);
            }
        });
    }

    private static boolean runRound(String name, BooleanSupplier round) {
        try {
            return round.getAsBoolean();
        } catch (ArimadbException e) {
            LOGGER.info("A round of {} did not finish: {}", name, e.getMessage());
        } catch (RuntimeException e) {
            LOGGER.error("A round of {} failed", name, e);
        }
        return false;
    }
}
