package io.arimadb.testing.history;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.FitListener;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.plan.PreparedSeries;
import io.arimadb.model.readings.OnGap;
import io.arimadb.testing.history.FaultySeries.MergeFault;
import io.arimadb.testing.history.Violation.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plants one fault at a time in a small history, whose models come from the real chunked estimator. */
class HistoryCheckerTest {
    private static final String TABLE = "load";
    private static final String REQUEST_ID = "request";
    private static final long SEARCH_ID = 1;
    private static final long FIT_ID = 2;
    private static final int CHUNK_COUNT = 40;
    private static final Interval BEFORE_SUBMISSION = new Interval(10, 20);
    private static final Interval SUBMISSION = new Interval(30, 40);
    private static final Interval AFTER_SUBMISSION = new Interval(50, 60);
    private static final Interval FIRST_READ = new Interval(70, 80);
    private static final Interval SECOND_READ = new Interval(90, 100);

    private SearchSpec spec = new SearchSpec("(2,1,1)", 0, OnGap.IGNORE, false);
    private boolean sharesEstimator = true;
    private final Change load =
            new WorkloadTable(TABLE, 4000, new SplittableRandom(1)).createInitialChange(new SplittableRandom(2));
    private final Change correction =
            new Change(2, Change.Kind.CORRECTION, 500, ImmutableDoubleArray.of(getLoadedValue(500) + 0.1));
    private final Change append =
            new Change(3, Change.Kind.APPEND, 4000, ImmutableDoubleArray.of(getLoadedValue(3999)));
    private final List<Event> events =
            new ArrayList<>(List.of(new Event.Write(TABLE, new Interval(0, 1), load, Outcome.ACKNOWLEDGED)));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsFitWithOrWithoutConcurrentWrite(boolean isIncluded) {
        addWrite(SUBMISSION, correction, Outcome.ACKNOWLEDGED);
        addSearch(isIncluded ? fitChanges(load, correction) : fitChanges(load));
        addScan(FIRST_READ, load, correction);
        assertThat(findViolations()).isEmpty();
    }

