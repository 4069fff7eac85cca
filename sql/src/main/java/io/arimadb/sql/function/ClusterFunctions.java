package io.arimadb.sql.function;

import com.google.common.base.Splitter;
import io.arimadb.coordinator.Coordinator;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.raft.CoordinatorRow;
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

    static final SqlFunction<CoordinatorRow> SET_COORDINATORS = new SqlFunction<>(
            "arimadb_set_coordinators",
            FunctionAccess.CHANGES_STATE,
            List.of(
                    Parameter.createRequired("coordinators", PgType.TEXT),
                    Parameter.createOptional("raft_addresses", PgType.TEXT)),
            new RowType<CoordinatorRow>()
                    .withColumn("coordinator_id", PgType.INT4, CoordinatorRow::id)
                    .withColumn("address", PgType.TEXT, row -> row.address().toString())
                    .withColumn("role", PgType.TEXT, CoordinatorRow::role),
            ClusterFunctions::setCoordinators);

    private ClusterFunctions() {}

    private static List<CoordinatorRow> setCoordinators(FunctionCall call) {
        Coordinator coordinator = call.scope().getCoordinator();
        coordinator.changeCoordinators(
                call.scope().getContext().getUserIdentity(),
                splitAddresses(call, "coordinators"),
                splitAddresses(call, "raft_addresses"));
        call.scope().getContext().recordCommittedChange("the coordinators were changed");
        coordinator.waitForNewCoordinators();
        return coordinator.getCoordinators();
    }

    private static List<String> splitAddresses(FunctionCall call, String name) {
        return Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .splitToList(call.findArgument(name, String.class).orElse(""));
    }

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
