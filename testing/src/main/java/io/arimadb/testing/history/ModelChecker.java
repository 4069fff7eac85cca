package io.arimadb.testing.history;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Doubles;
import io.arimadb.common.ArimadbException;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.estimator.SequentialSeries;
import io.arimadb.model.plan.PreparedSeries;
import io.arimadb.model.readings.OnGap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Checks that one snapshot, among those that real-time order allows, explains all fits of a search: within the tolerance
 * of the sequential fit, and bit for bit by a run without faults.
 */
record ModelChecker(Event.Submission search, List<ObservedFit> fits, List<Event.Pass> passes) {
    private static final double MAX_RELATIVE_ERROR = 1e-6;

    Optional<Violation> checkModels(CommitTimes commitTimes, Reference reference) {
        Violation violation = Violation.Kind.WRONG_MODEL.createViolation(
                "no possible snapshot has the row_count %s of %s",
                fits.stream().map(fit -> fit.getCount("row_count")).toList(), search);
        Iterator<Set<Integer>> snapshots =
                commitTimes.listSnapshots(search.interval()).iterator();
        while (snapshots.hasNext()) {
            List<Change> changes = commitTimes.getChanges(snapshots.next());
            long rowCount = countRows(changes);
            if (fits.stream().anyMatch(fit -> fit.isComplete() && fit.getCount("row_count") != rowCount)) {
                continue;
            }
            Rows rows = Rows.applyChanges(changes);
            Optional<String> difference = fits.stream()
                    // With an explicit gap policy, no version may fail a fit that this one completes.
                    .filter(fit -> reference.sharesEstimator()
                            || (!fit.isComplete() && search.spec().onGap() != null))
                    .flatMap(fit -> compareWithSequentialFit(fit, rows).stream())
                    .findFirst();
            if (difference.isEmpty()) {
                difference = compareBits(reference.runSearch(rows, search.spec()));
                if (difference.isEmpty()) {
                    return checkBridgedPasses(rows, reference);
                }
                violation = Violation.Kind.NONDETERMINISTIC_MODEL.createViolation("%s; %s", difference.get(), search);
            } else if (violation.kind() == Violation.Kind.WRONG_MODEL) {
                violation = Violation.Kind.WRONG_MODEL.createViolation(
                        "no possible snapshot explains %s; on the last one, %s", search, difference.get());
            }
        }
        return Optional.of(violation);
    }

    /** Another version may not bridge gaps by default, and then its passes must have the fit's own row count. */
    private Optional<Violation> checkBridgedPasses(Rows rows, Reference reference) {
        for (ObservedFit fit : fits) {
            if (search.spec().bridgesGaps(fit)) {
                int rowCount = search.spec()
                        .selectSeries(rows, Order.parse(fit.model()))
                        .values()
                        .length;
                for (Event.Pass pass : passes) {
                    boolean isUnbridged = !reference.sharesEstimator() && pass.rowCount() == fit.getCount("row_count");
                    if (pass.fitId() == fit.fitId() && pass.rowCount() != rowCount && !isUnbridged) {
                        return Optional.of(Violation.Kind.WRONG_PASS.createViolation(
                                "%s has %d rows with its bridges, but %s", fit, rowCount, pass));
                    }
                }
            }
        }
        return Optional.empty();
    }

    /** Rejects most snapshots without building their rows. */
    private long countRows(List<Change> changes) {
        RangeSet<Long> keys = TreeRangeSet.create();
        changes.stream().sorted(Comparator.comparingInt(Change::id)).forEach(change -> {
            for (Change.Run run : change.runs()) {
                Range<Long> range = Range.closedOpen((long) run.firstKey(), (long) run.getEndKey());
                if (change.kind() == Change.Kind.DELETE) {
                    keys.remove(range);
                } else {
                    keys.add(range);
                }
            }
        });
        keys.remove(Range.lessThan(search.spec().firstKey()));
        if (search.spec().onGap() == OnGap.INTERPOLATE && !keys.isEmpty()) {
            keys.add(keys.span());
        }
        return keys.asRanges().stream()
                .mapToLong(range -> range.upperEndpoint() - range.lowerEndpoint())
                .sum();
    }

    /** Returns a description of the difference. A fit may fail only where the sequential fit does. */
    private Optional<String> compareWithSequentialFit(ObservedFit fit, Rows rows) {
        Order order = Order.parse(fit.model());
        PreparedSeries series;
        FittedModel model;
        try {
            series = search.spec().selectSeries(rows, order);
            model = new SequentialSeries(
                            series, rows.findChunks(), search.spec().getFitOptions())
                    .fitOrder(order);
        } catch (ArimadbException e) {
            return fit.isComplete()
                    ? Optional.of("%s exists, but %s".formatted(fit, e.getMessage()))
                    : Optional.empty();
        }
        double[] expected = Doubles.concat(
                model.coefficients(), new double[] {model.getResidualVariance(), model.getLogLikelihood()});
        double[] actual = fit.getEstimates();
        boolean matches = fit.getCount("gap_count") == series.gapCount()
                && actual.length == expected.length
                && IntStream.range(0, actual.length)
                        .allMatch(i -> Math.abs(actual[i] - expected[i]) <= MAX_RELATIVE_ERROR * Math.abs(expected[i]));
        return matches
                ? Optional.empty()
                : Optional.of("%s has %s and %d gaps, but the sequential fit has %s and %d gaps"
                        .formatted(
                                fit,
                                Arrays.toString(actual),
                                fit.getCount("gap_count"),
                                Arrays.toString(expected),
                                series.gapCount()));
    }

    private Optional<String> compareBits(List<ObservedFit> referenceFits) {
        for (ObservedFit fit : fits) {
            List<Map<String, List<Double>>> expected = referenceFits.stream()
                    .filter(other -> other.model().equals(fit.model()))
                    .map(ObservedFit::columns)
                    .toList();
            if (!expected.equals(List.of(fit.columns()))) {
                return Optional.of(
                        "%s has %s, but the run without faults has %s".formatted(fit, fit.columns(), expected));
            }
        }
        return Optional.empty();
    }
}
