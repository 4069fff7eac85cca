package io.arimadb.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Futures;
import io.arimadb.cli.client.Client;
import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.common.Blocking;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.TestLaunchSettings;
import io.arimadb.testing.hook.FileChannelHook;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Shows that the injected disk faults reach a server, which a passing fault run cannot show. */
@Tag("process")
class DiskHooksTest {
    private static final String INSERT = "INSERT INTO load VALUES (1, 1)";

    @Test
    void fillsAndStallsDiskOfRunningWorker() throws IOException, SQLException {
        try (DiskHooks disks = new DiskHooks();
                ProcessCluster cluster =
                        ProcessCluster.start(new ClusterOptions(0, 1, 1, 1, 1), new TestLaunchSettings() {
                            @Override
                            public List<String> getJavaOptions(NodeSpec node) {
                                return disks.getJavaOptions(node);
                            }
                        });
                Client client = new Client(cluster.connect())) {
            client.executeUpdate("CREATE TABLE load (ts bigint, value double precision)");
            try (var _ = disks.startFault(cluster.getWorkers(), FileChannelHook.FULL)) {
                assertThatThrownBy(() -> client.executeUpdate(INSERT)).hasFieldOrPropertyWithValue("SQLState", "53100");
            }
            assertThat(client.executeUpdate(INSERT)).isOne();

            Future<Long> insertion;
            try (var _ = disks.startFault(cluster.getWorkers(), FileChannelHook.STALLED)) {
                insertion = Futures.submit(() -> client.executeUpdate(INSERT), Thread::startVirtualThread);
                assertThat(Blocking.waitUntilDone(insertion, Duration.ofSeconds(1)))
                        .isFalse();
            }
            assertThat(Blocking.await(insertion)).isOne();
        }
    }
}
