package io.arimadb.coordinator.catalog;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.rpc.CatalogPositions;
import io.arimadb.rpc.proto.CatalogPosition;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The positions that workers and coordinators have seen committed, and that the local state does not account for. A
 * state that merely lags accounts for them soon. Thread-safe.
 */
public final class WitnessReports {
    private final Supplier<CatalogState> localState;
    private final Map<String, CatalogPosition> positionsByWitness = new ConcurrentHashMap<>();
    private final Map<String, String> addressesByDiskId = new ConcurrentHashMap<>();

    public WitnessReports(Supplier<CatalogState> localState) {
        this.localState = localState;
    }

    /**
     * Records what a node has seen, and returns the local position if the node should adopt it instead.
     *
     * @param witness names the node in error messages
     */
    @CanIgnoreReturnValue
    public Optional<CatalogPosition> reportPosition(String witness, CatalogPosition position) {
        Lineage lineage = localState.get().getLineage();
        if (!lineage.accountsFor(position)) {
            // A peer may pass on an earlier report of the same witness.
            positionsByWitness.merge(
                    witness,
                    position,
                    (known, reported) -> known.getClusterId().equals(reported.getClusterId())
                                    && CatalogPositions.isAfter(known, reported)
                            ? known
                            : reported);
            return Optional.empty();
        }
        return Optional.of(lineage.position()).filter(local -> CatalogPositions.isAfter(local, position));
    }

    /** As {@link #reportPosition}, for a worker that has called this coordinator. */
    @CanIgnoreReturnValue
    public Optional<CatalogPosition> reportWorkerPosition(String address, String diskId, CatalogPosition position) {
        Optional<CatalogPosition> newPosition = reportPosition("the worker at " + address, position);
        addressesByDiskId.put(diskId, address);
        return newPosition;
    }

    /** Returns the address that each worker has last reported, by disk id. The catalog gets a new one only once there is a leader. */
    public Map<String, String> getReportedAddresses() {
        return Map.copyOf(addressesByDiskId);
    }

    /** Returns the open reports about one cluster, by witness. */
    public Map<String, CatalogPosition> getOpenReports(String clusterId) {
        positionsByWitness.values().removeIf(localState.get().getLineage()::accountsFor);
        return Map.copyOf(Maps.filterValues(
                positionsByWitness,
                position -> !clusterId.isEmpty() && position.getClusterId().equals(clusterId)));
    }
}
