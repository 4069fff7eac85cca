package io.arimadb.coordinator.catalog;

import com.google.common.collect.Maps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.VersionRange;
import io.arimadb.rpc.proto.StoredCatalog;
import java.util.List;
import java.util.stream.Collectors;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The cluster version, and the range that each node has last reported, by id. A node compares its range with the cluster version after its
 * report is applied, so either a concurrent raise or the node is refused.
 */
record VersionRegistry(
        ClusterVersion clusterVersion,
        PSortedMap<Integer, VersionRange> coordinatorRanges,
        PSortedMap<Integer, VersionRange> workerRanges) {
    static final VersionRegistry EMPTY = new VersionRegistry(ClusterVersion.FIRST, TreePMap.empty(), TreePMap.empty());

    static VersionRegistry fromMessage(StoredCatalog.Versions message) {
        return new VersionRegistry(
                ClusterVersion.fromMessage(message.getClusterVersion()),
                TreePMap.from(Maps.transformValues(message.getCoordinatorRangesMap(), VersionRange::fromMessage)),
                TreePMap.from(Maps.transformValues(message.getWorkerRangesMap(), VersionRange::fromMessage)));
    }

    StoredCatalog.Versions toMessage() {
        return StoredCatalog.Versions.newBuilder()
                .setClusterVersion(clusterVersion.number())
                .putAllCoordinatorRanges(Maps.transformValues(coordinatorRanges, VersionRange::toMessage))
                .putAllWorkerRanges(Maps.transformValues(workerRanges, VersionRange::toMessage))
                .build();
    }

    VersionRegistry withClusterVersion(ClusterVersion version) {
        return new VersionRegistry(version, coordinatorRanges, workerRanges);
    }

    VersionRegistry putCoordinatorRange(int coordinatorId, VersionRange range) {
        return new VersionRegistry(clusterVersion, coordinatorRanges.plus(coordinatorId, range), workerRanges);
    }

    VersionRegistry putWorkerRange(int workerId, VersionRange range) {
        return new VersionRegistry(clusterVersion, coordinatorRanges, workerRanges.plus(workerId, range));
    }

    VersionRegistry raiseVersion(ClusterVersion target, List<NodeVersions> nodes) {
        if (!target.isAtLeast(clusterVersion)) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "cannot lower the cluster version from %d to %d"
                            .formatted(clusterVersion.number(), target.number()));
        }
        String unsupportedNodes = nodes.stream()
                .filter(node -> !node.supportsVersion(target))
                .map(NodeVersions::describeSupport)
                .collect(Collectors.joining(", "));
        if (!target.equals(clusterVersion) && !unsupportedNodes.isEmpty()) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "cannot raise the cluster version to %d: %s; restart these nodes with a release that supports it, or decommission workers that are gone"
                            .formatted(target.number(), unsupportedNodes));
        }
        return withClusterVersion(target);
    }
}
