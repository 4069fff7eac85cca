package io.arimadb.testing.history;

import io.arimadb.cli.client.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** Tests a history against the promises of docs/promises.md. */
public final class HistoryChecker {
    private static final int MAX_THREAD_COUNT = 8;

    private HistoryChecker() {}

    /**
     * Repeats every search on the cluster at {@code referenceEndpoint}, which should have no faults.
     *
     * @param sharesEstimator false if the servers are of another version, which skips the sequential fits
     */
    public static Verdict checkHistory(History history, Endpoint referenceEndpoint, boolean sharesEstimator) {
        try (ClusterReference reference = new ClusterReference(referenceEndpoint, sharesEstimator)) {
            return checkHistory(history, reference);
        }
    }

    static Verdict checkHistory(History history, Reference reference) {
        Queue<Violation> violations = new ConcurrentLinkedQueue<>();
        history.getEvents(Event.Timeout.class)
                .forEach(timeout -> violations.add(Violation.Kind.NO_PROGRESS.createViolation("%s", timeout)));
        checkFullDiskErrors(history, violations::add);
        List<Runnable> slowChecks = new ArrayList<>();
        long modelCount = 0;
        for (History table : history.splitByTable()) {
            CommitTimes commitTimes = new CommitTimes(table, violations::add);
            TableChecker tableChecker = new TableChecker(table, commitTimes, violations::add);
            tableChecker.checkErrorsAndDrops();
            tableChecker.checkDeletions();
            slowChecks.add(tableChecker::checkScans);
            slowChecks.add(new KeyedChecker(table, violations::add)::checkHistory);
            for (Event.Submission search : table.getEvents(Event.Submission.class)) {
                List<ObservedFit> fits = new PollChecker(table, search, violations::add).checkPolls();
                modelCount += fits.stream().filter(ObservedFit::isComplete).count();
                slowChecks.add(() -> new ModelChecker(search, fits, table.getEvents(Event.Pass.class))
                        .checkModels(commitTimes, reference)
                        .ifPresent(violations::add));
            }
        }
        Concurrently.applyToEach(
                slowChecks, Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()), Runnable::run);
        return new Verdict(history.summarizeOperations(), modelCount, List.copyOf(violations));
    }

    private static void checkFullDiskErrors(History history, Consumer<Violation> reporter) {
        List<Event.FullDisk> fullDisks = history.getEvents(Event.FullDisk.class);
        for (Event.Failure failure : history.getEvents(Event.Failure.class)) {
            if (failure.sqlState().equals(SqlStates.DISK_FULL)
                    && fullDisks.stream().noneMatch(disk -> disk.interval().overlaps(failure.interval()))) {
                reporter.accept(Violation.Kind.UNEXPECTED_ERROR.createViolation("no disk was full during %s", failure));
            }
        }
    }
}
