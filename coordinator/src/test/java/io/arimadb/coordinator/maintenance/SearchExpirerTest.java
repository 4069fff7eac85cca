package io.arimadb.coordinator.maintenance;

import static io.arimadb.coordinator.catalog.UserIdentity.FIRST_ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogFixture;
import io.arimadb.coordinator.catalog.SearchCleanupCommands;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class SearchExpirerTest extends MaintenanceTestBase {
    @Test
    void expiredSearchIsDeletedAtTheNextCheck() throws IOException {
        startCluster(1, 1);
        CatalogFixture fixture = new CatalogFixture(cluster.catalog);
        long searchId = fixture.submitSearch(FIRST_ADMINISTRATOR, TABLE);
        cluster.catalog.execute(CatalogCommands.cancelSearch(FIRST_ADMINISTRATOR, searchId));
        cluster.catalog.execute(SearchCleanupCommands.setRetention(FIRST_ADMINISTRATOR, Duration.ofDays(1)));
        SearchExpirer expirer = new SearchExpirer(context, 1);
        Instant futureTime = Instant.now().plus(Duration.ofDays(2));

        expirer.expireSearches(Instant.now());
        expirer.expireSearches(futureTime);
        assertThat(cluster.catalog.read().findSearch(searchId)).isPresent();

        advanceClock(SearchExpirer.CHECK_INTERVAL);
        expirer.expireSearches(futureTime);
        assertThat(cluster.catalog.read().findSearch(searchId)).isEmpty();
    }
}
