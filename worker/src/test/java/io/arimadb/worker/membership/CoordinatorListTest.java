package io.arimadb.worker.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.proto.CoordinatorAddresses;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoordinatorListTest {
    private static final List<NodeAddress> CONFIGURED = List.of(new NodeAddress("configured", 1));

    @TempDir
    Path directory;

    @Test
    void restartedWorkerAlsoCallsTheCoordinatorsOfTheLatestChange() {
        CoordinatorList list = openList();
        assertThat(list.acceptUpdate(CoordinatorAddresses.getDefaultInstance())).isFalse();
        assertThat(list.acceptUpdate(createUpdate(0, 9, "latest:1"))).isTrue();
        assertThat(list.acceptUpdate(createUpdate(0, 5, "earlier:1"))).isFalse();
        list.saveList();

        CoordinatorList restarted = openList();

        assertThat(restarted.acceptUpdate(createUpdate(0, 5, "earlier:1"))).isFalse();
        assertCurrentHosts(restarted, "configured", "latest");
        assertThat(restarted.acceptUpdate(createUpdate(0, 9, "latest:1"))).isTrue();
        assertCurrentHosts(restarted, "latest");
    }

    @Test
    void recoveryPrecedesTheGenerationInTheOrderOfLists() {
        CoordinatorList list = openList();
        assertThat(list.acceptUpdate(createUpdate(0, 9, "discarded:1"))).isTrue();

        assertThat(list.acceptUpdate(createUpdate(100, 5, "recovered:1"))).isTrue();
        assertThat(list.acceptUpdate(createUpdate(0, 9, "discarded:1"))).isFalse();
        assertCurrentHosts(list, "recovered");

        assertThat(list.acceptUpdate(createUpdate(200, 0, "original:1"))).isTrue();
        assertCurrentHosts(list, "configured", "original");
    }

    @Test
    void clusterWithoutAChangeKeepsTheCommandLineAfterARecovery() {
        CoordinatorList list = openList();

        assertThat(list.acceptUpdate(createUpdate(100, 0, "alias:1"))).isFalse();

        assertCurrentHosts(list, "configured");
    }

    @Test
    void listOfAReleaseWithoutRecoveryTermsIsOrderedByItsGeneration() {
        CoordinatorList list = openList();
        assertThat(list.acceptUpdate(createUpdate(100, 5, "earlier:1"))).isTrue();

        assertThat(list.acceptUpdate(createUpdate(0, 9, "latest:1").toBuilder()
                        .clearRecoveryTerm()
                        .build()))
                .isTrue();

        assertThat(list.acceptUpdate(createUpdate(100, 5, "earlier:1"))).isFalse();
    }

    private CoordinatorList openList() {
        CoordinatorList list = new CoordinatorList(directory);
        assertThat(list.listInitialAddresses(CONFIGURED)).containsAll(CONFIGURED);
        return list;
    }

    private static void assertCurrentHosts(CoordinatorList list, String... expectedHosts) {
        assertThat(list.listCurrentAddresses()).map(NodeAddress::host).containsExactly(expectedHosts);
    }

    private static CoordinatorAddresses createUpdate(long recoveryTerm, long generation, String address) {
        return CoordinatorAddresses.newBuilder()
                .setRecoveryTerm(recoveryTerm)
                .setGeneration(generation)
                .addAddresses(address)
                .build();
    }
}
