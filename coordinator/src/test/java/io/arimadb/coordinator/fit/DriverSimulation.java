package io.arimadb.coordinator.fit;

import static io.arimadb.coordinator.catalog.CatalogFixture.ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogFixture;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.InMemoryCatalog;
import io.arimadb.coordinator.catalog.Search;
import io.arimadb.coordinator.option.OptionContext;
import io.arimadb.coordinator.option.OptionValues;
import io.arimadb.rpc.proto.DriverAssignment;
import io.arimadb.rpc.proto.DriverStatus;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.OutcomeBatch;
import io.arimadb.storage.ColumnType;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the real assigner, router, queue, monitors and catalog on a virtual clock, against simulated drivers. In each tick, the leader
 * runs one round and has at most one call to each driver.
 */
final class DriverSimulation {
    private static final Duration TICK = Duration.ofMillis(250);
    private static final int CALL_TIMEOUT_TICKS = 8;

    /** After this many ticks without workers, a driver fails its search. */
    private static final int WAIT_TIMEOUT_TICKS = 40;

    private static final int FAULT_TICKS = 400;
    private static final int MAX_TICKS = 4000;
    private static final int WORKER_COUNT = 5;
    private static final int TABLE_COUNT = 6;
    private static final int ROW_COUNT = 1000;
    private static final int MAX_TABLES_IN_MEMORY = 4;

    enum Health {
        UP,
        KILLED,
        PAUSED,
        CUT_FROM_LEADER,
        CUT_FROM_WORKERS,
        CUT_FROM_ALL
    }

    /** What the seeds must reach. */
    enum Event {
        REPLAY,
        ADOPTION,
        REFUSED_FAILURE,
        LATE_MODEL
    }

    private final Random random;
    private final InMemoryCatalog catalog = new InMemoryCatalog(1, DriverCluster.CHUNK_ROWS);
    private final List<Driver> drivers;
    private final Set<Event> events = new HashSet<>();
    private final Multiset<Long> startedIds = HashMultiset.create();

    /** The searches that a fault of their driver may restart. */
    private final Set<Long> exposedIds = new HashSet<>();

    private SearchAssigner assigner;
    private int leaderId;
    private long tick;

    private static final class Execution {
        final OutcomeBatch.Entry.Builder entry;
        int remainingTicks;
        int stalledTicks;

        Execution(OutcomeBatch.Entry.Builder entry, int remainingTicks) {
            this.entry = entry;
            this.remainingTicks = remainingTicks;
        }
    }

    private final class Driver {
        final int id;
        final Map<Long, Execution> executions = new TreeMap<>();
        Map<Long, Integer> routes = Map.of();
        Health health = Health.UP;
        DriverMonitor monitor;
        long deadlineTick;

        /** The assignment that it has not answered yet. */
        @Nullable
        DriverAssignment pending;

        Driver(int id) {
            this.id = id;
        }

        boolean reachesLeader() {
            return health == Health.UP || health == Health.CUT_FROM_WORKERS;
        }

        boolean reachesWorkers() {
            return health == Health.UP || health == Health.CUT_FROM_LEADER;
        }
    }

    DriverSimulation(long seed) {
        random = new Random(seed);
        drivers = IntStream.range(0, random.nextBoolean() ? 3 : 5)
                .mapToObj(Driver::new)
                .toList();
        CatalogFixture fixture = new CatalogFixture(catalog);
        for (int index = 0; index < TABLE_COUNT; index++) {
            fixture.createTable(ADMINISTRATOR, "table" + index);
            fixture.appendRows("table" + index, 0, ROW_COUNT - 1);
        }
        electLeader(0);
    }

