package io.arimadb.coordinator.catalog.raft.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CatalogStateMachine;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.CoordinatorStatus;
import org.junit.jupiter.api.Test;

class DivergenceGuardTest {
    private final DivergenceGuard guard = createGuard(5);

    @Test
    void coordinatorServesOnlyWhileAMajoritySharesItsHistory() {
        guard.recordPeerStatus(createStatus(1, 7));
        assertThat(guard.findDivergence()).get().asString().contains("other records than coordinators [1]");
        assertThat(guard.isOutvoted()).isFalse();

        guard.recordPeerStatus(createStatus(2, 5));
        assertThat(guard.findDivergence()).isEmpty();
    }

    @Test
    void coordinatorThatAMajorityContradictsWithdraws() {
        guard.recordPeerStatus(createStatus(1, 7));
        guard.recordPeerStatus(createStatus(2, 7));
        assertThat(guard.isOutvoted()).isTrue();
    }

    @Test
    void emptiedPeerNoLongerContradicts() {
        guard.recordPeerStatus(createStatus(1, 7));
        guard.recordPeerStatus(
                CoordinatorStatus.newBuilder().setCoordinatorId(1).build());
        assertThat(guard.findDivergence()).isEmpty();
    }

    private static CoordinatorStatus createStatus(int coordinatorId, long lastIndexOfFirstTerm) {
        DivergenceGuard.Fingerprint fingerprint =
                createGuard(lastIndexOfFirstTerm).getFingerprint();
        return CoordinatorStatus.newBuilder()
                .setCoordinatorId(coordinatorId)
                .setIncarnation(fingerprint.incarnation())
                .setLineageHash(fingerprint.lineageHash())
                .build();
    }

    private static DivergenceGuard createGuard(long lastIndexOfFirstTerm) {
        CatalogState first = CatalogStateMachine.applyRecord(
                CatalogState.EMPTY, CatalogRecord.newBuilder().setNonce(11).build(), 1, lastIndexOfFirstTerm);
        CatalogState second = CatalogStateMachine.applyRecord(
                first, CatalogRecord.newBuilder().setNonce(13).build(), 2, 10);
        return new DivergenceGuard(3, () -> second);
    }
}
