package io.arimadb.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.table.LoggedTransactions;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.rpc.proto.CatalogRecord;
import java.time.Duration;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnknownBeginTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void beginWithAnUnknownOutcomeLeavesNoOpenTransaction(boolean isAppliedAtOnce) {
        TimeoutCatalog catalog = new TimeoutCatalog(isAppliedAtOnce);
        long otherId = LoggedTransactions.begin(catalog, CatalogCommands.beginTransaction());
        CatalogRecord lost;
        synchronized (catalog) {
            catalog.failsNextRecord = true;
        }
        assertThatThrownBy(() -> LoggedTransactions.begin(catalog, CatalogCommands.beginTransaction()))
                .hasMessageContaining("cannot begin a transaction");
        synchronized (catalog) {
            lost = catalog.failedRecord;
        }
        // The first copy of the record reaches the log late.
        catalog.appendRecord(lost);

        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(catalog.read().getOpenTransactions())
                        .extracting(OpenTransaction::id)
                        .containsExactly(otherId));
    }

    @Test
    void commandHasItsResultIfItsCoordinatorIsRemovedBeforeItReturns() {
        TimeoutCatalog catalog = new TimeoutCatalog(true);
        catalog.dropsSession = true;

        assertThat(catalog.execute(CatalogCommands.beginTransaction())).isEqualTo(1);
    }

    private static final class TimeoutCatalog extends AbstractCatalog {
        private final boolean appliesFailedRecord;
        private boolean failsNextRecord;
        private boolean dropsSession;
        private CatalogRecord failedRecord = CatalogRecord.getDefaultInstance();

        TimeoutCatalog(boolean appliesFailedRecord) {
            super(0);
            this.appliesFailedRecord = appliesFailedRecord;
            startSession();
            execute(CatalogCommands.createCluster("test-cluster", 1, ChunkBoundaries.DEFAULT_CHUNK_ROWS, "verifier"));
        }

        @Override
        protected synchronized CatalogState appendRecord(CatalogRecord record) {
            if (!failsNextRecord || appliesFailedRecord) {
                publishState(CatalogStateMachine.applyRecord(read(), record, 1, read().getLogIndex() + 1));
            }
            if (failsNextRecord) {
                failsNextRecord = false;
                failedRecord = record;
                throw new ArimadbException(ErrorCode.OUTCOME_UNKNOWN, "timeout");
            }
            CatalogState applied = read();
            if (dropsSession) {
                StateBuilder next = new StateBuilder(applied);
                next.logIndex++;
                next.sessions = next.sessions.minus(getCoordinatorId());
                publishState(new CatalogState(next));
            }
            return applied;
        }

        @Override
        public CatalogState read() {
            return getLocalState();
        }

        @Override
        public void addLeaderService(LeaderService service) {}

        @Override
        public OptionalInt getLeaderId() {
            return OptionalInt.of(0);
        }
    }
}
