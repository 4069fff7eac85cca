package io.arimadb.testing.history;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.base.Ascii;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Everything that the clients of one run sent and received. */
public final class History {
    private final List<Event> events;

    History(Collection<? extends Event> events) {
        this.events = List.copyOf(events);
    }

    /** Returns one line with the number of operations of each kind. */
    public String summarizeOperations() {
        return "writes %s, keyed writes %s, drops %d, scans %d, compared deletions %d, searches %d, polls %d, errors by SQLSTATE %s"
                .formatted(
                        countEvents(
                                Event.Write.class,
                                write -> Ascii.toLowerCase(write.outcome().name())),
                        countEvents(
                                Event.KeyedWrite.class,
                                write -> Ascii.toLowerCase(write.outcome().name())),
                        getEvents(Event.Drop.class).size(),
                        getEvents(Event.Scan.class).size(),
                        getEvents(Event.Deletion.class).size(),
                        getEvents(Event.Submission.class).size(),
                        getEvents(Event.Poll.class).size(),
                        countEvents(Event.Failure.class, Event.Failure::sqlState));
    }

    <T extends Event> List<T> getEvents(Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }

    List<History> splitByTable() {
        return events.stream().collect(groupingBy(Event::table)).values().stream()
                .map(History::new)
                .toList();
    }

    /** Returns the polls of one search by start time. */
    List<Event.Poll> getPolls(Event.Submission submission) {
        return getEvents(Event.Poll.class).stream()
                .filter(poll -> poll.requestId().equals(submission.requestId()))
                .sorted(Comparator.comparingLong(poll -> poll.interval().start()))
                .toList();
    }

    private <T extends Event> Map<String, Long> countEvents(Class<T> type, Function<T, String> classifier) {
        return getEvents(type).stream().collect(groupingBy(classifier, TreeMap::new, counting()));
    }
}
