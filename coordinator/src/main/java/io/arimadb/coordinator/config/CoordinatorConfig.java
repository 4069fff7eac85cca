package io.arimadb.coordinator.config;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.TlsFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one coordinator.
 *
 * @param coordinatorId this coordinator's index in {@code peers}
 * @param rpcPort the bound port, which may differ from the advertised one; likewise {@code raftPort}
 * @param peers all 1, 3 or 5 coordinators, in the same order on each of them
 * @param replicationFactor used only when the cluster is created; likewise {@code chunkRows} and {@code administratorVerifier}, the SCRAM
 *     verifier of the first administrator
 * @param fitWaitTimeout how long a fit waits for unreachable blocks or for capacity before it fails
 */
public record CoordinatorConfig(
        Path dataDirectory,
        int coordinatorId,
        String bindHost,
        int rpcPort,
        int raftPort,
        List<Peer> peers,
        int replicationFactor,
        int chunkRows,
        String administratorVerifier,
        Duration fitWaitTimeout,
        @Nullable TlsFiles tls) {
    public static final Duration DEFAULT_FIT_WAIT_TIMEOUT = Duration.ofMinutes(10);

    /** The advertised addresses of a coordinator. */
    public record Peer(NodeAddress rpcAddress, NodeAddress raftAddress) {}

    public CoordinatorConfig {
        peers = List.copyOf(peers);
        checkSetting(Set.of(1, 3, 5).contains(peers.size()), "a cluster has 1, 3 or 5 coordinators", peers.size());
        checkSetting(
                coordinatorId >= 0 && coordinatorId < peers.size(),
                "the coordinator id must be from 0 to " + (peers.size() - 1),
                coordinatorId);
        checkSetting(replicationFactor >= 1, "the replication factor must be at least 1", replicationFactor);
    }

    public List<NodeAddress> getRpcAddresses() {
        return peers.stream().map(Peer::rpcAddress).toList();
    }

    private static void checkSetting(boolean isValid, String rule, int value) {
        if (!isValid) {
            throw new ArimadbException(ErrorCode.INVALID_PARAMETER_VALUE, rule + ", got " + value);
        }
    }
}
