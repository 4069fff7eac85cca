package io.arimadb.cli.cluster;

import static java.util.stream.Collectors.joining;

import io.arimadb.cli.client.Endpoint;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.function.ToIntFunction;

/** Makes the running processes {@code coordinators} those of their local cluster. */
record CoordinatorCountChange(List<NodeSpec> coordinators, LaunchSettings settings) {
    /** Does nothing if the cluster has that many. */
    void applyChange(String password) {
        Endpoint endpoint = Endpoint.of(
                LocalCluster.HOST + ":" + coordinators.getFirst().sqlPort(), Endpoint.ADMINISTRATOR, password);
        try (Connection connection = endpoint.connect();
                PreparedStatement change =
                        connection.prepareStatement("SELECT * FROM arimadb_set_coordinators(?, ?)")) {
            if (countCoordinators(connection) != coordinators.size()) {
                change.setString(1, listAddresses(NodeSpec::rpcPort));
                change.setString(2, listAddresses(NodeSpec::raftPort));
                change.execute();
            }
        } catch (SQLException e) {
            throw new ArimadbException(
                    ErrorCode.UNAVAILABLE,
                    "the cluster is running, but its change to %d coordinators is incomplete: %s. Repeat the command, with the earlier --coordinators to give up; it logs in with the file 'password'"
                            .formatted(coordinators.size(), e.getMessage()),
                    e);
        }
    }

    private static int countCoordinators(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT count(*) FROM arimadb_coordinators")) {
            rows.next();
            return rows.getInt(1);
        }
    }

    private String listAddresses(ToIntFunction<NodeSpec> port) {
        return coordinators.stream()
                .map(node -> LocalCluster.HOST + ":" + settings.getAdvertisedPort(node, node, port.applyAsInt(node)))
                .collect(joining(","));
    }
}
