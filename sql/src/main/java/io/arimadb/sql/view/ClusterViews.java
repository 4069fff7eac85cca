package io.arimadb.sql.view;

import com.google.common.base.Strings;
import com.google.common.collect.ImmutableList;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.NodeVersions;
import io.arimadb.coordinator.catalog.raft.CoordinatorRow;
import io.arimadb.coordinator.maintenance.TableReplication;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.coordinator.placement.ReplicaGroups;
import io.arimadb.expression.type.PgInterval;
import io.arimadb.expression.type.PgType;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.VersionRange;
import io.arimadb.rpc.proto.SegmentUsage;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.sql.query.relation.View;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The views that operators read. */
final class ClusterViews {
    private static final View<WorkerRow> WORKERS = new View<>(
            "arimadb_workers",
            new RowType<WorkerRow>()
                    .withColumn("worker_id", PgType.INT4, row -> row.worker().id())
                    .withColumn(
                            "address",
                            PgType.TEXT,
                            row -> row.worker().address().toString())
                    .withColumn("live", PgType.BOOL, row -> row.worker().live())
                    .withColumn("draining", PgType.BOOL, row -> row.worker().draining())
                    .withColumn("core_count", PgType.INT4, row -> row.worker().coreCount())
                    .withColumn(
                            "segment_count",
                            PgType.INT4,
                            row -> row.worker().segments().size())
                    .withColumn(
                            "lost_block_count", PgType.INT8, row -> row.worker().lostBlockCount())
                    .withColumn(
                            "zone",
                            PgType.TEXT,
                            row -> Strings.emptyToNull(row.worker().zone()))
                    .withColumn("replica_group", PgType.INT4, WorkerRow::groupIndex),
            ClusterViews::listWorkerRows);

    private static final View<Segment> SEGMENTS = new View<>(
            "arimadb_segments",
            new RowType<Segment>()
                    .withColumn(
                            "worker_id",
                            PgType.INT4,
                            segment -> segment.worker().id())
                    .withColumn("segment_index", PgType.INT4, Segment::index)
                    .withColumn(
                            "address",
                            PgType.TEXT,
                            segment -> segment.worker().address().toString())
                    .withColumn("live", PgType.BOOL, segment -> segment.worker().live())
                    .withColumn(
                            "memory_used_bytes",
                            PgType.INT8,
                            segment -> segment.getUsage(SegmentUsage::getMemoryUsedBytes))
                    .withColumn(
                            "memory_budget_bytes",
                            PgType.INT8,
                            segment -> segment.getUsage(SegmentUsage::getMemoryBudgetBytes))
                    .withColumn(
                            "disk_used_bytes", PgType.INT8, segment -> segment.getUsage(SegmentUsage::getDiskUsedBytes))
                    .withColumn(
                            "disk_budget_bytes",
                            PgType.INT8,
                            segment -> segment.getUsage(SegmentUsage::getDiskBudgetBytes)),
            scope -> listWorkers(scope).flatMap(ClusterViews::listSegments));

    private static final View<TableReplication> REPLICATION = new View<>(
            "arimadb_replication",
            new RowType<TableReplication>()
                    .withColumn("table_name", PgType.TEXT, TableReplication::tableName)
                    .withColumn("block_count", PgType.INT4, TableReplication::blockCount)
                    .withColumn("stored_bytes", PgType.INT8, TableReplication::byteCount)
                    .withColumn(
                            "under_replicated_block_count", PgType.INT4, TableReplication::underReplicatedBlockCount)
                    .withColumn("unavailable_block_count", PgType.INT4, TableReplication::unavailableBlockCount)
                    .withColumn("uncommitted_block_count", PgType.INT4, TableReplication::uncommittedBlockCount)
                    .withColumn("misplaced_block_count", PgType.INT4, TableReplication::misplacedBlockCount),
            scope -> scope.getCoordinator().getMaintenance().getReplicationHealth().stream());

