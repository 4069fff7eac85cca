package io.arimadb.coordinator.catalog;

import static io.arimadb.coordinator.catalog.CatalogFixture.ADMINISTRATOR;
import static io.arimadb.coordinator.catalog.CatalogFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.VersionRange;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.CatalogRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes report ranges that reach the version after this release's latest. */
class ClusterVersionTest {
    private static final ClusterVersion CURRENT = VersionRange.SUPPORTED.getLatestVersion();
    private static final ClusterVersion NEXT = new ClusterVersion(CURRENT.number() + 1);
    private static final VersionRange NEXT_RANGE = new VersionRange(CURRENT.number(), NEXT.number());

    private final InMemoryCatalog catalog = new InMemoryCatalog(1);

    @Test
    void raiseIsRefusedUntilEveryNodeSupportsTheVersion() {
        registerWorker(1);
        registerWorker(2);
        catalog.execute(CatalogCommands.reportWorkerVersions(1, VersionRange.SUPPORTED));
        assertRaiseRefused(
                "coordinator 0 supports versions %1$s, worker 1 supports versions %1$s, worker 2 has reported no versions;"
                        .formatted(VersionRange.SUPPORTED));

        upgradeCoordinator();
        catalog.execute(CatalogCommands.reportWorkerVersions(1, NEXT_RANGE));
        assertRaiseRefused(": worker 2 has reported no versions;");

        catalog.execute(CatalogCommands.decommissionWorker(ADMINISTRATOR, 2));
        catalog.execute(CatalogCommands.removeWorker(2));
        raiseVersion(ADMINISTRATOR, NEXT);
        assertThat(catalog.read().getClusterVersion()).isEqualTo(NEXT);
    }

    @Test
    void workerThatReturnsToTheEarlierReleaseBlocksTheRaiseAgain() {
        upgradeCoordinator();
        registerWorker(1);
        catalog.execute(CatalogCommands.reportWorkerVersions(1, NEXT_RANGE));
        catalog.execute(CatalogCommands.reportWorkerVersions(1, VersionRange.SUPPORTED));
        assertRaiseRefused(": worker 1 supports versions " + VersionRange.SUPPORTED);
    }

    @Test
    void recordsHaveTheFormatOfTheClusterVersion() {
        upgradeCoordinator();
        raiseVersion(ADMINISTRATOR, NEXT);
        assertThat(catalog.getRecords().getLast().getFormatVersion()).isEqualTo(CURRENT.getCatalogFormat());

        assertRefused(
                ErrorCode.UNSUPPORTED_FORMAT_VERSION,
                "has format version " + NEXT.getCatalogFormat(),
                () -> catalog.execute(CatalogCommands.beginTransaction()));
    }

    @Test
    void recoveryRepeatsALostRaiseWithItsMigration() {
        try (InMemoryCatalog earlier = new InMemoryCatalog(1, 1024, ClusterVersion.SECOND)) {
            CatalogState recovered = CatalogRecovery.createRecoveredState(earlier.read(), 100, 100, 1, 1000);

            CatalogState raised = CatalogRecovery.repeatRaise(recovered, ClusterVersion.THIRD);

            assertThat(raised.getClusterVersion()).isEqualTo(ClusterVersion.THIRD);
            assertThat(raised.getUndo()).isEqualTo(recovered.getUndo().startHistory(999));
            assertThat(CatalogRecovery.repeatRaise(raised, ClusterVersion.SECOND))
                    .isSameAs(raised);
            assertThatThrownBy(() -> CatalogRecovery.repeatRaise(raised, NEXT))
                    .hasMessageContaining("this release supports");
        }
    }

    @Test
    void snapshotKeepsTheVersionAndTheRanges() {
        upgradeCoordinator();
        registerWorker(1);
        catalog.execute(CatalogCommands.reportWorkerVersions(1, NEXT_RANGE));
        raiseVersion(ADMINISTRATOR, NEXT);

        CatalogState restored = CatalogCodec.decodeState(CatalogCodec.encodeState(catalog.read()));

        assertThat(restored.getClusterVersion()).isEqualTo(NEXT);
        assertThat(restored.getNodeVersions()).map(NodeVersions::range).containsExactly(NEXT_RANGE, NEXT_RANGE);
    }

