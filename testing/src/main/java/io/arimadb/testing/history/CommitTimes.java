package io.arimadb.testing.history;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Bounds on the commit time of each write to one table. They follow from real-time order alone: a write's own interval,
 * narrowed by the scans that did or did not see it. No version number of the server is used.
 */
final class CommitTimes {
    private record Commit(Change change, Interval bounds) {}

    private final List<Commit> commits = new ArrayList<>();

    /** Reports each write whose bounds are empty. */
    CommitTimes(History table, Consumer<Violation> reporter) {
        List<Event.Scan> scans = table.getEvents(Event.Scan.class);
        for (Event.Write write : table.getEvents(Event.Write.class)) {
            Interval ownBounds = write.outcome().getCommitBounds(write.interval());
            long earliest = ownBounds.start();
            long latest = ownBounds.end();
            for (Event.Scan scan : scans) {
                if (scan.changeIds().contains(write.change().id())) {
                    latest = Math.min(latest, scan.interval().end());
                } else {
                    earliest = Math.max(earliest, scan.interval().start());
                }
            }
            if (earliest > latest) {
                Violation.Kind kind =
                        latest < ownBounds.start() ? Violation.Kind.UNCOMMITTED_READ : Violation.Kind.LOST_WRITE;
                reporter.accept(kind.createViolation(
                        "write %d to %s, %s during %s, was both committed and uncommitted during %s",
                        write.change().id(),
                        write.table(),
                        write.outcome(),
                        write.interval(),
                        new Interval(latest, earliest)));
            }
            commits.add(new Commit(write.change(), earliest > latest ? ownBounds : new Interval(earliest, latest)));
        }
    }

    List<Change> getChanges(Set<Integer> changeIds) {
        return commits.stream()
                .map(Commit::change)
                .filter(change -> changeIds.contains(change.id()))
                .toList();
    }

    /** Returns, lazily, each set of writes that can be exactly the committed ones at some instant of {@code interval}. */
    Stream<Set<Integer>> listSnapshots(Interval interval) {
        // Between these instants, the possible sets only become fewer.
        return LongStream.concat(
                        LongStream.of(interval.start()), commits.stream().mapToLong(commit -> commit.bounds.start()))
                .filter(time -> time >= interval.start() && time <= interval.end())
                .sorted()
                .boxed()
                .flatMap(this::listSnapshotsAt)
                .distinct();
    }

    private Stream<Set<Integer>> listSnapshotsAt(long time) {
        Set<Integer> required = new HashSet<>();
        Set<Integer> optional = new HashSet<>();
        for (Commit commit : commits) {
            if (commit.bounds.start() <= time) {
                (commit.bounds.end() < time ? required : optional).add(commit.change.id());
            }
        }
        return IntStream.rangeClosed(0, optional.size())
                .boxed()
                .flatMap(
                        size -> Streams.stream(Sets.combinations(optional, size).iterator()))
                .map(subset -> Set.copyOf(Sets.union(required, subset)));
    }
}
