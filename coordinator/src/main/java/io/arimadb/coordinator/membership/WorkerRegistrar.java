package io.arimadb.coordinator.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.WorkerEntry;
import io.arimadb.coordinator.catalog.WorkerState;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.VersionRange;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.rpc.proto.JoinClusterRequest;
import io.arimadb.rpc.proto.JoinClusterResponse;
import io.arimadb.rpc.proto.ListBlocksRequest;
import io.arimadb.rpc.scheduler.NoResponseException;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.UUID;

/**
 * Decides which worker a data directory is. A directory that has moved cannot be told from a copy whose original is
 * unreachable, so a move also replaces the directory's disk id. An original that returns is then an unknown disk: it
 * becomes a new worker, and repair finds its blocks. See journal/worker-identity.md.
 */
record WorkerRegistrar(Catalog catalog, Membership membership, WorkerDirectory directory) {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);
    private static final int SOCKET_TIMEOUT_MILLIS = 3000;

    JoinClusterResponse registerWorker(JoinClusterRequest request) {
        CatalogState state = catalog.readUnconfirmed();
        checkClusterId(state, request);
        VersionRange range = VersionRange.fromMessage(request.getSupportedVersions());
        String workerName = "the worker at " + request.getAddress();
        range.checkSupport(workerName, state.getClusterVersion());
        JoinClusterResponse response = assignIdentity(state, request);
        if (!catalog.getLocalState().hasWorkerVersions(response.getWorkerId(), range)) {
            catalog.execute(CatalogCommands.reportWorkerVersions(response.getWorkerId(), range));
            // The version may have been raised since the read.
            range.checkSupport(workerName, catalog.getLocalState().getClusterVersion());
        }
        return catalog.isSurveyed()
                ? response.toBuilder()
                        .setCatalogPosition(state.getLineage().position())
                        .build()
                : response;
    }

    private JoinClusterResponse assignIdentity(CatalogState state, JoinClusterRequest request) {
        NodeAddress address = NodeAddress.parse(request.getAddress());
        // Derived rather than random, so that a repeated request finds the registration that it has made.
        String newDiskId = UUID.nameUUIDFromBytes((request.getDiskId() + '@' + address).getBytes(UTF_8))
                .toString();
        JoinClusterResponse.Builder response = JoinClusterResponse.newBuilder().setClusterId(state.getClusterId());
        WorkerEntry known = state.findWorkerByDiskId(request.getDiskId())
                .or(() -> state.findWorkerByDiskId(newDiskId))
                .orElse(null);
        if (known != null) {
            known.checkNotRemoved();
            if (known.address().equals(address)) {
                if (!known.zone().equals(request.getZone())) {
                    catalog.execute(CatalogCommands.registerWorker(address, request.getZone(), known.diskId()));
                }
                return response.setWorkerId(known.id())
                        .setDiskId(known.diskId())
                        .build();
            }
            if (membership.isLive(known.id()) || isRunning(known)) {
                throw createRefusal("the data directory is a copy of that of worker %d, which is running at %s"
                        .formatted(known.id(), known.address()));
            }
        }
        checkAddressIsFree(state, address);
        long workerId = catalog.execute(
                CatalogCommands.replaceDiskId(address, request.getZone(), request.getDiskId(), newDiskId));
        return response.setWorkerId(Math.toIntExact(workerId))
                .setDiskId(newDiskId)
                .build();
    }

    /** A new disk takes the id of the worker at its address, and two running workers would keep taking it from each other. */
    private void checkAddressIsFree(CatalogState state, NodeAddress address) {
        for (WorkerEntry worker : state.getWorkers()) {
            if (worker.address().equals(address) && worker.state() != WorkerState.REMOVED && isRunning(worker)) {
                throw createRefusal(
                        "worker %d is running at %s with another data directory; give each worker its own --advertise address"
                                .formatted(worker.id(), address));
            }
        }
    }

    /** Missing heartbeats prove nothing: this coordinator may just have started or resumed. */
    private boolean isRunning(WorkerEntry worker) {
        try {
            return BlockServiceGrpc.newBlockingStub(directory.getChannel(worker.id()))
                    .withDeadlineAfter(PROBE_TIMEOUT)
                    .listBlocks(ListBlocksRequest.getDefaultInstance())
                    .getDiskId()
                    .equals(worker.diskId());
        } catch (StatusRuntimeException e) {
            return RpcCalls.toException(e) instanceof NoResponseException && isPaused(worker.address());
        }
    }

    /** The kernel accepts a connection for a paused process. Only a running one closes it when its input ends. */
    private static boolean isPaused(NodeAddress address) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(address.host(), address.port()), SOCKET_TIMEOUT_MILLIS);
            socket.setSoTimeout(SOCKET_TIMEOUT_MILLIS);
            socket.shutdownOutput();
            try {
                var _ = socket.getInputStream().read();
                return false;
            } catch (SocketTimeoutException _) {
                return true;
            }
        } catch (IOException _) {
            return false;
        }
    }

    /** Garbage collection would delete the blocks of another cluster's disk, or mistake them for its own. */
    private static void checkClusterId(CatalogState state, JoinClusterRequest request) {
        if (state.getClusterId().isEmpty()) {
            throw new ArimadbException(ErrorCode.UNAVAILABLE, "the cluster has not been created yet");
        }
        if (!request.getClusterId().isEmpty() && !request.getClusterId().equals(state.getClusterId())) {
            throw createRefusal("the data directory belongs to cluster %s, but the coordinators to cluster %s"
                    .formatted(request.getClusterId(), state.getClusterId()));
        }
    }

    private static ArimadbException createRefusal(String message) {
        return new ArimadbException(ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, message);
    }
}