    private static final View<CoordinatorRow> COORDINATORS = new View<>(
            "arimadb_coordinators",
            new RowType<CoordinatorRow>()
                    .withColumn("coordinator_id", PgType.INT4, CoordinatorRow::id)
                    .withColumn(
                            "address",
                            PgType.TEXT,
                            coordinator -> coordinator.address().toString())
                    .withColumn("role", PgType.TEXT, CoordinatorRow::role)
                    .withColumn("is_self", PgType.BOOL, CoordinatorRow::isSelf)
                    .withColumn("term", PgType.INT8, CoordinatorRow::term)
                    .withColumn("commit_index", PgType.INT8, CoordinatorRow::commitIndex),
            scope -> scope.getCoordinator().getCoordinators().stream());

    private static final View<CatalogState> CLUSTER = new View<>(
            "arimadb_cluster",
            new RowType<CatalogState>()
                    .withColumn("replication_factor", PgType.INT4, CatalogState::getReplicationFactor)
                    .withColumn("chunk_rows", PgType.INT4, CatalogState::getChunkRows)
                    .withColumn(
                            "retention",
                            PgType.INTERVAL,
                            state -> new PgInterval(0, 0, state.getUndo().retentionMicros()))
                    .withColumn(
                            "search_retention",
                            PgType.INTERVAL,
                            state -> state.getSearchRetentionMicros() == 0
                                    ? null
                                    : new PgInterval(0, 0, state.getSearchRetentionMicros())),
            scope -> Stream.of(scope.getCoordinator().getCatalog().readUnconfirmed()));

    private static final View<VersionRow> VERSIONS = new View<>(
            "arimadb_versions",
            new RowType<VersionRow>()
                    .withColumn("node_type", PgType.TEXT, row -> row.node().type())
                    .withColumn("node_id", PgType.INT4, row -> row.node().nodeId())
                    .withColumn("min_version", PgType.INT4, row -> row.getBound(VersionRange::minVersion))
                    .withColumn("max_version", PgType.INT4, row -> row.getBound(VersionRange::maxVersion))
                    .withColumn(
                            "cluster_version",
                            PgType.INT4,
                            row -> row.clusterVersion().number()),
            ClusterViews::listVersions);

    static final ImmutableList<View<?>> VIEWS =
            ImmutableList.of(CLUSTER, VERSIONS, COORDINATORS, WORKERS, SEGMENTS, REPLICATION);

    /** {@code index} is null for a worker whose segments are unknown. */
    record Segment(WorkerStatus worker, @Nullable Integer index) {
        @Nullable
        Long getUsage(ToLongFunction<SegmentUsage> getter) {
            return index == null ? null : getter.applyAsLong(worker.segments().get(index));
        }
    }

    private record VersionRow(NodeVersions node, ClusterVersion clusterVersion) {
        @Nullable
        Integer getBound(ToIntFunction<VersionRange> getter) {
            VersionRange range = node.range();
            return range == null ? null : getter.applyAsInt(range);
        }
    }

    /** {@code groupIndex} is null for a worker that is draining or has failed. */
    private record WorkerRow(WorkerStatus worker, @Nullable Integer groupIndex) {}

    private ClusterViews() {}

    private static Stream<WorkerRow> listWorkerRows(StatementScope scope) {
        Stream<WorkerStatus> workers = listWorkers(scope);
        ReplicaGroups groups = scope.getCoordinator().getMaintenance().getReplicaGroups();
        return workers.map(worker ->
                new WorkerRow(worker, groups.findGroupIndex(worker.id()).orElse(null)));
    }

    private static Stream<VersionRow> listVersions(StatementScope scope) {
        CatalogState state = scope.getCoordinator().getCatalog().readUnconfirmed();
        return state.getNodeVersions().stream().map(node -> new VersionRow(node, state.getClusterVersion()));
    }

    private static Stream<WorkerStatus> listWorkers(StatementScope scope) {
        // A lagging coordinator would omit a worker that has just joined, as if it had been removed.
        var _ = scope.getCoordinator().getCatalog().readUnconfirmed();
        return scope.getCoordinator().getMembership().getWorkers().stream();
    }

    /** Leaving the view is the signal to stop a worker, so one that has sent this process no heartbeat has a row too. */
    static Stream<Segment> listSegments(WorkerStatus worker) {
        return worker.segments().isEmpty()
                ? Stream.of(new Segment(worker, null))
                : IntStream.range(0, worker.segments().size()).mapToObj(index -> new Segment(worker, index));
    }
}
