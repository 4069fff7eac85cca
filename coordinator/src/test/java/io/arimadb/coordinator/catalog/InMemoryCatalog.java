package io.arimadb.coordinator.catalog;

import com.google.common.reflect.Reflection;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.VersionRange;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.CatalogRecord;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;

/** The production state machine without a log. It is always the leader. */
public final class InMemoryCatalog extends AbstractCatalog implements AutoCloseable {
    private final List<LeaderService> services = new ArrayList<>();
    private final List<Registration> runningServices = new ArrayList<>();
    private final List<CatalogRecord> records = new ArrayList<>();
    private final AtomicLong epoch = new AtomicLong(1);
    private volatile LongConsumer catchUpListener = _ -> {};
    private volatile CoordinatorProgress stoppedFollower = new CoordinatorProgress(Long.MAX_VALUE, Long.MAX_VALUE);

    /** Creates a cluster whose only user is {@link User#FIRST_ADMINISTRATOR}, and which records no restore points. */
    public InMemoryCatalog(int replicationFactor) {
        this(replicationFactor, ChunkBoundaries.DEFAULT_CHUNK_ROWS);
    }

    public InMemoryCatalog(int replicationFactor, int chunkRows) {
        this(replicationFactor, chunkRows, VersionRange.SUPPORTED.getLatestVersion());
    }

    public InMemoryCatalog(int replicationFactor, int chunkRows, ClusterVersion version) {
        super(0);
        startSession();
        CatalogCommand.Builder creation =
                CatalogCommands.createCluster("test-cluster", replicationFactor, chunkRows, "verifier").toBuilder();
        creation.getCreateClusterBuilder().setClusterVersion(version.number());
        execute(creation.build());
        execute(UndoCommands.setRetention(UserIdentity.FIRST_ADMINISTRATOR, Duration.ZERO));
    }

    /** Simulates a failover: ends the epoch and restarts the leader services. */
    public void startNewEpoch() {
        long newEpoch = epoch.incrementAndGet();
        close();
        services.forEach(service -> runningServices.add(service.start(newEpoch)));
    }

    public long getEpoch() {
        return epoch.get();
    }

    /** Simulates {@code arimadb recover} from {@code survivor}, an earlier state, without restarting the leader services. */
    public synchronized void recoverFrom(CatalogState survivor) {
        records.add(CatalogRecord.getDefaultInstance());
        long term = epoch.incrementAndGet();
        publishState(CatalogRecovery.createRecoveredState(survivor, term, records.size(), term, 0));
    }

    /** Continues from a decoded snapshot of the state, as after a restart. */
    public synchronized void reloadSnapshot() {
        records.add(CatalogRecord.getDefaultInstance());
        publishState(CatalogStateMachine.applyRecord(
                CatalogCodec.decodeState(CatalogCodec.encodeState(getLocalState())),
                records.getLast(),
                epoch.get(),
                records.size()));
    }

    /** Returns this catalog as a follower sees it, whose local state advances only with its own reads and commands. */
    public Catalog createFollowerView() {
        AtomicReference<CatalogState> localState = new AtomicReference<>(getLocalState());
        return Reflection.newProxy(Catalog.class, (_, method, arguments) -> {
            if (method.getName().equals("getLocalState") || method.getName().equals("waitUntil")) {
                return localState.get();
            }
            if (method.getName().equals("addLeaderService")) {
                return null;
            }
            try {
                return method.invoke(this, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            } finally {
                if (method.getName().startsWith("read") || method.getName().startsWith("execute")) {
                    localState.set(getLocalState());
                }
            }
        });
    }

    /** Simulates a coordinator that commits nothing after {@code logIndex}, and receives no further records. */
    public void limitFullyReplicatedIndex(long logIndex) {
        stoppedFollower = new CoordinatorProgress(logIndex, getLocalState().getLastTransactionId());
    }

    @Override
    public List<CoordinatorProgress> getCoordinatorProgress() {
        CoordinatorProgress leader = super.getCoordinatorProgress().getFirst();
        CoordinatorProgress follower = stoppedFollower;
        return List.of(leader, follower.commitIndex() < leader.commitIndex() ? follower : leader);
    }

    @Override
    public void raiseCatchUpIndex(long logIndex) {
        catchUpListener.accept(logIndex);
    }

    public void setCatchUpListener(LongConsumer listener) {
        catchUpListener = listener;
    }

    synchronized List<CatalogRecord> getRecords() {
        return List.copyOf(records);
    }

    @Override
    protected synchronized CatalogState appendRecord(CatalogRecord record) {
        records.add(record);
        publishState(CatalogStateMachine.applyRecord(getLocalState(), record, epoch.get(), records.size()));
        return getLocalState();
    }

    @Override
    public CatalogState read() {
        return getLocalState();
    }

    @Override
    public void addLeaderService(LeaderService service) {
        services.add(service);
        runningServices.add(service.start(epoch.get()));
    }

    @Override
    public OptionalInt getLeaderId() {
        return OptionalInt.of(getCoordinatorId());
    }

    @Override
    public void close() {
        runningServices.forEach(Registration::close);
        runningServices.clear();
    }
}
