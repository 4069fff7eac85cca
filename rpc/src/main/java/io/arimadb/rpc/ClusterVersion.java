package io.arimadb.rpc;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;

/**
 * The version of the records, messages and files that the nodes of a cluster may write. It is catalog state, and an administrator raises it
 * once every node supports the new one.
 *
 * <p>To change a format or a numerical result on which nodes must agree, add a constant here, make it the end of {@link
 * VersionRange#SUPPORTED}, and use the new behavior only if {@link #isAtLeast} holds. Readers accept the new format at once, since each node
 * learns of a raise at another time. See journal/cluster-version.md.
 */
public record ClusterVersion(int number) {
    /** Also stands for the formats of release 0.5.2 and earlier, which had no cluster version. */
    public static final ClusterVersion FIRST = new ClusterVersion(1);

    public static final ClusterVersion SECOND = new ClusterVersion(2);

    public static final ClusterVersion THIRD = new ClusterVersion(3);

    /** The format of release 0.5.2, the last without a cluster version. */
    private static final int LAST_UNVERSIONED_CATALOG_FORMAT = 7;

    /** Converts a field of a message, which is 0 if it predates the cluster version. */
    public static ClusterVersion fromMessage(int number) {
        return number == 0 ? FIRST : new ClusterVersion(number);
    }

    /** Returns the version that a catalog record of format {@code catalogFormat} was written for. */
    public static ClusterVersion fromCatalogFormat(int catalogFormat) {
        return new ClusterVersion(Math.max(FIRST.number, catalogFormat - LAST_UNVERSIONED_CATALOG_FORMAT));
    }

    public boolean isAtLeast(ClusterVersion required) {
        return number >= required.number;
    }

    /** Refuses a client's request for {@code feature} unless this version is at least {@code required}. */
    public void checkAtLeast(ClusterVersion required, String feature) {
        if (!isAtLeast(required)) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "%s needs cluster version %d, but the cluster has version %d; upgrade all nodes, then call arimadb_raise_cluster_version(%d)"
                            .formatted(feature, required.number, number, required.number));
        }
    }

    /** Returns the format version of the catalog's records and snapshots. */
    public int getCatalogFormat() {
        return LAST_UNVERSIONED_CATALOG_FORMAT + number;
    }
}
