package io.arimadb.coordinator.catalog;

import static io.arimadb.coordinator.catalog.CatalogFixture.ADMINISTRATOR;
import static io.arimadb.coordinator.catalog.CatalogFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.FitOutcome;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SearchCleanupTest {
    private static final Duration RETENTION = Duration.ofDays(1);

    private final InMemoryCatalog catalog = new InMemoryCatalog(1);
    private final CatalogFixture fixture = new CatalogFixture(catalog);
    private final Instant futureTime = Instant.now().plus(RETENTION.multipliedBy(2));

    @BeforeEach
    void createTable() {
        fixture.createTable(ADMINISTRATOR, "load");
    }

    @Test
    void deletionAndExpirySkipASearchWithARunningFit() {
        long runningId = fixture.submitSearch(ADMINISTRATOR, "load");
        catalog.execute(CatalogCommands.finishFits(List.of(FitOutcome.newBuilder()
                .setFitId(catalog.read().getSearch(runningId).firstFitId())
                .build())));
        addFinishedSearch(ADMINISTRATOR);
        assertThat(deleteSearches(ADMINISTRATOR, futureTime, ADMINISTRATOR.name()))
                .isEqualTo(1);

        addFinishedSearch(ADMINISTRATOR);
        setRetention(RETENTION);
        assertThat(catalog.execute(planExpiry(futureTime).orElseThrow())).isEqualTo(1);

        assertThat(catalog.read().getSearches()).extracting(Search::id).containsExactly(runningId);
        assertThat(planExpiry(futureTime)).isEmpty();
    }

    @Test
    void expirySkipsANamedModelInASnapshotToo() {
        fixture.submitSearch(ADMINISTRATOR, "load");
        catalog.execute(CatalogCommands.finishFits(List.of(
                FitOutcome.newBuilder().setFitId(1).build(),
                FitOutcome.newBuilder().setFitId(2).build())));
        catalog.execute(ModelNames.nameModel(ADMINISTRATOR, "daily", 2, Optional.empty()));
        setRetention(RETENTION);

        assertThat(SearchCleanupCommands.planExpiry(
                        CatalogCodec.decodeState(CatalogCodec.encodeState(catalog.read())), futureTime))
                .isEmpty();

        catalog.execute(ModelNames.dropName(ADMINISTRATOR, "daily"));
        assertThat(catalog.execute(planExpiry(futureTime).orElseThrow())).isEqualTo(1);
    }

    @Test
    void finishedBeforeIsAnExclusiveBoundOnTheLastOutcome() {
        addFinishedSearch(ADMINISTRATOR);
        FitOutcome outcome =
                catalog.read().getSearch(1).outcomesByFitId().lastEntry().getValue();
        Instant finishTime = Instant.EPOCH.plus(outcome.getFinishedMicros(), ChronoUnit.MICROS);

        assertThat(deleteSearches(ADMINISTRATOR, finishTime, ADMINISTRATOR.name()))
                .isZero();
        assertThat(deleteSearches(ADMINISTRATOR, finishTime.plus(1, ChronoUnit.MICROS), ADMINISTRATOR.name()))
                .isEqualTo(1);
    }

    @Test
    void ownerNameDenotesItsCurrentUserOrElseTheDroppedOnes() {
        UserIdentity droppedUser = fixture.createUser("analyst");
        addFinishedSearch(droppedUser);
        catalog.execute(CatalogCommands.dropUser(ADMINISTRATOR, "analyst"));
        UserIdentity currentUser = fixture.createUser("analyst");
        addFinishedSearch(currentUser);

        assertRefused(ErrorCode.UNDEFINED_OBJECT, "dropped", () -> {
            var _ = deleteSearches(droppedUser, futureTime, "analyst");
        });
        assertThat(deleteSearches(ADMINISTRATOR, futureTime, ADMINISTRATOR.name()))
                .isZero();
        assertThat(deleteSearches(currentUser, futureTime, "analyst")).isEqualTo(1);
        assertThat(catalog.read().getSearches()).extracting(Search::id).containsExactly(1L);

        catalog.execute(CatalogCommands.dropUser(ADMINISTRATOR, "analyst"));
        assertThat(deleteSearches(ADMINISTRATOR, futureTime, "analyst")).isEqualTo(1);
    }

    @Test
    void expiryFollowsTheRetentionAtItsPositionInTheLog() {
        addFinishedSearch(ADMINISTRATOR);
        assertThat(planExpiry(futureTime)).isEmpty();
        setRetention(RETENTION);
        assertThat(planExpiry(Instant.now())).isEmpty();
        CatalogCommand expiry = planExpiry(futureTime).orElseThrow();

        setRetention(Duration.ZERO);
        assertThat(catalog.execute(expiry)).isZero();
        setRetention(RETENTION.multipliedBy(3));
        assertThat(catalog.execute(expiry)).isZero();
        setRetention(RETENTION);
        assertThat(catalog.execute(expiry)).isEqualTo(1);
    }

    @Test
    void snapshotKeepsTheRetention() {
        setRetention(RETENTION);

        CatalogState decoded = CatalogCodec.decodeState(CatalogCodec.encodeState(catalog.read()));

        assertThat(Duration.of(decoded.getSearchRetentionMicros(), ChronoUnit.MICROS))
                .isEqualTo(RETENTION);
    }

    private void addFinishedSearch(UserIdentity owner) {
        catalog.execute(CatalogCommands.cancelSearch(owner, fixture.submitSearch(owner, "load")));
    }

    private long deleteSearches(UserIdentity actor, Instant finishedBefore, String ownerName) {
        return catalog.execute(
                SearchCleanupCommands.deleteSearches(actor, finishedBefore, Optional.empty(), ownerName));
    }

    private void setRetention(Duration retention) {
        catalog.execute(SearchCleanupCommands.setRetention(ADMINISTRATOR, retention));
    }

    private Optional<CatalogCommand> planExpiry(Instant now) {
        return SearchCleanupCommands.planExpiry(catalog.read(), now);
    }
}
