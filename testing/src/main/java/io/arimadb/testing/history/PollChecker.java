package io.arimadb.testing.history;

import static java.util.stream.Collectors.toSet;

import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Checks what the replies about one search say over time. */
record PollChecker(History table, Event.Submission search, Consumer<Violation> reporter) {
    /** Returns the fits that were ever reported as finished. */
    List<ObservedFit> checkPolls() {
        Set<String> models = OrderList.parse(search.spec().orders()).stream()
                .map(Order::toString)
                .collect(toSet());
        Map<String, ObservedFit> finishedFits = new TreeMap<>();
        Map<String, Long> finishTimes = new HashMap<>();
        for (Event.Poll poll : table.getPolls(search)) {
            checkIdentity(poll, models);
            for (ObservedFit fit : poll.fits()) {
                checkColumns(fit);
                if (!fit.isRunning()) {
                    finishedFits.putIfAbsent(fit.model(), fit);
                    finishTimes.merge(fit.model(), poll.interval().end(), Math::min);
                }
                boolean isFinal = !fit.isRunning()
                        || finishTimes.getOrDefault(fit.model(), Interval.NEVER)
                                < poll.interval().start();
                if (isFinal && !fit.equals(finishedFits.get(fit.model()))) {
                    reporter.accept(Violation.Kind.LOST_FIT.createViolation(
                            "%s, read during %s, differs from the earlier %s",
                            fit, poll.interval(), finishedFits.get(fit.model())));
                }
            }
        }
        if (!finishedFits.keySet().containsAll(models)) {
            reporter.accept(Violation.Kind.NO_PROGRESS.createViolation("%s was never seen finished", search));
        }
        finishedFits.values().stream().filter(ObservedFit::isComplete).forEach(this::checkPasses);
        return List.copyOf(finishedFits.values());
    }

    private void checkIdentity(Event.Poll poll, Set<String> models) {
        if (poll.fits().stream().anyMatch(fit -> fit.searchId() != search.searchId())) {
            reporter.accept(Violation.Kind.DUPLICATE_SEARCH.createViolation("%s also has %s", search, poll.fits()));
        } else if (poll.fits().size() != models.size()) {
            reporter.accept(Violation.Kind.LOST_FIT.createViolation(
                    "%s had the fits %s during %s", search, poll.fits(), poll.interval()));
        }
    }

    private void checkColumns(ObservedFit fit) {
        if (fit.isComplete()
                ? !fit.columns().keySet().containsAll(ObservedFit.REQUIRED_COLUMNS)
                : !fit.columns().isEmpty()) {
            reporter.accept(Violation.Kind.PARTIAL_MODEL.createViolation("%s has the columns %s", fit, fit.columns()));
        }
    }

    /** {@link ModelChecker} checks the rows of a fit that bridges gaps, since they depend on the snapshot. */
    private void checkPasses(ObservedFit fit) {
        for (Event.Pass pass : table.getEvents(Event.Pass.class)) {
            if (pass.fitId() == fit.fitId()
                    && (pass.chunkCount() != fit.getCount("chunk_count")
                            || (!search.spec().bridgesGaps(fit) && pass.rowCount() != fit.getCount("row_count")))) {
                reporter.accept(Violation.Kind.WRONG_PASS.createViolation(
                        "%s has %d chunks and %d rows, but %s",
                        fit, fit.getCount("chunk_count"), fit.getCount("row_count"), pass));
            }
        }
    }
}
