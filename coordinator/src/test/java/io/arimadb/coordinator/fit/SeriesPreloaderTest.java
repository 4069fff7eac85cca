package io.arimadb.coordinator.fit;

import static io.arimadb.coordinator.catalog.CatalogFixture.ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogFixture;
import io.arimadb.coordinator.catalog.InMemoryCatalog;
import io.arimadb.coordinator.chunk.SeriesPhase;
import io.arimadb.coordinator.layout.SeriesRequest;
import io.arimadb.coordinator.layout.SeriesSource;
import io.arimadb.coordinator.option.OptionContext;
import io.arimadb.coordinator.option.OptionValues;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.storage.ColumnType;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeriesPreloaderTest {
    private static final String TABLE = "load";
    private static final int CHUNK_ROWS = 4;
    private static final int ROW_COUNT = 100;

    private final InMemoryCatalog catalog = new InMemoryCatalog(1, CHUNK_ROWS);
    private final CatalogFixture fixture = new CatalogFixture(catalog);
    private final AtomicInteger remainingWriteCount = new AtomicInteger();
    private final CompletableFuture<Long> firstBuiltRowCount = new CompletableFuture<>();

    /** Each write appends a row between the preload's read of the table and its builds. The fourth attempt builds regardless. */
    @ParameterizedTest
    @CsvSource({"0, 100", "1, 101", "3, 103", "10, 103"})
    void preloadRestartsInsteadOfBuildingAnOutdatedSnapshot(int writeCount, long expectedRowCount) throws Exception {
        fixture.createTable(ADMINISTRATOR, TABLE);
        fixture.appendRows(TABLE, 0, ROW_COUNT - 1);
        finishSearch();
        remainingWriteCount.set(writeCount);
        Set<Long> tableIds = Set.of(catalog.read().getTable(TABLE).id());

        try (var _ = new SeriesPreloader(catalog, createSource(), Duration.ofMinutes(2), () -> tableIds)) {
            assertThat(firstBuiltRowCount.get(2, TimeUnit.MINUTES)).isEqualTo(expectedRowCount);
        }
    }

    private void finishSearch() {
        OptionContext context = new OptionContext(() -> ColumnType.BIGINT, ZoneOffset.UTC);
        SearchRequest request =
                new SearchRequest(ADMINISTRATOR, TABLE, "value", "(1,0,0)", OptionValues.parse(Map.of(), context));
        long searchId = catalog.execute(CatalogCommands.submitSearch(
                SearchDefinitions.createDefinition(request, catalog.read().getTable(TABLE))));
        long fitId = catalog.read().getSearch(searchId).firstFitId();
        catalog.execute(CatalogCommands.finishFits(
                List.of(FitOutcome.newBuilder().setFitId(fitId).build())));
    }

    private SeriesSource createSource() {
        return Reflection.newProxy(SeriesSource.class, (_, method, arguments) -> switch (method.getName()) {
            case "setPreloading" -> null;
            case "areWorkersJoining" -> false;
            case "getChunkMemoryBytes" -> Long.MAX_VALUE;
            default -> throw startBuilds((SeriesRequest) arguments[0]);
        });
    }

    /** Returns the failure with which the opening of the series ends, once its listener has let the builds start. */
    private ArimadbException startBuilds(SeriesRequest request) {
        long rowCount = catalog.read().getTable(TABLE).sumStoredRows();
        if (rowCount == request.snapshot().sumStoredRows() && remainingWriteCount.getAndDecrement() > 0) {
            fixture.appendRows(TABLE, rowCount, rowCount);
        }
        request.phaseListener().accept(SeriesPhase.Step.REDISTRIBUTING);
        firstBuiltRowCount.complete(request.snapshot().sumStoredRows());
        return new ArimadbException(ErrorCode.UNAVAILABLE, "the test has no workers");
    }
}