    /** Throws an {@link AssertionError} if an invariant breaks, and otherwise returns the events that occurred. */
    Set<Event> runTicks() {
        for (; tick < FAULT_TICKS || !catalog.read().getPinnedSnapshots().isEmpty(); tick++) {
            assertThat(tick).as("the tick by which all searches must end").isLessThan(MAX_TICKS);
            if (tick < FAULT_TICKS) {
                injectFaults();
                submitSearches();
            } else {
                drivers.forEach(driver -> driver.health = Health.UP);
            }
            runLeaderRound();
            drivers.forEach(this::advanceSearches);
            drivers.forEach(this::exchangeAssignment);
        }
        for (Search search : catalog.read().getSearches()) {
            assertThat(search.outcomesByFitId().values())
                    .extracting(FitOutcome::getErrorCode)
                    .containsOnly("");
            if (!exposedIds.contains(search.id())) {
                assertThat(startedIds.count(search.id()))
                        .as("starts of search %d", search.id())
                        .isEqualTo(1);
            }
        }
        return events;
    }

    private void injectFaults() {
        Driver driver = drivers.get(random.nextInt(drivers.size()));
        if (driver.health != Health.UP && random.nextInt(12) == 0) {
            driver.health = Health.UP;
        } else if (driver.health == Health.UP && random.nextInt(25) == 0) {
            List<Driver> successors = drivers.stream()
                    .filter(other -> other.health == Health.UP && other.id != driver.id)
                    .toList();
            if (driver.id == leaderId && successors.isEmpty()) {
                return;
            }
            driver.health = Health.values()[random.nextInt(Health.values().length)];
            if (driver.health == Health.KILLED) {
                exposedIds.addAll(driver.executions.keySet());
                driver.executions.clear();
                driver.routes = Map.of();
            }
            if (driver.id == leaderId) {
                electLeader(successors.get(random.nextInt(successors.size())).id);
            }
        }
    }

    private void electLeader(int id) {
        catalog.startNewEpoch();
        leaderId = id;
        assigner = new SearchAssigner(
                id, catalog.getEpoch(), drivers.get(id).routes, new ScriptedShortSearches(), this::getNanos, _ -> {});
        assertThat(assigner.updateSearches(catalog.read())).isEmpty();
        for (Driver driver : drivers) {
            driver.monitor = new DriverMonitor(assigner, driver.id, this::getNanos);
            driver.pending = null;
            if (driver.health == Health.UP && driver.id != id && !driver.executions.isEmpty()) {
                events.add(Event.ADOPTION);
            }
        }
        drivers.forEach(this::exchangeAssignment);
    }

    private void submitSearches() {
        if (random.nextInt(6) == 0) {
            String table = "table" + random.nextInt(TABLE_COUNT);
            OptionValues options =
                    OptionValues.parse(Map.of(), new OptionContext(() -> ColumnType.BIGINT, ZoneOffset.UTC));
            catalog.execute(CatalogCommands.submitSearch(SearchDefinitions.createDefinition(
                    new SearchRequest(ADMINISTRATOR, table, "value", "(0..4,0,0)", options),
                    catalog.read().getTable(table))));
        }
    }

    private void runLeaderRound() {
        CatalogState state = catalog.read();
        assertThat(assigner.updateSearches(state)).isEmpty();
        Set<Long> earlierTableIds = listAssignedTables(state);
        assigner.assignSearches(() -> (long) Double.BYTES * ROW_COUNT * MAX_TABLES_IN_MEMORY);
        assigner.refreshRoutes(List.of());
        // Adoption can exceed the memory, if a driver that the last leader gave up on returns. Admission must not.
        assertThat(listAssignedTables(state))
                .hasSizeLessThanOrEqualTo(Math.max(MAX_TABLES_IN_MEMORY, earlierTableIds.size()));
    }

    private Set<Long> listAssignedTables(CatalogState state) {
        Set<Long> tableIds = new HashSet<>();
        assigner.groupByDriver(List.copyOf(state.getPinnedSnapshots().keySet()))
                .values()
                .forEach(searchId ->
                        tableIds.add(state.getSearch(searchId).definition().getTableId()));
        return tableIds;
    }

