package io.arimadb.worker.membership;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.arimadb.rpc.CatalogPositions;
import io.arimadb.rpc.MessageFile;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.StoredCatalog;
import io.arimadb.rpc.proto.WitnessServiceGrpc;
import io.arimadb.rpc.proto.WitnessSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogWitnessTest {
    private static final String HOST = "127.0.0.1";

    @Test
    void savesTheLatestPositionOfItsClusterBeforeItReplies(@TempDir Path directory) throws IOException {
        try (CatalogWitness witness = new CatalogWitness(directory, () -> "own", () -> 1);
                RpcServer server = RpcServer.start(HOST, 0, null, List.of(witness));
                RpcChannels channels = new RpcChannels(null)) {
            var stub = WitnessServiceGrpc.newBlockingStub(channels.getChannel(new NodeAddress(HOST, server.getPort())));
            CatalogPosition latest = createPosition("own", 7);

            assertThat(stub.savePosition(latest)).isEqualTo(latest);
            assertThat(CatalogPositions.FILE_FORMAT.readMessage(directory.resolve("catalog-position")).toBuilder()
                            .clearPadding()
                            .build())
                    .isEqualTo(latest);
            assertThat(stub.savePosition(createPosition("own", 6))).isEqualTo(latest);
            assertThatThrownBy(() -> stub.savePosition(createPosition("other", 8)))
                    .hasMessageContaining("belongs to cluster \"other\"");
            assertThat(witness.getLatestPosition()).isEqualTo(latest);
        }
    }

    @Test
    void savesPositionsWhileNoFileCanBeCreated(@TempDir Path directory) throws IOException {
        // Release 0.5.0 wrote the file without padding.
        CatalogPositions.FILE_FORMAT.replaceFile(directory.resolve("catalog-position"), createPosition("own", 7));
        CatalogPosition latest = createPosition("own", Long.MAX_VALUE);
        try (CatalogWitness witness = new CatalogWitness(directory, () -> "own", () -> 1);
                RpcServer server = RpcServer.start(HOST, 0, null, List.of(witness));
                RpcChannels channels = new RpcChannels(null)) {
            var stub = WitnessServiceGrpc.newBlockingStub(channels.getChannel(new NodeAddress(HOST, server.getPort())));
            assertThat(witness.getLatestPosition()).isEqualTo(createPosition("own", 7));
            var _ = stub.savePosition(createPosition("own", 8));
            Files.createDirectory(directory.resolve("catalog-position.tmp"));

            assertThat(stub.savePosition(latest)).isEqualTo(latest);
        }

        try (CatalogWitness witness = new CatalogWitness(directory, () -> "own", () -> 1)) {
            assertThat(witness.getLatestPosition()).isEqualTo(latest);
        }
    }

    @Test
    void overwritesAnUnpaddedFileWhileNoFileCanBeCreated(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("catalog-position");
        CatalogPosition.Builder position =
                createPosition(UUID.randomUUID().toString(), 7).toBuilder().setTimeMicros(1_800_000_000_000_000L);
        new MessageFile<>(CatalogPositions.FILE_FORMAT.magic(), 1, CatalogPosition.parser())
                .replaceFile(file, position.build());
        long unpaddedBytes = Files.size(file);
        Path temporaryFile = Files.createDirectory(directory.resolve("catalog-position.tmp"));

        for (long number : List.of(8L, 128L, 1L << 60)) {
            assertSurvivesRestart(
                    directory, position.setTerm(number).setLogIndex(number).build());
            assertThat(file).hasSize(unpaddedBytes);
        }

        Files.delete(temporaryFile);
        assertSurvivesRestart(directory, position.setLogIndex(Long.MAX_VALUE).build());
        assertThat(CatalogPositions.FILE_FORMAT.readMessage(file).getClusterId())
                .isEqualTo(position.getClusterId());
    }

    @Test
    void copyOfTheDirectoryIsReportedUntilItHasACurrentPosition(@TempDir Path original, @TempDir Path copy)
            throws IOException {
        Path file = original.resolve("catalog-position");
        assertSurvivesRestart(original, createPosition("own", 7));
        assumeFalse(
                Files.getAttribute(file, "creationTime").equals(Files.getLastModifiedTime(file)), "no creation times");
        // The file system's clock is coarser than the time between two files.
        await().until(() -> !Files.getAttribute(
                        Files.copy(file, copy.resolve("catalog-position"), REPLACE_EXISTING, COPY_ATTRIBUTES),
                        "creationTime")
                .equals(Files.getAttribute(file, "creationTime")));

        assertThat(isCopyAfterRestart(original, _ -> {})).isFalse();
        assertThat(isCopyAfterRestart(copy, witness -> witness.recordPosition(createPosition("own", 8))))
                .isTrue();
        assertThat(isCopyAfterRestart(copy, witness -> witness.recordCurrentPosition(createPosition("own", 8))))
                .isFalse();
    }

    private static boolean isCopyAfterRestart(Path directory, Consumer<CatalogWitness> action) {
        try (CatalogWitness witness = new CatalogWitness(directory, () -> "own", () -> 1);
                RpcServer server = RpcServer.start(HOST, 0, null, List.of(witness));
                RpcChannels channels = new RpcChannels(null)) {
            action.accept(witness);
            var _ = WitnessServiceGrpc.newBlockingStub(channels.getChannel(new NodeAddress(HOST, server.getPort())))
                    .savePosition(witness.getLatestPosition());
        }
        try (CatalogWitness witness = new CatalogWitness(directory, () -> "own", () -> 1);
                RpcServer server = RpcServer.start(HOST, 0, null, List.of(witness));
                RpcChannels channels = new RpcChannels(null)) {
            return WitnessServiceGrpc.newBlockingStub(channels.getChannel(new NodeAddress(HOST, server.getPort())))
                    .getPosition(Acknowledgement.getDefaultInstance())
                    .getIsFromCopy();
        }
    }

    private static void assertSurvivesRestart(Path directory, CatalogPosition position) {
        try (CatalogWitness witness = new CatalogWitness(directory, position::getClusterId, () -> 1);
                RpcServer server = RpcServer.start(HOST, 0, null, List.of(witness));
                RpcChannels channels = new RpcChannels(null)) {
            var stub = WitnessServiceGrpc.newBlockingStub(channels.getChannel(new NodeAddress(HOST, server.getPort())));
            assertThat(stub.savePosition(position)).isEqualTo(position);
        }
        try (CatalogWitness witness = new CatalogWitness(directory, position::getClusterId, () -> 1)) {
            assertThat(witness.getLatestPosition()).isEqualTo(position);
        }
    }

    @Test
    void summarySurvivesARestartAndOmitsRecoveriesThatNoCommitFollows(@TempDir Path directory) {
        StoredCatalog.Lineage lineage = StoredCatalog.Lineage.newBuilder()
                .setPosition(createPosition("own", 5))
                .build();
        try (CatalogWitness witness = new CatalogWitness(directory, () -> "own", () -> 1)) {
            witness.recordAddresses(Map.of(2, "later:7000"));
            witness.recordLineage(lineage);
            witness.recordLineage(StoredCatalog.Lineage.getDefaultInstance());
            witness.recordPosition(createPosition("own", 7));
        }

        try (CatalogWitness witness = new CatalogWitness(directory, () -> "own", () -> 1);
                RpcServer server = RpcServer.start(HOST, 0, null, List.of(witness));
                RpcChannels channels = new RpcChannels(null)) {
            var stub = WitnessServiceGrpc.newBlockingStub(channels.getChannel(new NodeAddress(HOST, server.getPort())));
            Acknowledgement request = Acknowledgement.getDefaultInstance();
            var _ = stub.saveRecovery(createPosition("own", 100));
            var _ = stub.saveRecovery(createPosition("own", 200));

            WitnessSummary summary = stub.getSummary(request);
            assertThat(summary.getCatalog().getWorkerAddressesMap()).isEqualTo(Map.of(2, "later:7000"));
            assertThat(summary.getCatalog().getLineage()).isEqualTo(lineage);
            assertThat(summary.getLatestCommit().getLogIndex()).isEqualTo(7);
            assertThat(stub.getPosition(request).getLogIndex()).isEqualTo(200);
            witness.recordPosition(createPosition("own", 201));
            assertThat(stub.getSummary(request).getLatestCommit().getLogIndex()).isEqualTo(201);
        }
    }

    private static CatalogPosition createPosition(String clusterId, long logIndex) {
        return CatalogPosition.newBuilder()
                .setClusterId(clusterId)
                .setTerm(1)
                .setLogIndex(logIndex)
                .build();
    }
}
