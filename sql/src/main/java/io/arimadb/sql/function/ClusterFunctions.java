package io.arimadb.sql.function;

import io.arimadb.coordinator.Coordinator;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.expression.type.PgType;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.sql.query.relation.FunctionAccess;
import io.arimadb.sql.query.relation.FunctionCall;
import io.arimadb.sql.query.relation.Parameter;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.sql.query.relation.SqlFunction;
import java.util.List;

/** The functions that change the cluster. Only administrators may call them. */
final class ClusterFunctions {
    static final SqlFunction<Integer> DECOMMISSION_WORKER = new SqlFunction<>(
            "arimadb_decommission_worker",
            FunctionAccess.CHANGES_STATE,
            List.of(Parameter.createRequired("worker_id", PgType.INT4)),
            new RowType<Integer>().withColumn("worker_id", PgType.INT4, workerId -> workerId),
            ClusterFunctions::decommissionWorker);

    static final SqlFunction<Integer> RAISE_CLUSTER_VERSION = new SqlFunction<>(
            "arimadb_raise_cluster_version",
            FunctionAccess.CHANGES_STATE,
            List.of(Parameter.createRequired("version", PgType.INT4)),
            new RowType<Integer>().withColumn("cluster_version", PgType.INT4, version -> version),
            ClusterFunctions::raiseClusterVersion);

    private ClusterFunctions() {}

    private static List<Integer> raiseClusterVersion(FunctionCall call) {
        int version = call.getArgument("version", Integer.class);
        call.scope()
                .getCoordinator()
                .getCatalog()
                .execute(CatalogCommands.raiseClusterVersion(
                        call.scope().getContext().getUserIdentity(), new ClusterVersion(version)));
        call.scope().getContext().recordCommittedChange("the cluster has version " + version);
        return List.of(version);
    }

    private static List<Integer> decommissionWorker(FunctionCall call) {
        Coordinator coordinator = call.scope().getCoordinator();
        int workerId = call.getArgument("worker_id", Integer.class);
        coordinator
                .getCatalog()
                .execute(CatalogCommands.decommissionWorker(
                        call.scope().getContext().getUserIdentity(),
                        workerId,
                        coordinator.getMembership().getWorkers().stream()
                                .filter(worker -> !worker.live())
                                .map(WorkerStatus::id)
                                .toList()));
        call.scope().getContext().recordCommittedChange("worker_id %d is being decommissioned".formatted(workerId));
        return List.of(workerId);
    }
}