    private void exchangeAssignment(Driver driver) {
        if (driver.pending == null) {
            driver.pending = assigner.createAssignment(driver.id);
            driver.deadlineTick = tick + CALL_TIMEOUT_TICKS;
        }
        DriverAssignment assignment = driver.pending;
        if (driver.reachesLeader()) {
            driver.pending = null;
            applyAssignment(driver, assignment);
            driver.monitor.recordStatus(
                    DriverStatus.newBuilder()
                            .setLiveWorkerCount(driver.reachesWorkers() ? WORKER_COUNT : 0)
                            .addAllRunningSearchIds(driver.executions.keySet())
                            .build(),
                    WORKER_COUNT);
        } else if (driver.health == Health.KILLED || tick >= driver.deadlineTick) {
            driver.pending = null;
            driver.monitor.recordFailure(new ArimadbException(ErrorCode.UNAVAILABLE, driver.health.name()));
        }
    }

    private void applyAssignment(Driver driver, DriverAssignment assignment) {
        if (assignment.getIsInquiry()) {
            return;
        }
        driver.routes = assignment.getDriverIdsByTableIdMap();
        driver.executions.keySet().retainAll(assignment.getSearchIdsList());
        for (long searchId : assignment.getSearchIdsList()) {
            if (!driver.executions.containsKey(searchId)
                    && !catalog.read().getSearch(searchId).isFinished()) {
                if (driver.health != Health.UP) {
                    exposedIds.add(searchId);
                }
                if (startedIds.add(searchId, 1) > 0) {
                    events.add(Event.REPLAY);
                }
                driver.executions.put(
                        searchId,
                        new Execution(
                                OutcomeBatch.Entry.newBuilder()
                                        .setSearchId(searchId)
                                        .setPosition(assignment.getPosition()),
                                random.nextInt(1, 40)));
            }
        }
    }

    private void advanceSearches(Driver driver) {
        if (driver.health != Health.UP) {
            exposedIds.addAll(driver.executions.keySet());
        }
        for (Execution execution : new ArrayList<>(driver.executions.values())) {
            if (execution.remainingTicks > 0 && driver.health != Health.PAUSED) {
                execution.stalledTicks = driver.reachesWorkers() ? 0 : execution.stalledTicks + 1;
                execution.remainingTicks -= driver.reachesWorkers() ? 1 : 0;
                if (execution.stalledTicks == WAIT_TIMEOUT_TICKS) {
                    finishExecution(execution, ErrorCode.UNAVAILABLE.name());
                } else if (execution.remainingTicks == 0) {
                    finishExecution(execution, "");
                }
            }
        }
        sendOutcomes(driver);
    }

    private void finishExecution(Execution execution, String errorCode) {
        execution.remainingTicks = 0;
        catalog.read()
                .getSearch(execution.entry.getSearchId())
                .getFitIds()
                .forEach(fitId ->
                        execution.entry.addOutcomesBuilder().setFitId(fitId).setErrorCode(errorCode));
    }

    private void sendOutcomes(Driver driver) {
        for (Execution execution : new ArrayList<>(driver.executions.values())) {
            if (driver.reachesLeader() && execution.entry.getOutcomesCount() > 0) {
                try {
                    commitOutcomes(driver, execution);
                } catch (ArimadbException e) {
                    assertThat(e.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
                }
            }
        }
    }

    private void commitOutcomes(Driver driver, Execution execution) {
        long searchId = execution.entry.getSearchId();
        List<FitOutcome> accepted = assigner.fenceOutcomes(catalog.read(), driver.id, execution.entry.build());
        if (accepted.isEmpty()) {
            events.add(Event.REFUSED_FAILURE);
            driver.executions.remove(searchId);
        } else {
            if (!assigner.groupByDriver(List.of(searchId)).containsKey(driver.id)) {
                events.add(Event.LATE_MODEL);
            }
            catalog.executeAsLeader(catalog.getEpoch(), CatalogCommands.finishFits(accepted));
            execution.entry.clearOutcomes();
        }
    }

    private long getNanos() {
        return tick * TICK.toNanos();
    }
}
