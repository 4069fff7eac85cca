package io.arimadb.coordinator.fit;

import static io.arimadb.coordinator.catalog.CatalogFixture.ADMINISTRATOR;
import static io.arimadb.coordinator.catalog.CatalogFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.TaskGroup;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogFixture;
import io.arimadb.coordinator.catalog.InMemoryCatalog;
import io.arimadb.coordinator.catalog.Search;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.coordinator.option.OptionContext;
import io.arimadb.coordinator.option.OptionValues;
import io.arimadb.coordinator.option.SearchOptions;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.diagnostics.Correlogram;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.forecast.Backtest;
import io.arimadb.model.forecast.Forecaster;
import io.arimadb.model.forecast.VarianceMode;
import io.arimadb.model.plan.TimedSeries;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.KeyRangeMessage;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.rpc.proto.StoredFit;
import io.arimadb.rpc.search.StoredFits;
import io.arimadb.storage.ColumnType;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FitServiceTest {
    private static final TimeGrid ROW_INDEX_GRID = new TimeGrid(TimeGrid.Kind.FIXED, 1, 0, 0, 0, "");
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final InMemoryCatalog catalog = new InMemoryCatalog(1);
    private final CatalogFixture fixture = new CatalogFixture(catalog);
    private final LocalSeriesSource source = new LocalSeriesSource();
    private final RpcChannels channels = new RpcChannels(null);
    private RpcServer server;
    private CatalogFitService fits;

    @BeforeEach
    void startService(@TempDir Path dataDirectory) {
        fits = new CatalogFitService(
                catalog,
                new WorkerDirectory(channels).getScheduler(),
                () -> 1,
                _ -> channels.getChannel(new NodeAddress("127.0.0.1", server.getPort())),
                () -> source,
                new ScriptedShortSearches(),
                TIMEOUT,
                new CrashHistory(dataDirectory),
                new MemoryBudget(1 << 26));
        server = RpcServer.start("127.0.0.1", 0, null, fits.getRpcServices());
        createTable("load", 1000);
    }

    @AfterEach
    void stopService() {
        catalog.close();
        fits.stopDriver();
        channels.close();
        server.close();
        await().atMost(TIMEOUT).until(() -> source.getOpenCount() == 0);
    }

    @Test
    void searchRanksCompleteFitsDespiteAFailedOrder() {
        List<FitRow> rows = waitForSearch(submitSearch("load", "(0,0,0); (0,0,0)(0,1,0)[2000]; (1,0,0)"));

        assertThat(rows)
                .extracting(FitRow::status)
                .containsExactly(FitStatus.COMPLETE, FitStatus.FAILED, FitStatus.COMPLETE);
        assertThat(rows).extracting(FitRow::rank).containsExactly(2, null, 1);
        assertRefused(
                ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "too few rows",
                () -> fits.forecast(ADMINISTRATOR, 2, 1, 0.95, false, null, _ -> {}));
        assertThat(fits.listFits(new FitFilter(3L, null)))
                .extracting(FitRow::rank)
                .containsExactly(1);
        assertThat(fits.listFits(new FitFilter(4L, null))).isEmpty();
        assertThat(fits.readListing(new FitFilter(3L, 1L), true).getIterations())
                .hasSize(rows.get(2).result().model().passCount())
                .allMatch(pass -> pass.rowCount() == 1000);
    }

    @Test
    void searchPinsTheEstimatorVersionOfItsCluster() {
        SearchDefinition stored = getDefinition("(1,0,0)");
        SearchRequest request = SearchDefinitions.toRequest(stored);

        assertThat(request.fitOptions().version()).isEqualTo(EstimatorVersion.LATEST);
        assertThat(request.withClusterVersion(ClusterVersion.SECOND)
                        .fitOptions()
                        .version())
                .isEqualTo(EstimatorVersion.SECOND);
        assertThat(SearchDefinitions.toRequest(
                                stored.toBuilder().clearEstimatorVersion().build())
                        .fitOptions()
                        .version())
                .isEqualTo(EstimatorVersion.SECOND);
    }

    @Test
    void followerDoesNotReturnASearchThatAnotherCoordinatorDeleted(@TempDir Path dataDirectory) {
        CatalogFitService follower = new CatalogFitService(
                catalog.createFollowerView(),
                new WorkerDirectory(channels).getScheduler(),
                () -> 1,
                _ -> channels.getChannel(new NodeAddress("127.0.0.1", server.getPort())),
                () -> source,
                new ScriptedShortSearches(),
                TIMEOUT,
                new CrashHistory(dataDirectory),
                new MemoryBudget(1 << 26));
        SearchRequest request = createRequest(ADMINISTRATOR, "load", "value", "(1,0,0)")
                .withArgument(SearchOptions.REQUEST_ID, "nightly");
        long firstId = follower.submitSearch(request);
        follower.waitForSearch(firstId, _ -> {});
        fits.deleteSearch(ADMINISTRATOR, firstId);

        long secondId = follower.submitSearch(request);
        assertThat(secondId).isNotEqualTo(firstId);
        follower.waitForSearch(secondId, _ -> {});
        fits.deleteSearch(ADMINISTRATOR, secondId);
        assertRefused(ErrorCode.UNDEFINED_OBJECT, "does not exist", () -> follower.waitForSearch(secondId, _ -> {}));
        follower.stopDriver();
    }

    @Test
    void searchThatCannotStartFailsAndLaterSearchesRun() {
        long validId = submitSearch("load", "(1,0,0)");
        SearchDefinition valid = catalog.read().getSearch(validId).definition();
        long unreadableId = catalog.execute(CatalogCommands.submitSearch(valid.toBuilder()
                .setOrders(0, "unreadable")
                .setRequestId("other")
                .build()));

        assertThat(waitForSearch(submitSearch("load", "(1,0,0)")))
                .extracting(FitRow::status)
                .containsExactly(FitStatus.COMPLETE);
        assertThat(catalog.read().getSearch(unreadableId).outcomesByFitId().values())
                .singleElement()
                .satisfies(outcome -> assertThat(outcome.getErrorMessage()).contains("unreadable"));
    }

    @Test
    void fitIgnoresWritesDropAndFailoverAfterItsSubmission() {
        source.blockTable("load");
        long searchId = submitSearch("load", "(1,0,1)");
        waitForPhase(searchId, LocalSeriesSource.BLOCKED_PHASE.getDescription());
        fixture.appendRows("load", 1000, 1999);
        fixture.dropTable("load");
        catalog.startNewEpoch();
        assertRefused(ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, "still running", () -> fits.getCompleteFit(1));
        source.unblockTables();

        FittedModel expected = Estimator.fit(
                LocalSeriesSource.createSeries(1000), Order.of(1, 0, 1), FitOptions.DEFAULT, FitListener.NONE);
        assertThat(waitForSearch(searchId).getFirst().result().model())
                .usingRecursiveComparison()
                .isEqualTo(expected);
        assertThat(fits.forecast(ADMINISTRATOR, 1, 5, 0.9, false, null, _ -> {}))
                .isEqualTo(new Forecast(
                        ColumnType.BIGINT, 999, ROW_INDEX_GRID, null, Forecaster.forecast(expected, 5, 0.9)));
        assertRefused(
                ErrorCode.UNDEFINED_TABLE, "load", () -> fits.forecast(ADMINISTRATOR, 1, 5, 0.9, true, null, _ -> {}));
    }

    @Test
    void cancellationStopsTheThreadsAndDeletionRemovesTheFits() {
        source.blockTable("load");
        long searchId = submitSearch("load", "(0..9,0,0..9)");
        waitForPhase(searchId, LocalSeriesSource.BLOCKED_PHASE.getDescription());
        assertRefused(
                ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "running",
                () -> fits.deleteSearch(ADMINISTRATOR, searchId));

        fits.cancelSearch(ADMINISTRATOR, searchId);

        assertThat(waitForSearch(searchId)).hasSize(100).allMatch(row -> row.errorCode() == ErrorCode.QUERY_CANCELED);
        await().atMost(TIMEOUT).until(() -> source.getOpenCount() == 0);
        fits.deleteSearch(ADMINISTRATOR, searchId);
        assertRefused(ErrorCode.UNDEFINED_OBJECT, "search_id 1", () -> waitForSearch(searchId));
    }

    @Test
    void failureToOpenTheSeriesFailsEveryFitWithItsReason() {
        fixture.createTable(ADMINISTRATOR, "unreachable");
        assertThat(waitForSearch(submitSearch("unreachable", "(1..2,0,0)")))
                .extracting(FitRow::error)
                .containsOnly("timed out waiting for workers");
    }

    @Test
    void invalidSubmissionsNameTheirCauseAndStoreNothing() {
        assertRefused(ErrorCode.UNDEFINED_TABLE, "missing", () -> submitSearch("missing", "(1,0,0)"));
        assertRefused(ErrorCode.INVALID_PARAMETER_VALUE, "(1,0)", () -> submitSearch("load", "(1,0)"));
        Map.of(
                        "missing",
                        ErrorCode.UNDEFINED_COLUMN,
                        "note",
                        ErrorCode.DATATYPE_MISMATCH,
                        "ts",
                        ErrorCode.INVALID_PARAMETER_VALUE)
                .forEach((column, code) -> assertRefused(
                        code,
                        column,
                        () -> fits.submitSearch(createRequest(ADMINISTRATOR, "load", column, "(1,0,0)"))));

        assertThat(fits.listFits(FitFilter.ALL)).isEmpty();
    }

    @Test
    void repeatedRequestIdReturnsTheSameSearch() {
        SearchRequest request = createRequestWithOptions(500);
        List<Long> searchIds = TaskGroup.mapConcurrently(Collections.nCopies(8, request), fits::submitSearch);
        fixture.dropTable("load");

        assertThat(searchIds).containsOnly(fits.submitSearch(request));
        assertThat(fits.listFits(FitFilter.ALL)).extracting(FitRow::request).containsExactly(request, request);
        assertRefused(
                ErrorCode.DUPLICATE_OBJECT,
                "different arguments",
                () -> fits.submitSearch(createRequestWithOptions(200)));
    }

    /** An unreadable model shows which listings decode it. */
    @Test
    void listingDecodesOnlyTheModelsThatItNeeds() {
        long ownId = submitSearch("load", "(0..1,0,0)");
        waitForSearch(ownId);
        createTable("other", 1000);
        source.blockTable("other");
        long otherId = submitSearch("other", "(1,0,0)");
        Search other = catalog.read().getSearch(otherId);
        catalog.execute(CatalogCommands.finishFits(List.of(FitOutcome.newBuilder()
                .setFitId(other.firstFitId())
                .setResult(ByteString.copyFromUtf8("unreadable"))
                .build())));

        assertThat(fits.listFits(new FitFilter(null, null, ADMINISTRATOR.name(), "load", null, false)))
                .map(FitRow::rank)
                .containsExactlyInAnyOrder(1, 2);
        List<FitRow> rows = fits.listFits(FitFilter.ALL).toList();
        assertThat(rows).map(row -> row.order() + " " + row.status()).endsWith("(1,0,0) COMPLETE");
        assertRefused(
                ErrorCode.DATA_CORRUPTED, "unreadable", () -> rows.getLast().result());
    }

    @Test
    void searchKeepsTheGapPolicyOfItsSubmission() {
        SearchDefinition submitted = getDefinition("(1,0,0); (0,0,0)(1,0,0)[4]");
        assertThat(submitted.getResolvedOnGapList())
                .containsExactlyElementsOf(Lists.transform(
                        submitted.getOrdersList(),
                        order -> SeriesDescriptor.of("load", "value")
                                .resolveFor(Order.parse(order))
                                .onGap()
                                .name()));

        long searchId = catalog.execute(CatalogCommands.submitSearch(submitted.toBuilder()
                .setResolvedOnGap(0, "CONSECUTIVE")
                .setResolvedOnGap(1, "IGNORE")
                .build()));
        assertThat(waitForSearch(searchId))
                .map(fit -> fit.result().rows().onGap())
                .containsExactly(OnGap.CONSECUTIVE, OnGap.IGNORE);
    }

    @Test
    void searchOfAnEarlierReleaseResumesOnTheRowsOfItsCompleteFits() {
        SearchDefinition definition = getDefinition("(1,0,0); (2,0,0)");
        StoredFit fit = StoredFits.parseOutcome(
                catalog.read().getSearch(1).outcomesByFitId().get(1L));
        StoredFit firstReleaseFit = fit.toBuilder().clearGrid().clearOnGap().build();
        StoredFit secondReleaseFit = fit.toBuilder().setOnGap("BRIDGE").build();

        assertThat(resumeLegacySearch(definition, firstReleaseFit)
                        .result()
                        .rows()
                        .onGap())
                .isEqualTo(OnGap.IGNORE);
        assertThat(resumeLegacySearch(definition, secondReleaseFit)
                        .result()
                        .rows()
                        .onGap())
                .isEqualTo(OnGap.BRIDGE);
        assertThat(resumeLegacySearch(
                                definition,
                                secondReleaseFit.toBuilder().setGapCount(3).build())
                        .error())
                .contains("on 1000 rows with 3 gaps", "submit the search again");
        assertThat(resumeLegacySearch(
                                definition,
                                firstReleaseFit.toBuilder().setRowCount(1003).build())
                        .error())
                .contains("on 1003 rows");
    }

    @Test
    void searchOfAnEarlierReleaseFinishesWithoutItsRemovedArguments() {
        SearchRequest request = createRequestWithOptions(500);
        UnknownFieldSet chunkRowsAndLagging = UnknownFieldSet.newBuilder()
                .mergeVarintField(8, 100)
                .mergeLengthDelimitedField(14, ByteString.copyFromUtf8("PLAIN"))
                .build();
        long searchId = catalog.execute(CatalogCommands.submitSearch(
                SearchDefinitions.createDefinition(request, catalog.read().getTable("load")).toBuilder()
                        .clearArguments()
                        .clearDefaults()
                        .setKeyRange(KeyRangeMessage.newBuilder().setFirstKey(0).setLastKey(500))
                        .setOnDuplicate("MAX")
                        .setOnGap("INTERPOLATE")
                        .setIncludeMean(false)
                        .setInitialValues("ZERO")
                        .setUnknownFields(chunkRowsAndLagging)
                        .build()));

        assertThat(waitForSearch(searchId))
                .extracting(FitRow::status)
                .containsExactly(FitStatus.COMPLETE, FitStatus.COMPLETE);
        assertThat(fits.submitSearch(request)).isEqualTo(searchId);
    }

    @Test
    void searchQueuesUntilItsChunksFit() {
        source.setChunkMemoryBytes(1500 * Double.BYTES);
        fixture.createTable(ADMINISTRATOR, "growing");
        fixture.appendRows("growing", 1, 1000);
        source.blockTable("growing");
        long firstId = submitSearch("growing", "(0..2,0..1,0)");
        fixture.appendRows("growing", 1001, 2000);
        long secondId = submitSearch("growing", "(0..2,0..1,0)");

        // The queue has seen both once this later search has run.
        waitForSearch(fits.submitSearch(createRequest(fixture.createUser("other"), "load", "value", "(1,0,0)")));

        assertThat(fits.getSearchFits(secondId)).extracting(FitRow::phase).containsOnly("queued");
        source.unblockTables();
        assertThat(List.of(firstId, secondId))
                .flatMap(this::waitForSearch)
                .extracting(FitRow::status)
                .containsOnly(FitStatus.COMPLETE);
    }

    @Test
    void ownerRunsFourFitsUntilItsChunksFit() {
        source.setChunkMemoryBytes(1500 * Double.BYTES);
        createTable("small", 1000);
        source.pauseTable("load");
        source.pauseTable("small");
        long slowId = submitSearch("load", "(1..3,0,0..1)");
        await().atMost(TIMEOUT).until(() -> source.getOpenCount() == 1 + 6);

        long limitedId =
                fits.submitSearch(createRequest(fixture.createUser("other"), "small", "value", "(1..4,0,0..2)"));

        // Each series counts once, and once more for each fit that runs.
        await().atMost(TIMEOUT).until(() -> source.getOpenCount() == 1 + 6 + 1 + 4);
        source.resumeTable("load");
        assertThat(waitForSearch(slowId)).extracting(FitRow::status).containsOnly(FitStatus.COMPLETE);
        await().atMost(TIMEOUT).until(() -> source.getOpenCount() == 1 + 12);
        source.resumeTable("small");
        assertThat(waitForSearch(limitedId))
                .extracting(FitRow::status)
                .hasSize(12)
                .containsOnly(FitStatus.COMPLETE);
        assertThat(source.countOpenings("small")).isEqualTo(1);
    }

    @Test
    void limitedSearchEndsWhileAnotherOwnerHoldsTheMemory() {
        source.setChunkMemoryBytes(1500 * Double.BYTES);
        createTable("small", 1000);
        source.pauseTable("load");
        long slowId = submitSearch("load", "(1..3,0,0..1)");

        long limitedId =
                fits.submitSearch(createRequest(fixture.createUser("other"), "small", "value", "(1..4,0,0..2)"));

        assertThat(waitForSearch(limitedId))
                .extracting(FitRow::status)
                .hasSize(12)
                .containsOnly(FitStatus.COMPLETE);
        assertThat(fits.getSearchFits(slowId)).extracting(FitRow::status).containsOnly(FitStatus.RUNNING);
    }

    @Test
    void shortSeriesOvertakesAFullQueueOfLongOnes() {
        List<Long> searchIds = new ArrayList<>();
        for (String table : List.of("long1", "long2", "long3")) {
            UserIdentity owner = fixture.createUser("owner of " + table);
            createTable(table, 1_000_000_000);
            source.blockTable(table);
            IntStream.range(0, 25)
                    .forEach(_ ->
                            searchIds.add(fits.submitSearch(createRequest(owner, table, "value", "(0..1,0..1,0)"))));
        }

        assertThat(waitForSearch(submitSearch("load", "(1,0,0)")).getFirst().status())
                .isEqualTo(FitStatus.COMPLETE);

        waitForPhase(searchIds.getLast(), "queued");
        source.unblockTables();
        assertThat(searchIds)
                .flatMap(this::waitForSearch)
                .extracting(FitRow::status)
                .hasSize(300)
                .containsOnly(FitStatus.COMPLETE);
    }

    @Test
    void analysisCallsSelectTheRightRows() {
        FittedModel model = waitForSearch(submitSearch("load", "(1,0,1)"))
                .getFirst()
                .result()
                .model();
        fixture.appendRows("load", 1000, 1499);
        TimedSeries allRows = LocalSeriesSource.createTimedSeries(1500);
        Backtest backtest = new Backtest(10, 50, 0.8, 7);

        assertThat(fits.forecast(ADMINISTRATOR, 1, 5, 0.9, true, null, _ -> {}))
                .isEqualTo(new Forecast(
                        ColumnType.BIGINT,
                        1499,
                        ROW_INDEX_GRID,
                        null,
                        Forecaster.forecastFromEnd(model, allRows, 5, 0.9).steps()));
        assertThat(fits.runBacktest(ADMINISTRATOR, 1, backtest, null, _ -> {}))
                .isEqualTo(backtest.run(model, allRows, 1000, VarianceMode.RECENT));
        assertThat(fits.computeResidualCorrelogram(ADMINISTRATOR, 1, 10))
                .isEqualTo(Correlogram.ofResiduals(model, LocalSeriesSource.createSeries(1000), 10));
        assertThat(fits.computeSeriesCorrelogram(createRequest(ADMINISTRATOR, "load", "value", "(0,1,0)"), 10, _ -> {}))
                .isEqualTo(Correlogram.ofSeries(allRows, Order.of(0, 1, 0), 10));
        assertRefused(
                ErrorCode.INVALID_SERIES,
                "needs 510 rows",
                () -> fits.runBacktest(ADMINISTRATOR, 1, new Backtest(10, 51, 0.8, 0), null, _ -> {}));
        await().atMost(TIMEOUT).until(() -> catalog.read().getOpenTransactions().isEmpty());
    }

    @Test
    void analysisOfAModelCountsAgainstItsCaller() {
        waitForSearch(submitSearch("load", "(1,0,1)"));
        fixture.appendRows("load", 1000, 1499);
        UserIdentity caller = new UserIdentity("bob", 7);
        source.takeUsers();

        fits.forecast(caller, 1, 5, 0.9, true, null, _ -> {});
        fits.runBacktest(caller, 1, new Backtest(10, 50, 0.8, 7), null, _ -> {});
        fits.computeResidualCorrelogram(caller, 1, 10);

        assertThat(source.takeUsers()).containsExactly(caller);
    }

    @Test
    void concurrentBacktestsFinishWithMemoryForOneSeries() {
        waitForSearch(submitSearch("load", "(1,0,1)"));
        fixture.appendRows("load", 1000, 1499);
        Backtest backtest = new Backtest(10, 50, 0.8, 7);
        var expected = fits.runBacktest(ADMINISTRATOR, 1, backtest, null, _ -> {});
        source.limitOpenSeries(1);

        assertThat(TaskGroup.mapConcurrently(
                        Collections.nCopies(8, backtest),
                        options -> fits.runBacktest(ADMINISTRATOR, 1, options, null, _ -> {})))
                .hasSize(8)
                .containsOnly(expected);
    }

    private static SearchRequest createRequest(
            UserIdentity owner, String tableName, String valueColumn, String orders) {
        OptionContext context = new OptionContext(() -> ColumnType.BIGINT, ZoneOffset.UTC);
        return new SearchRequest(owner, tableName, valueColumn, orders, OptionValues.parse(Map.of(), context));
    }

    private static SearchRequest createRequestWithOptions(long lastKey) {
        return createRequest(ADMINISTRATOR, "load", "value", "(1,0,0); (2,0,0)")
                .withArgument(SearchOptions.TIME_FROM, 0L)
                .withArgument(SearchOptions.TIME_TO, lastKey)
                .withArgument(SearchOptions.ON_DUPLICATE, OnDuplicate.MAX)
                .withArgument(SearchOptions.ON_GAP, OnGap.INTERPOLATE)
                .withArgument(SearchOptions.REQUEST_ID, "request")
                .withArgument(SearchOptions.INCLUDE_MEAN, false)
                .withArgument(SearchOptions.INITIAL_VALUES, FitOptions.InitialValues.ZERO);
    }

    private SearchDefinition getDefinition(String orders) {
        long searchId = submitSearch("load", orders);
        waitForSearch(searchId);
        return catalog.read().getSearch(searchId).definition();
    }

    /** Stores a search without resolved options whose first fit is {@code completeFit}, and returns its last fit. */
    private FitRow resumeLegacySearch(SearchDefinition definition, StoredFit completeFit) {
        source.blockTable("load");
        long searchId = catalog.execute(CatalogCommands.submitSearch(
                definition.toBuilder().clearResolvedOnGap().build()));
        catalog.execute(CatalogCommands.finishFits(List.of(FitOutcome.newBuilder()
                .setFitId(catalog.read().getSearch(searchId).firstFitId())
                .setResult(completeFit.toByteString())
                .build())));
        catalog.recoverFrom(catalog.getLocalState());
        catalog.startNewEpoch();
        source.unblockTables();
        return waitForSearch(searchId).getLast();
    }

    private void createTable(String name, long rowCount) {
        fixture.createTable(ADMINISTRATOR, name);
        fixture.appendRows(name, 0, rowCount - 1);
    }

    private long submitSearch(String tableName, String orders) {
        return fits.submitSearch(createRequest(ADMINISTRATOR, tableName, "value", orders));
    }

    private List<FitRow> waitForSearch(long searchId) {
        return fits.waitForSearch(searchId, _ -> {});
    }

    private void waitForPhase(long searchId, String expectedPhase) {
        await().atMost(TIMEOUT)
                .until(() -> fits.getSearchFits(searchId).getFirst().phase(), expectedPhase::equals);
    }
}
