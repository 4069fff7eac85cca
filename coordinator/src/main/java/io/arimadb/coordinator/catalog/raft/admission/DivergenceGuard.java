package io.arimadb.coordinator.catalog.raft.admission;

import com.google.common.collect.Maps;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.Lineage;
import io.arimadb.coordinator.catalog.raft.witness.Quorum;
import io.arimadb.rpc.proto.CoordinatorStatus;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Detects that coordinators have applied different records, as they could up to release 0.4.0. Two states of one incarnation
 * must agree on where each earlier incarnation ended. Thread-safe.
 */
public final class DivergenceGuard {
    private final int coordinatorCount;
    private final Supplier<CatalogState> localState;
    private final Map<Integer, Boolean> agreementsByPeer = new ConcurrentHashMap<>();
    private volatile Fingerprint fingerprint = new Fingerprint(0, 0);

    public record Fingerprint(long incarnation, long lineageHash) {}

    public DivergenceGuard(int coordinatorCount, Supplier<CatalogState> localState) {
        this.coordinatorCount = coordinatorCount;
        this.localState = localState;
    }

    public Fingerprint getFingerprint() {
        Lineage lineage = localState.get().getLineage();
        Fingerprint current = fingerprint;
        if (current.incarnation != lineage.position().getIncarnation()) {
            Hasher hasher = Hashing.murmur3_128().newHasher();
            lineage.lastIndexesByIncarnation()
                    .forEach((incarnation, index) -> hasher.putLong(incarnation).putLong(index));
            current = new Fingerprint(
                    lineage.position().getIncarnation(), hasher.hash().asLong());
            fingerprint = current;
        }
        return current;
    }

    public void recordPeerStatus(CoordinatorStatus peer) {
        Fingerprint local = getFingerprint();
        if (peer.getIncarnation() == 0) {
            agreementsByPeer.remove(peer.getCoordinatorId());
        } else if (peer.getIncarnation() == local.incarnation) {
            agreementsByPeer.put(peer.getCoordinatorId(), peer.getLineageHash() == local.lineageHash);
        }
    }

    /** Describes a contradiction, unless a majority has the same history as this coordinator. */
    public Optional<String> findDivergence() {
        if (!agreementsByPeer.containsValue(false)
                || Quorum.isMajority(listPeers(true).size() + 1L, coordinatorCount)) {
            return Optional.empty();
        }
        return Optional.of(
                "this catalog has applied other records than coordinators %s; start the coordinator that differs from the majority with an empty data directory"
                        .formatted(listPeers(false)));
    }

    /** Returns whether a majority contradicts this coordinator, which must then not lead it. */
    public boolean isOutvoted() {
        return agreementsByPeer.containsValue(false)
                && Quorum.isMajority(listPeers(false).size(), coordinatorCount);
    }

    private Set<Integer> listPeers(boolean agrees) {
        return Maps.filterValues(agreementsByPeer, agreement -> agreement == agrees)
                .keySet();
    }
}
