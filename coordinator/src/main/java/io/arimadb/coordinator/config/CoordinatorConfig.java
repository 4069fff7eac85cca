package io.arimadb.coordinator.config;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.TlsFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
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
 * @param chunkRows 0 for the default
 * @param fitWaitTimeout how long a fit waits for unreachable blocks or for capacity before it fails
 * @param overridesAddresses whether {@code peers} apply even after {@code arimadb_set_coordinators} has stored others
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
        @Nullable TlsFiles tls,
        boolean overridesAddresses) {
    public static final int DEFAULT_RPC_PORT = 7400;
    public static final Duration DEFAULT_FIT_WAIT_TIMEOUT = Duration.ofMinutes(10);

    /** The advertised addresses of a coordinator. */
    public record Peer(NodeAddress rpcAddress, NodeAddress raftAddress) {}

    public CoordinatorConfig {
        peers = List.copyOf(peers);
        checkCoordinatorCount(peers.size());
        checkSetting(
                coordinatorId >= 0 && coordinatorId < peers.size(),
                "the coordinator id must be from 0 to " + (peers.size() - 1),
                coordinatorId);
        checkSetting(replicationFactor >= 1, "the replication factor must be at least 1", replicationFactor);
    }

    /** Takes entries of the form {@code HOST[:PORT]}. Without {@code raftTexts}, each coordinator has {@code defaultRaftPort} on its host. */
    public static List<Peer> parsePeers(List<String> rpcTexts, List<String> raftTexts, int defaultRaftPort) {
        checkSetting(
                raftTexts.isEmpty() || raftTexts.size() == rpcTexts.size(),
                "%d coordinators need as many Raft addresses".formatted(rpcTexts.size()),
                raftTexts.size());
        List<Peer> peers = new ArrayList<>();
        for (int id = 0; id < rpcTexts.size(); id++) {
            NodeAddress rpcAddress = NodeAddress.parse(rpcTexts.get(id), DEFAULT_RPC_PORT);
            peers.add(new Peer(
                    rpcAddress,
                    raftTexts.isEmpty()
                            ? new NodeAddress(rpcAddress.host(), defaultRaftPort)
                            : NodeAddress.parse(raftTexts.get(id), defaultRaftPort)));
        }
        return peers;
    }

    public static void checkCoordinatorCount(int count) {
        checkSetting(Set.of(1, 3, 5).contains(count), "a cluster has 1, 3 or 5 coordinators", count);
    }

    public CoordinatorConfig withPeers(List<Peer> newPeers) {
        return new CoordinatorConfig(
                dataDirectory,
                coordinatorId,
                bindHost,
                rpcPort,
                raftPort,
                newPeers,
                replicationFactor,
                chunkRows,
                administratorVerifier,
                fitWaitTimeout,
                tls,
                overridesAddresses);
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
