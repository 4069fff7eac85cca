package io.arimadb.coordinator.membership;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.Lineage;
import io.arimadb.coordinator.catalog.WorkerEntry;
import io.arimadb.coordinator.catalog.WorkerState;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.VersionRange;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.CoordinatorAddresses;
import io.arimadb.rpc.proto.DirectoryUpdate;
import io.arimadb.rpc.proto.Heartbeat;
import io.arimadb.rpc.proto.JoinClusterRequest;
import io.arimadb.rpc.proto.JoinClusterResponse;
import io.arimadb.rpc.proto.MembershipServiceGrpc;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Serves the workers' registrations and heartbeats, and keeps their directories and this coordinator's current. */
public final class MembershipService extends MembershipServiceGrpc.MembershipServiceImplBase {
    private final Catalog catalog;
    private final HeartbeatMembership membership;
    private final WorkerDirectory directory;
    private final AtomicLong lastStreamId = new AtomicLong();
    private volatile DirectorySnapshot snapshot = new DirectorySnapshot(0, List.of());

    public MembershipService(Catalog catalog, HeartbeatMembership membership, WorkerDirectory directory) {
        this.catalog = catalog;
        this.membership = membership;
        this.directory = directory;
        catalog.addChangeListener(this::updateDirectory);
    }

    /** Returns the executors by full method name. Heartbeats must not queue behind busy virtual threads. */
    public Map<String, Executor> getMethodExecutors() {
        return Map.of(MembershipServiceGrpc.getSendHeartbeatsMethod().getFullMethodName(), membership.getExecutor());
    }

    @Override
    public void joinCluster(JoinClusterRequest request, StreamObserver<JoinClusterResponse> observer) {
        RpcCalls.respond(observer, () -> {
            // Before the read, which waits for an election that this report must be able to prevent.
            catalog.getWitnessReports()
                    .reportWorkerPosition(request.getAddress(), request.getDiskId(), request.getCatalogPosition());
            return new WorkerRegistrar(catalog, membership, directory).registerWorker(request);
        });
    }

    @Override
    public StreamObserver<Heartbeat> sendHeartbeats(StreamObserver<DirectoryUpdate> updates) {
        return new HeartbeatObserver(updates);
    }

    private void updateDirectory(CatalogState state) {
        long version = state.getWorkers().stream()
                .mapToLong(WorkerEntry::version)
                .max()
                .orElse(0);
        if (version > snapshot.version) {
            directory.update(
                    state.getWorkers().stream().collect(Collectors.toMap(WorkerEntry::id, WorkerEntry::address)));
            snapshot = new DirectorySnapshot(version, List.copyOf(state.getWorkers()));
        }
    }

    private boolean isRegistered(Heartbeat heartbeat) {
        CatalogState state = catalog.getLocalState();
        return state.findWorker(heartbeat.getWorkerId())
                .filter(worker -> worker.state() != WorkerState.REMOVED
                        && worker.diskId().equals(heartbeat.getDiskId())
                        && worker.zone().equals(heartbeat.getZone())
                        && worker.address().toString().equals(heartbeat.getAddress())
                        && state.hasWorkerVersions(
                                worker.id(), VersionRange.fromMessage(heartbeat.getSupportedVersions())))
                .isPresent();
    }

    private record DirectorySnapshot(long version, List<WorkerEntry> workers) {
        DirectoryUpdate getUpdateSince(long olderVersion) {
            DirectoryUpdate.Builder update = DirectoryUpdate.newBuilder().setVersion(version);
            for (WorkerEntry worker : workers) {
                if (worker.version() > olderVersion) {
                    update.putAddresses(worker.id(), worker.address().toString());
                }
            }
            return update.build();
        }
    }

    private final class HeartbeatObserver implements StreamObserver<Heartbeat> {
        private final long streamId = lastStreamId.incrementAndGet();
        private final StreamObserver<DirectoryUpdate> updates;
        private @Nullable Integer workerId;
        private boolean ended;
        private long sentIncarnation;
        private int sentClusterVersion;
        private CoordinatorAddresses sentCoordinators = CoordinatorAddresses.getDefaultInstance();

        HeartbeatObserver(StreamObserver<DirectoryUpdate> updates) {
            this.updates = updates;
        }

        @Override
        public void onNext(Heartbeat heartbeat) {
            if (ended) {
                return;
            }
            Optional<CatalogPosition> newPosition = catalog.getWitnessReports()
                    .reportWorkerPosition(
                            heartbeat.getAddress(), heartbeat.getDiskId(), heartbeat.getCatalogPosition());
            if (!isRegistered(heartbeat)) {
                endStream();
                updates.onError(RpcCalls.toStatusException(new ArimadbException(
                        ErrorCode.UNDEFINED_OBJECT,
                        "worker %d at %s is not registered"
                                .formatted(heartbeat.getWorkerId(), heartbeat.getAddress()))));
                return;
            }
            workerId = heartbeat.getWorkerId();
            membership.recordHeartbeat(streamId, heartbeat);
            int clusterVersion = catalog.getLocalState().getClusterVersion().number();
            if (clusterVersion != sentClusterVersion) {
                sentClusterVersion = clusterVersion;
                updates.onNext(DirectoryUpdate.newBuilder()
                        .setClusterVersion(clusterVersion)
                        .build());
            }
            CoordinatorAddresses coordinators = catalog.getCoordinatorAddresses();
            if (coordinators.getGeneration() != sentCoordinators.getGeneration()
                    || coordinators.getRecoveryTerm() != sentCoordinators.getRecoveryTerm()) {
                sentCoordinators = coordinators;
                updates.onNext(DirectoryUpdate.newBuilder()
                        .setCoordinators(coordinators)
                        .build());
            }
            if (snapshot.version > heartbeat.getDirectoryVersion()) {
                updates.onNext(snapshot.getUpdateSince(heartbeat.getDirectoryVersion()));
            }
            if (!catalog.isSurveyed()) {
                return;
            }
            Lineage lineage = catalog.getLocalState().getLineage();
            if (lineage.position().getIncarnation() != sentIncarnation) {
                sentIncarnation = lineage.position().getIncarnation();
                updates.onNext(DirectoryUpdate.newBuilder()
                        .setLineage(lineage.toMessage())
                        .build());
            }
            newPosition.ifPresent(position -> updates.onNext(
                    DirectoryUpdate.newBuilder().setCatalogPosition(position).build()));
        }

        @Override
        public void onError(Throwable cause) {
            endStream();
        }

        @Override
        public void onCompleted() {
            if (!ended) {
                endStream();
                updates.onCompleted();
            }
        }

        private void endStream() {
            if (!ended && workerId != null) {
                membership.recordDisconnection(streamId, workerId);
            }
            ended = true;
        }
    }
}
