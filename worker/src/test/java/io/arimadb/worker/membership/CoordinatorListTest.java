package io.arimadb.worker.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.proto.CoordinatorAddresses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class CoordinatorListTest {
    @Test
    void restartedWorkerAlsoCallsTheCoordinatorsOfTheLatestChange(@TempDir Path directory) {
        CoordinatorList list = new CoordinatorList(directory);
        assertThat(list.acceptUpdate(CoordinatorAddresses.getDefaultInstance())).isFalse();
        assertThat(list.acceptUpdate(createUpdate(9, "latest:1"))).isTrue();
        assertThat(list.acceptUpdate(createUpdate(5, "earlier:1"))).isFalse();

        assertThat(new CoordinatorList(directory).listInitialAddresses(List.of(new NodeAddress("configured", 1))))
                .map(NodeAddress::host)
                .containsExactly("configured", "latest");
    }

    @Test
    @ExpectedToFail(value = "a failed save is not repeated", withExceptions = AssertionError.class)
    void savesTheListOnceTheDiskAcceptsIt(@TempDir Path parent) throws IOException {
        Path directory = Files.createFile(parent.resolve("data"));
        CoordinatorList list = new CoordinatorList(directory);
        assertThat(list.acceptUpdate(createUpdate(9, "latest:1"))).isTrue();
        Files.delete(directory);
        Files.createDirectory(directory);

        assertThat(list.acceptUpdate(createUpdate(9, "latest:1"))).isFalse();

        assertThat(new CoordinatorList(directory).listInitialAddresses(List.of()))
                .containsExactly(new NodeAddress("latest", 1));
    }

    private static CoordinatorAddresses createUpdate(long generation, String address) {
        return CoordinatorAddresses.newBuilder()
                .setGeneration(generation)
                .addAddresses(address)
                .build();
    }
}
