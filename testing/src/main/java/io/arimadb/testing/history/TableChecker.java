package io.arimadb.testing.history;

import com.google.common.collect.Sets;
import java.util.Comparator;
import java.util.Set;
import java.util.function.Consumer;

/** Checks the scans, deletions and errors of one table. */
record TableChecker(History table, CommitTimes commitTimes, Consumer<Violation> reporter) {
    /** Each scan holds all rows of the writes whose markers it saw and no others, and all scans agree on one order. */
    void checkScans() {
        Set<Integer> previousIds = Set.of();
        for (Event.Scan scan : table.getEvents(Event.Scan.class).stream()
                .sorted(Comparator.comparingInt(each -> each.changeIds().size()))
                .toList()) {
            Rows expected = Rows.applyChanges(commitTimes.getChanges(scan.changeIds()));
            if (scan.rowCount() != expected.getCount() || scan.checksum() != expected.computeChecksum()) {
                reporter.accept(Violation.Kind.WRONG_ROWS.createViolation(
                        "the %d rows of %s read during %s differ from the %d rows of the writes that they include",
                        scan.rowCount(), scan.table(), scan.interval(), expected.getCount()));
            }
            if (!scan.changeIds().containsAll(previousIds)) {
                reporter.accept(Violation.Kind.LOST_WRITE.createViolation(
                        "the scan of %s during %s lacks the writes %s, which a scan of fewer writes has",
                        scan.table(), scan.interval(), Sets.difference(previousIds, scan.changeIds())));
            }
            previousIds = scan.changeIds();
        }
    }

    void checkDeletions() {
        for (Event.Deletion deletion : table.getEvents(Event.Deletion.class)) {
            if (!deletion.removedIds().equals(deletion.selectedIds())
                    || deletion.reportedCount() != deletion.removedIds().size()) {
                reporter.accept(Violation.Kind.WRONG_DELETION.createViolation(
                        "with %s, SELECT returned %d rows, but DELETE reported %d and removed %d; the ids %s differ",
                        deletion.condition(),
                        deletion.selectedIds().size(),
                        deletion.reportedCount(),
                        deletion.removedIds().size(),
                        Sets.symmetricDifference(deletion.selectedIds(), deletion.removedIds())));
            }
        }
    }

    /** The table exists until a drop is sent, and never after a drop is acknowledged or its absence is reported. */
    void checkErrorsAndDrops() {
        long earliestDrop = Interval.NEVER;
        long latestDrop = Interval.NEVER;
        for (Event.Drop drop : table.getEvents(Event.Drop.class)) {
            Interval bounds = drop.outcome().getCommitBounds(drop.interval());
            earliestDrop = Math.min(earliestDrop, bounds.start());
            latestDrop = Math.min(latestDrop, bounds.end());
        }
        for (Event.Failure failure : table.getEvents(Event.Failure.class)) {
            if (failure.sqlState().equals(SqlStates.UNDEFINED_TABLE)) {
                latestDrop = Math.min(latestDrop, failure.interval().end());
                if (failure.interval().end() < earliestDrop) {
                    reporter.accept(Violation.Kind.LOST_WRITE.createViolation("no drop precedes %s", failure));
                }
            } else if (!SqlStates.isTransient(failure.sqlState())) {
                reporter.accept(Violation.Kind.UNEXPECTED_ERROR.createViolation("%s", failure));
            }
        }
        for (Event.Scan scan : table.getEvents(Event.Scan.class)) {
            if (scan.interval().start() > latestDrop) {
                reporter.accept(Violation.Kind.LOST_WRITE.createViolation(
                        "%s was read during %s, after its drop", scan.table(), scan.interval()));
            }
        }
    }
}
