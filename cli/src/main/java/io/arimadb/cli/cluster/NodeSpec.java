package io.arimadb.cli.cluster;

import java.util.List;
import java.util.stream.Stream;

/**
 * A process of a local cluster and the ports that it binds. A worker's {@code sqlPort} and {@code raftPort} are 0.
 *
 * @param index counts the nodes of one role from 0
 */
public record NodeSpec(Role role, int index, int rpcPort, int httpPort, int sqlPort, int raftPort) {
    public String getName() {
        return role.getName() + "-" + index;
    }

    List<Integer> getPorts() {
        return Stream.of(rpcPort, httpPort, sqlPort, raftPort)
                .filter(port -> port != 0)
                .toList();
    }
}
