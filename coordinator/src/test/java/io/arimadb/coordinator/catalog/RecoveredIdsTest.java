package io.arimadb.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class RecoveredIdsTest {
    private static final long FIRST_MICROS = 1_800_000_000_000_000L;

    /** The first recovered history may have issued 100 searches and 10,000 fits in each second. */
    @Test
    void secondRecoveryOfOneCatalogSkipsTheIdsOfTheFirst() {
        try (InMemoryCatalog catalog = new InMemoryCatalog(1)) {
            SearchRegistry first = recoverCatalog(catalog.read(), FIRST_MICROS).searches;
            SearchRegistry second = recoverCatalog(catalog.read(), FIRST_MICROS + 10_000_000).searches;

            assertThat(second.lastSearchId()).isGreaterThan(first.lastSearchId() + 1000);
            assertThat(second.lastFitId())
                    .isGreaterThan(first.lastFitId() + 100_000)
                    .isLessThan(1L << 53);
        }
    }

    @Test
    void secondRecoveryOfARecoveredCatalogSkipsTheIdsOfTheFirst() {
        try (InMemoryCatalog catalog = new InMemoryCatalog(1)) {
            CatalogState recovered = recoverCatalog(catalog.read(), FIRST_MICROS);
            SearchRegistry first = recoverCatalog(recovered, FIRST_MICROS + 10_000_000).searches;
            SearchRegistry second = recoverCatalog(recovered, FIRST_MICROS + 20_000_000).searches;

            assertThat(second.lastSearchId()).isGreaterThan(first.lastSearchId() + 1000);
            assertThat(second.lastFitId()).isGreaterThan(first.lastFitId() + 100_000);
        }
    }

    @Test
    void refusalOfARestoreNamesTheRecovery() {
        try (InMemoryCatalog catalog = new InMemoryCatalog(1)) {
            CatalogRestore.checkRestorable(catalog.read(), UserIdentity.FIRST_ADMINISTRATOR);
            CatalogState recovered = recoverCatalog(catalog.read(), FIRST_MICROS);

            assertThatThrownBy(() -> CatalogRestore.checkRestorable(recovered, UserIdentity.FIRST_ADMINISTRATOR))
                    .hasMessageContainingAll("recover", "new cluster");
        }
    }

    private static CatalogState recoverCatalog(CatalogState survivor, long timeMicros) {
        return CatalogRecovery.createRecoveredState(survivor, timeMicros / 1000, timeMicros + 1, 1, timeMicros);
    }
}