    @Test
    void acceptsUnknownWriteThatCommitsAfterItsTimeout() {
        addWrite(BEFORE_SUBMISSION, append, Outcome.UNKNOWN);
        addSearch(fitChanges(load));
        addScan(FIRST_READ, load);
        addScan(SECOND_READ, load, append);
        assertThat(findViolations()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void detectsMergeFault(MergeFault fault) {
        addSearch(fitRows(Rows.applyChanges(List.of(load)), fault));
        assertThat(findViolations()).containsExactly(Kind.WRONG_MODEL);
    }

    @Test
    void detectsPassWithMissingChunk() {
        addSearch(fitChanges(load));
        events.add(new Event.Pass(TABLE, FIT_ID, CHUNK_COUNT - 1, 3900));
        assertThat(findViolations()).containsExactly(Kind.WRONG_PASS);
    }

    @ParameterizedTest
    @CsvSource({"3997, true", "3999, true", "4001, true", "3900, false", "4001, false"})
    void detectsPassThatMiscountsBridgedRows(int wrongRowCount, boolean isSameVersion) {
        sharesEstimator = isSameVersion;
        spec = new SearchSpec(spec.orders(), 0, null, false);
        Change deletion =
                new Change(2, Change.Kind.DELETE, 500, ImmutableDoubleArray.of(Double.NaN, Double.NaN, Double.NaN));
        addWrite(BEFORE_SUBMISSION, deletion, Outcome.ACKNOWLEDGED);
        addSearch(fitChanges(load, deletion));
        events.add(new Event.Pass(TABLE, FIT_ID, CHUNK_COUNT, 4000));
        assertThat(findViolations()).isEmpty();
        events.add(new Event.Pass(TABLE, FIT_ID, CHUNK_COUNT, wrongRowCount));
        assertThat(findViolations()).containsExactly(Kind.WRONG_PASS);
    }

    @Test
    void detectsOutdatedChunkCopy() {
        addWrite(BEFORE_SUBMISSION, correction, Outcome.ACKNOWLEDGED);
        addSearch(fitChanges(load));
        assertThat(findViolations()).containsExactly(Kind.WRONG_MODEL);
    }

    @Test
    void detectsLaterWriteInFit() {
        addWrite(AFTER_SUBMISSION, correction, Outcome.ACKNOWLEDGED);
        addSearch(fitChanges(load, correction));
        assertThat(findViolations()).containsExactly(Kind.WRONG_MODEL);
    }

    @ParameterizedTest
    @EnumSource(names = {"ABORTED", "UNKNOWN"})
    void detectsUncommittedWriteInFit(Outcome outcome) {
        addWrite(BEFORE_SUBMISSION, append, outcome);
        addSearch(fitChanges(load, append));
        addScan(FIRST_READ, load);
        assertThat(findViolations()).containsExactly(Kind.WRONG_MODEL);
    }

    @Test
    void detectsSnapshotThatSkipsEarlierOfTwoWrites() {
        addWrite(new Interval(31, 32), correction, Outcome.ACKNOWLEDGED);
        addWrite(new Interval(33, 34), append, Outcome.ACKNOWLEDGED);
        addSearch(fitChanges(load, append));
        assertThat(findViolations()).containsExactly(Kind.WRONG_MODEL);
    }

    @Test
    void detectsDifferenceInLastBit() {
        ObservedFit fit = fitChanges(load);
        fit.columns().computeIfPresent("log_likelihood", (_, value) -> List.of(Math.nextUp(value.getFirst())));
        addSearch(fit);
        assertThat(findViolations()).containsExactly(Kind.NONDETERMINISTIC_MODEL);
    }

    @Test
    void detectsModelPublishedWhileRunning() {
        ObservedFit fit = fitChanges(load);
        addSearch(fit);
        addPoll(AFTER_SUBMISSION, createFit("running", fit.columns()));
        assertThat(findViolations()).containsExactly(Kind.PARTIAL_MODEL);
    }

    @Test
    void detectsModelPublishedBeforeItIsDurable() {
        addSearch(fitChanges(load));
        addPoll(SECOND_READ, createFit("running", Map.of()));
        assertThat(findViolations()).containsExactly(Kind.LOST_FIT);
    }

    @Test
    void detectsLostSearch() {
        addSearch(fitChanges(load));
        addPoll(SECOND_READ);
        assertThat(findViolations()).containsExactly(Kind.LOST_FIT);
    }

    @Test
    void detectsSecondSearchWithSameRequestId() {
        addSearch(fitChanges(load));
        addPoll(AFTER_SUBMISSION, new ObservedFit(SEARCH_ID + 1, FIT_ID + 1, spec.orders(), "running", null, Map.of()));
        assertThat(findViolations()).containsExactly(Kind.DUPLICATE_SEARCH);
    }

    @Test
    void detectsFitThatNeverFinishes() {
        addSearch(createFit("running", Map.of()));
        assertThat(findViolations()).containsExactly(Kind.NO_PROGRESS);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void detectsFitThatFailsWhereSequentialFitSucceeds(boolean isSameVersion) {
        sharesEstimator = isSameVersion;
        addSearch(createFit("failed", Map.of()));
        assertThat(findViolations()).containsExactly(Kind.WRONG_MODEL);
    }

    @Test
    void detectsLostWrite() {
        addWrite(BEFORE_SUBMISSION, append, Outcome.ACKNOWLEDGED);
        addScan(FIRST_READ, load);
        assertThat(findViolations()).containsExactly(Kind.LOST_WRITE);
    }

    @Test
    void detectsUnknownWriteThatDisappears() {
        addWrite(BEFORE_SUBMISSION, append, Outcome.UNKNOWN);
        addScan(FIRST_READ, load, append);
        addScan(SECOND_READ, load);
        assertThat(findViolations()).containsExactly(Kind.LOST_WRITE);
    }

    @Test
    void detectsAbortedWriteInScan() {
        addWrite(BEFORE_SUBMISSION, append, Outcome.ABORTED);
        addScan(FIRST_READ, load, append);
        assertThat(findViolations()).containsExactly(Kind.UNCOMMITTED_READ);
    }

    @Test
    void detectsCorrectionWithoutItsInsert() {
        addWrite(BEFORE_SUBMISSION, correction, Outcome.ACKNOWLEDGED);
        addScan(
                FIRST_READ,
                load,
                new Change(correction.id(), Change.Kind.DELETE, 500, ImmutableDoubleArray.of(Double.NaN)));
        assertThat(findViolations()).containsExactly(Kind.WRONG_ROWS);
    }

    @Test
    void detectsSettlementThatLacksOneOfItsDays() {
        List<Change.Run> days = IntStream.of(120, 1800, 3600)
                .mapToObj(key -> new Change.Run(key, ImmutableDoubleArray.of(getLoadedValue(key) + 0.1)))
                .toList();
        Change settlement = new Change(2, Change.Kind.CORRECTION, days);
        Change partial = new Change(2, Change.Kind.CORRECTION, days.subList(0, 2));
        addWrite(BEFORE_SUBMISSION, settlement, Outcome.ACKNOWLEDGED);
        addScan(FIRST_READ, load, settlement);
        assertThat(findViolations()).isEmpty();
        addSearch(fitChanges(load, partial));
        addScan(SECOND_READ, load, partial);
        assertThat(findViolations()).containsExactlyInAnyOrder(Kind.WRONG_MODEL, Kind.WRONG_ROWS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void detectsLateRowThatAnOlderTombstoneHides(boolean isHidden) {
        Change deletion = new Change(2, Change.Kind.DELETE, 500, ImmutableDoubleArray.of(Double.NaN, Double.NaN));
        Change lateRow = new Change(3, Change.Kind.LATE_ROWS, 501, ImmutableDoubleArray.of(getLoadedValue(501)));
        addWrite(new Interval(2, 3), deletion, Outcome.ACKNOWLEDGED);
        addWrite(BEFORE_SUBMISSION, lateRow, Outcome.ACKNOWLEDGED);
        addSearch(isHidden ? fitChanges(load, deletion) : fitChanges(load, deletion, lateRow));
        assertThat(findViolations()).isEqualTo(isHidden ? List.of(Kind.WRONG_MODEL) : List.of());
    }

    @Test
    void detectsLostTableAndInternalError() {
        events.add(new Event.Failure(TABLE, FIRST_READ, SqlStates.UNDEFINED_TABLE, "no table"));
        events.add(new Event.Failure(TABLE, SECOND_READ, "XX000", "internal error"));
        assertThat(findViolations()).containsExactly(Kind.LOST_WRITE, Kind.UNEXPECTED_ERROR);
    }

    @Test
    void detectsScanAfterDrop() {
        events.add(new Event.Drop(TABLE, BEFORE_SUBMISSION, Outcome.ACKNOWLEDGED));
        addScan(FIRST_READ, load);
        assertThat(findViolations()).containsExactly(Kind.LOST_WRITE);
    }

    @Test
    void detectsDeletionThatDiffersFromSelection() {
        events.add(new Event.Deletion(TABLE, "ts < 3", Set.of(1L, 2L), Set.of(1L, 2L), 2));
        assertThat(findViolations()).isEmpty();
        events.add(new Event.Deletion(TABLE, "ts < 3", Set.of(1L, 2L), Set.of(1L, 3L), 2));
        events.add(new Event.Deletion(TABLE, "ts < 3", Set.of(1L, 2L), Set.of(1L, 2L), 1));
        assertThat(findViolations()).containsExactly(Kind.WRONG_DELETION, Kind.WRONG_DELETION);
    }

    @Test
    void detectsFullDiskErrorWithoutFullDisk() {
        events.add(new Event.FullDisk(FIRST_READ));
        events.add(new Event.Failure(TABLE, FIRST_READ, SqlStates.DISK_FULL, "no space"));
        assertThat(findViolations()).isEmpty();
        events.add(new Event.Failure(TABLE, SECOND_READ, SqlStates.DISK_FULL, "no space"));
        assertThat(findViolations()).containsExactly(Kind.UNEXPECTED_ERROR);
    }

    private List<Kind> findViolations() {
        Reference reference = new Reference() {
            @Override
            public List<ObservedFit> runSearch(Rows rows, SearchSpec searchSpec) {
                return List.of(fitRows(rows, MergeFault.NONE));
            }

            @Override
            public boolean sharesEstimator() {
                return sharesEstimator;
            }
        };
        return HistoryChecker.checkHistory(new History(events), reference).violations().stream()
                .map(Violation::kind)
                .toList();
    }

    private double getLoadedValue(int key) {
        return load.runs().getFirst().values().get(key);
    }

    private void addWrite(Interval interval, Change change, Outcome outcome) {
        events.add(new Event.Write(TABLE, interval, change, outcome));
    }

    private void addScan(Interval interval, Change... changes) {
        Rows rows = Rows.applyChanges(List.of(changes));
        events.add(new Event.Scan(
                TABLE,
                interval,
                Stream.of(changes).map(Change::id).collect(toSet()),
                rows.getCount(),
                rows.computeChecksum()));
    }

    private void addSearch(ObservedFit fit) {
        events.add(new Event.Submission(TABLE, SUBMISSION, REQUEST_ID, SEARCH_ID, spec));
        addPoll(FIRST_READ, fit);
    }

    private void addPoll(Interval interval, ObservedFit... fits) {
        events.add(new Event.Poll(TABLE, interval, REQUEST_ID, List.of(fits)));
    }

    private ObservedFit fitChanges(Change... changes) {
        return fitRows(Rows.applyChanges(List.of(changes)), MergeFault.NONE);
    }

    private ObservedFit fitRows(Rows rows, MergeFault fault) {
        Order order = Order.parse(spec.orders());
        PreparedSeries series = spec.selectSeries(rows, order);
        FittedModel model = series.plan()
                .adjustRowCount(Estimator.fit(
                        new FaultySeries(series.rows(), CHUNK_COUNT, fault),
                        order,
                        spec.getFitOptions(),
                        FitListener.NONE));
        Map<String, List<Double>> columns = new HashMap<>();
        ObservedFit.REQUIRED_COLUMNS.forEach(name -> columns.put(name, List.of(0.0)));
        columns.put("ar_params", Doubles.asList(model.getArCoefficients(0)));
        columns.put("ma_params", Doubles.asList(model.getMaCoefficients(0)));
        columns.put("residual_variance", List.of(model.getResidualVariance()));
        columns.put("log_likelihood", List.of(model.getLogLikelihood()));
        columns.put("row_count", List.of((double) model.rowCount()));
        columns.put("gap_count", List.of((double) series.gapCount()));
        columns.put("chunk_count", List.of((double) CHUNK_COUNT));
        return createFit("complete", columns);
    }

    private ObservedFit createFit(String status, Map<String, List<Double>> columns) {
        return new ObservedFit(SEARCH_ID, FIT_ID, spec.orders(), status, null, columns);
    }
}
