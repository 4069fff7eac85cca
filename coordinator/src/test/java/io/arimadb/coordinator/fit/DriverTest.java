package io.arimadb.coordinator.fit;

import static io.arimadb.coordinator.catalog.CatalogFixture.ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.arimadb.common.ErrorCode;
import io.arimadb.common.Priority;
import io.arimadb.coordinator.catalog.CatalogFixture;
import io.arimadb.coordinator.option.OptionContext;
import io.arimadb.coordinator.option.OptionValues;
import io.arimadb.coordinator.option.SearchOptions;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.rpc.proto.DriverAssignment;
import io.arimadb.storage.ColumnType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Searches on the drivers of three coordinators, while drivers are lost and the leader changes. */
class DriverTest {
    private static final int ROW_COUNT = 1000;
    private static final List<String> TABLES = List.of("first", "second", "third");

    private DriverCluster cluster;
    private CatalogFixture fixture;

    @BeforeEach
    void startCluster(@TempDir Path dataDirectory) {
        cluster = new DriverCluster(dataDirectory);
        fixture = new CatalogFixture(cluster.catalog);
        for (String table : TABLES) {
            fixture.createTable(ADMINISTRATOR, table);
            fixture.appendRows(table, 0, ROW_COUNT - 1);
        }
        waitForDrivers(0);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void tablesAreSpreadAndKeepTheirDriversForSearchesAndAnalyses() {
        for (int coordinatorId = 0; coordinatorId < DriverCluster.COORDINATOR_COUNT; coordinatorId++) {
            for (String table : TABLES) {
                long searchId = submitSearch(table);
                assertExpectedModel(searchId);
                FitService service = cluster.services.get(coordinatorId);
                assertThat(service.computeResidualCorrelogram(
                                ADMINISTRATOR,
                                service.getSearchFits(searchId).getFirst().fitId(),
                                5))
                        .hasSize(5);
            }
        }

        assertThat(countOpenings("first")).containsExactly(0, 6, 0);
        assertThat(countOpenings("second")).containsExactly(0, 0, 6);
        assertThat(countOpenings("third")).containsExactly(6, 0, 0);
        long tableId = cluster.catalog.read().getTable("first").id();
        assertThat(cluster.sources).map(source -> source.drivesTable(tableId)).containsExactly(false, true, false);
    }

    @Test
    void unsortedTableRunsOnTheLeader() {
        fixture.appendRows("first", 0, ROW_COUNT - 1);

        cluster.services.getFirst().waitForSearch(submitSearch("first"), _ -> {});

        assertThat(countOpenings("first")).containsExactly(1, 0, 0);
    }

    @Test
    void changeOfLeaderRestartsNoSearch() {
        // The next leader then receives all routes with its own search.
        TABLES.forEach(table -> assertExpectedModel(submitSearch(table)));
        List<Long> searchIds = TABLES.stream().map(this::startBlockedSearch).toList();

        cluster.electLeader(2);
        searchIds.forEach(this::waitUntilBlocked);
        cluster.sources.forEach(LocalSeriesSource::unblockTables);

        searchIds.forEach(this::assertExpectedModel);
        assertThat(TABLES).allSatisfy(table -> assertThat(countOpenings(table)).containsExactlyInAnyOrder(0, 0, 2));
    }

    @Test
    void lostDriverCostsOnlyItsOwnSearchAndStopsItOnReturn() {
        List<Long> searchIds = TABLES.stream().map(this::startBlockedSearch).toList();

        cluster.isolateCoordinator(1);
        cluster.sources.get(0).unblockTables();
        cluster.sources.get(2).unblockTables();

        searchIds.forEach(this::assertExpectedModel);
        assertThat(countOpenings("first")).containsExactly(0, 1, 1);
        assertThat(countOpenings("second")).containsExactly(0, 0, 1);
        assertThat(countOpenings("third")).containsExactly(1, 0, 0);
        cluster.healPartitions();
        waitUntil(() -> cluster.sources.get(1).getOpenCount() == 0);
    }

    @Test
    void driverThatReachesFewerWorkersLosesItsSearch() {
        long searchId = startBlockedSearch("first");

        cluster.sources.get(1).setLiveWorkerCount(2);
        cluster.sources.get(2).unblockTables();

        assertExpectedModel(searchId);
        waitUntil(() -> cluster.sources.get(1).getOpenCount() == 0);
    }

    @Test
    void cancellationThroughAnotherCoordinatorStopsTheDriver() {
        long searchId = startBlockedSearch("first");

        cluster.services.get(2).cancelSearch(ADMINISTRATOR, searchId);

        waitUntil(() -> cluster.sources.get(1).getOpenCount() == 0);
        assertThat(cluster.services.get(2).getSearchFits(searchId))
                .extracting(FitRow::errorCode)
                .containsExactly(ErrorCode.QUERY_CANCELED);
    }

    @Test
    void chunksOfAllDriversCountAgainstOneBudget() {
        cluster.sources.forEach(source -> source.setChunkMemoryBytes(Double.BYTES * ROW_COUNT * 3L / 2));
        cluster.sources.forEach(source -> source.blockTable("first"));
        long firstId = submitSearch("first", "(0..4,0,0)");
        waitUntilBlocked(firstId);
        long secondId = submitSearch("second", "(0..4,0,0)");

        // The queue has seen the second search once this later one has run.
        SearchRequest request =
                new SearchRequest(fixture.createUser("other"), "third", "value", "(1,0,1)", createOptions());
        assertExpectedModel(cluster.services.getFirst().submitSearch(request));
        assertThat(countOpenings("second")).containsOnly(0);
        assertThat(cluster.services.getFirst().getAssignerStatus().queuedCount())
                .isEqualTo(1);
        assertThat(cluster.services.getFirst().getAssignerStatus().longestWait())
                .isPositive();

        cluster.sources.forEach(LocalSeriesSource::unblockTables);
        assertThat(cluster.services.get(1).waitForSearch(secondId, _ -> {}))
                .extracting(FitRow::status)
                .containsOnly(FitStatus.COMPLETE);
    }

    @Test
    void searchesThatRanAtACrashRunOneAtATime(@TempDir Path crashedDirectory) throws IOException {
        List<Long> searchIds = List.of(startBlockedSearch("first"), startBlockedSearch("first"));
        CrashHistory crashed = new CrashHistory(crashedDirectory);
        searchIds.forEach(id -> crashed.recordStart(cluster.catalog.read().getSearch(id)));
        Files.createFile(crashedDirectory.resolve("crash-report.log"));

        SearchDriver restarted = cluster.createUnconnectedDriver(new CrashHistory(crashedDirectory));
        DriverAssignment.Builder assignment = DriverAssignment.newBuilder()
                .setEpoch(1)
                .setPosition(cluster.catalog.read().getLineage().position());
        try (restarted) {
            assertThat(restarted
                            .applyAssignment(
                                    assignment.addAllSearchIds(searchIds).build())
                            .getRunningSearchIdsList())
                    .containsExactly(searchIds.getFirst());
            assertThat(restarted
                            .applyAssignment(assignment
                                    .setSequence(1)
                                    .clearSearchIds()
                                    .addSearchIds(searchIds.getLast())
                                    .build())
                            .getRunningSearchIdsList())
                    .containsExactly(searchIds.getLast());
        }
    }

    @Test
    void driverWithoutALeaderOffersItsSearchesUntilItsLeaseExpires(@TempDir Path dataDirectory) {
        long searchId = startBlockedSearch("first");
        DriverAssignment.Builder assignment = DriverAssignment.newBuilder()
                .setPosition(cluster.catalog.read().getLineage().position());

        try (SearchDriver driver = cluster.createUnconnectedDriver(new CrashHistory(dataDirectory))) {
            driver.applyAssignment(
                    assignment.clone().setEpoch(1).addSearchIds(searchId).build());
            assignment.setIsInquiry(true);
            assertThat(driver.applyAssignment(assignment.setEpoch(2).build()).getRunningSearchIdsList())
                    .containsExactly(searchId);

            driver.checkLease(System.nanoTime() + 2 * SearchDriver.LEASE_DURATION.toNanos());

            assertThat(driver.applyAssignment(assignment.setEpoch(3).build()).getRunningSearchIdsList())
                    .isEmpty();
        }
    }

    @Test
    void batchSearchGivesUpItsMemoryAndResumesAfterwards() {
        cluster.sources.forEach(source -> source.setChunkMemoryBytes(Double.BYTES * ROW_COUNT * 3L / 2));
        cluster.sources.forEach(source -> source.blockTable("first"));
        long batchId = submitBatchSearch("first");
        waitUntilBlocked(batchId);

        long interactiveId = startBlockedSearch("second");
        waitUntil(() -> cluster.sources.get(1).getOpenCount() == 0);
        assertThat(cluster.services.getFirst().getAssignerStatus().queuedCount())
                .isEqualTo(1);
        cluster.sources.forEach(LocalSeriesSource::unblockTables);

        assertExpectedModel(interactiveId);
        assertExpectedModel(batchId);
        assertThat(countOpenings("first")).containsExactly(0, 2, 0);
    }

    @Test
    void interactiveSearchOvertakesAFullQueueOfBatchSearches() {
        cluster.shortSearches.addTable("third");
        IntStream.range(0, SearchQueue.MAX_FITS_PER_OWNER_OR_TABLE + 5).forEach(_ -> submitBatchSearch("third"));
        waitUntil(() -> cluster.shortSearches.getQueueKeys().size() == SearchQueue.MAX_FITS_PER_OWNER_OR_TABLE);

        assertExpectedModel(submitSearch("first"));

        assertThat(cluster.services.getFirst().getAssignerStatus().queuedCount())
                .isEqualTo(5);
        assertThat(cluster.shortSearches.getQueueKeys())
                .map(Priority::ofQueueKey)
                .containsOnly(Priority.BATCH);
    }

    @Test
    void shortSearchIsOneTaskAndOneRecord() {
        cluster.shortSearches.addTable("first");
        assertExpectedModel(submitSearch("second"));
        long searchId = submitSearch("first", "(1..3,0,0)");
        waitUntil(() -> cluster.shortSearches.getQueueKeys().size() == 1);
        long logIndex = cluster.catalog.read().getLogIndex();

        cluster.shortSearches.finishSearches();

        assertThat(cluster.services.get(2).waitForSearch(searchId, _ -> {}))
                .extracting(FitRow::error)
                .containsExactly("order 0", "order 1", "order 2");
        assertThat(cluster.catalog.read().getLogIndex()).isEqualTo(logIndex + 1);
        assertThat(countOpenings("first")).containsOnly(0);
    }

    @Test
    void recoveryRestartsTheRunningSearches() {
        long searchId = startBlockedSearch("first");

        cluster.catalog.recoverFrom(cluster.catalog.getLocalState());
        cluster.electLeader(0);
        waitUntil(() -> countOpenings("first").stream().mapToInt(count -> count).sum() == 2);
        cluster.sources.forEach(LocalSeriesSource::unblockTables);

        assertExpectedModel(searchId);
    }

    private void waitForDrivers(int leaderId) {
        waitUntil(() ->
                cluster.services.get(leaderId).getAssignerStatus().driverCount() == DriverCluster.COORDINATOR_COUNT);
    }

    private long startBlockedSearch(String table) {
        cluster.sources.forEach(source -> source.blockTable(table));
        long searchId = submitSearch(table);
        waitUntilBlocked(searchId);
        return searchId;
    }

    /** The phase comes from the search's driver, through each coordinator. */
    private void waitUntilBlocked(long searchId) {
        for (FitService service : cluster.services) {
            waitUntil(() -> LocalSeriesSource.BLOCKED_PHASE
                    .getDescription()
                    .equals(service.getSearchFits(searchId).getFirst().phase()));
        }
    }

    private long submitSearch(String table) {
        return submitSearch(table, "(1,0,1)");
    }

    private long submitSearch(String table, String orders) {
        return cluster.services
                .get(2)
                .submitSearch(new SearchRequest(ADMINISTRATOR, table, "value", orders, createOptions()));
    }

    private long submitBatchSearch(String table) {
        return cluster.services
                .get(2)
                .submitSearch(new SearchRequest(ADMINISTRATOR, table, "value", "(1,0,1)", createOptions())
                        .withArgument(SearchOptions.PRIORITY, Priority.BATCH));
    }

    private static OptionValues createOptions() {
        return OptionValues.parse(Map.of(), new OptionContext(() -> ColumnType.BIGINT, ZoneOffset.UTC));
    }

    private void assertExpectedModel(long searchId) {
        assertThat(cluster.services
                        .get(2)
                        .waitForSearch(searchId, _ -> {})
                        .getFirst()
                        .result()
                        .model())
                .usingRecursiveComparison()
                .isEqualTo(Estimator.fit(
                        LocalSeriesSource.createSeries(ROW_COUNT),
                        Order.of(1, 0, 1),
                        FitOptions.DEFAULT,
                        FitListener.NONE));
    }

    /** Returns a count for each coordinator. */
    private List<Integer> countOpenings(String table) {
        return IntStream.range(0, DriverCluster.COORDINATOR_COUNT)
                .mapToObj(id -> cluster.sources.get(id).countOpenings(table))
                .toList();
    }

    private static void waitUntil(Callable<Boolean> condition) {
        await().atMost(Duration.ofMinutes(2))
                .pollInterval(Duration.ofMillis(10))
                .until(condition);
    }
}
