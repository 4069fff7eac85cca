package io.arimadb.testing.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.arimadb.testing.history.Event.KeyedWrite;
import io.arimadb.testing.history.Event.RowKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyedCheckerTest {
    private static final Set<RowKey> KEYS = Set.of(new RowKey(0, 0), new RowKey(1, 0));

    /** Write 3 may have committed, write 4 has not, and writes 5 and 6 are concurrent with the scans. */
    private static final List<KeyedWrite> WRITES = List.of(
            createWrite(1, KeyedWrite.Kind.INSERT, Outcome.ACKNOWLEDGED, 1),
            createWrite(2, KeyedWrite.Kind.UPSERT, Outcome.ACKNOWLEDGED, 1),
            createWrite(3, KeyedWrite.Kind.UPSERT, Outcome.UNKNOWN, 1),
            createWrite(4, KeyedWrite.Kind.UPDATE, Outcome.ABORTED, 1),
            createWrite(5, KeyedWrite.Kind.UPDATE, Outcome.ACKNOWLEDGED, 100),
            createWrite(6, KeyedWrite.Kind.DO_NOTHING, Outcome.UNKNOWN, 100));

    /** A scan is a list of rows, each a meter and its writes. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0 1 2, 1 1 2         | 0 1 2 3 5, 1 1 2 3 5 |
            0 1 2, 1 1 2, 1 1 2  | 0 1 2, 1 1 2         | DUPLICATE_KEY
            0 1, 1 1             | 0 1 2, 1 1 2         | LOST_WRITE
            0 1 2, 1 1 2         | 0 1 2 3, 1 1 2       | LOST_WRITE
            0 1 2, 1 1 2         | 0 1 2 5, 1 1 2       | LOST_WRITE
            0 1 2 3, 1 1 2 3     | 0 1 2, 1 1 2         | LOST_WRITE
            0 1 2, 1 1 2         | 0 1 2 4, 1 1 2 4     | UNCOMMITTED_READ
            0 2 1, 1 2 1         | 0 2 1, 1 2 1         | WRONG_ROWS
            0 1 2, 1 1 2         | 0 1 2 6, 1 1 2 6     | WRONG_ROWS
            """)
    void findsPlantedFault(String firstScan, String secondScan, Violation.Kind expectedKind) {
        List<Event> events = new ArrayList<>(WRITES);
        events.add(parseScan(firstScan, 10));
        events.add(parseScan(secondScan, 20));

        assertThat(findViolations(events)).isEqualTo(expectedKind == null ? Set.of() : Set.of(expectedKind));
    }

    @Test
    void refusalNeedsAnotherWriteOfTheKey() {
        var refused = new KeyedWrite(
                "t", new Interval(5, 6), 7, KeyedWrite.Kind.INSERT, KEYS, Outcome.ABORTED, KeyedWrite.DUPLICATE_KEY);

        assertThat(findViolations(List.of(refused, WRITES.getFirst()))).isEmpty();
        assertThat(findViolations(List.of(refused))).containsExactly(Violation.Kind.UNEXPECTED_ERROR);
    }

    private static Set<Violation.Kind> findViolations(List<? extends Event> events) {
        Set<Violation.Kind> kinds = new HashSet<>();
        new KeyedChecker(new History(events), violation -> kinds.add(violation.kind())).checkHistory();
        return kinds;
    }

    private static KeyedWrite createWrite(int id, KeyedWrite.Kind kind, Outcome outcome, long end) {
        return new KeyedWrite("t", new Interval(0, end), id, kind, KEYS, outcome, KEYS.size());
    }

    private static Event.KeyedScan parseScan(String text, long time) {
        return new Event.KeyedScan(
                "t",
                new Interval(time, time),
                Splitter.on(", ")
                        .splitToStream(text)
                        .map(row -> Splitter.on(' ')
                                .splitToStream(row)
                                .map(Integer::valueOf)
                                .toList())
                        .map(numbers ->
                                Map.entry(new RowKey(numbers.getFirst(), 0), numbers.subList(1, numbers.size())))
                        .toList());
    }
}