    @Test
    void snapshotOfAnEarlierReleaseHasTheFirstVersion() {
        CatalogState restored = CatalogCodec.decodeState(CatalogCodec.encodeState(catalog.read()).toBuilder()
                .clearVersions()
                .build());

        assertThat(restored.getClusterVersion()).isEqualTo(ClusterVersion.FIRST);
        assertThat(restored.getNodeVersions())
                .containsExactly(new NodeVersions(NodeVersions.NodeType.COORDINATOR, 0, null));
    }

    @ParameterizedTest
    @CsvSource({"8, 1, 3", "9, 2, 2", "10, 3, 3"})
    void sessionOfAClusterBeforeVersion2SetsTheVersionOfItsRecord(
            int formatVersion, int expectedVersion, int expectedLaterVersion) {
        CatalogState unversioned = CatalogCodec.decodeState(CatalogCodec.encodeState(catalog.read()).toBuilder()
                .clearVersions()
                .build());

        CatalogState upgraded = startSession(unversioned, 1, formatVersion);

        assertThat(upgraded.getClusterVersion().number()).isEqualTo(expectedVersion);
        assertThat(startSession(upgraded, 2, CURRENT.getCatalogFormat())
                        .getClusterVersion()
                        .number())
                .isEqualTo(expectedLaterVersion);
    }

    @Test
    void onlyAnAdministratorRaisesTheVersionAndNobodyLowersIt() {
        UserIdentity analyst = new CatalogFixture(catalog).createUser("analyst");
        assertRefused(
                ErrorCode.INSUFFICIENT_PRIVILEGE, "raise the cluster version", () -> raiseVersion(analyst, CURRENT));
        assertRefused(
                ErrorCode.INVALID_PARAMETER_VALUE,
                "cannot lower",
                () -> raiseVersion(ADMINISTRATOR, new ClusterVersion(CURRENT.number() - 1)));
        raiseVersion(ADMINISTRATOR, CURRENT);
        assertThat(catalog.read().getClusterVersion()).isEqualTo(CURRENT);
    }

    @Test
    void featureOfALaterVersionIsRefusedWithTheCallThatEnablesIt() {
        NEXT.checkAtLeast(CURRENT, "a feature");
        assertRefused(
                ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "arimadb_raise_cluster_version(%d)".formatted(NEXT.number()),
                () -> catalog.read().getClusterVersion().checkAtLeast(NEXT, "a feature"));
    }

    private CatalogState startSession(CatalogState state, int coordinatorId, int formatVersion) {
        CatalogRecord record = catalog.getRecords().getFirst().toBuilder()
                .setCoordinatorId(coordinatorId)
                .setFormatVersion(formatVersion)
                .build();
        return CatalogStateMachine.applyRecord(state, record, 1, state.getLogIndex() + 1);
    }

    private void registerWorker(int port) {
        catalog.execute(CatalogCommands.registerWorker(new NodeAddress("worker", port), "disk" + port));
    }

    /** Repeats the record that started the catalog's session, with another range. */
    private void upgradeCoordinator() {
        CatalogRecord firstRecord = catalog.getRecords().getFirst();
        catalog.execute(CatalogCommand.newBuilder()
                .setStartSession(firstRecord.getCommand().getStartSession().toBuilder()
                        .setSupportedVersions(NEXT_RANGE.toMessage()))
                .build());
    }

    private void raiseVersion(UserIdentity actor, ClusterVersion version) {
        catalog.execute(CatalogCommands.raiseClusterVersion(actor, version));
    }

    private void assertRaiseRefused(String expectedText) {
        assertRefused(
                ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, expectedText, () -> raiseVersion(ADMINISTRATOR, NEXT));
        assertThat(catalog.read().getClusterVersion()).isEqualTo(CURRENT);
    }
}
