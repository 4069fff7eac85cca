package io.arimadb.testing.history;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Records what SELECT and DELETE make of the same conditions. The rows and constants lie around a change of the session's
 * UTC offset, where conversions between time types are neither unique nor monotonic.
 */
record DeletionComparison(SqlSession session, TableNames names, RandomGenerator random) {
    private static final int CONDITION_COUNT = 40;
    private static final int STEP_COUNT = 12;
    private static final Duration STEP = Duration.ofMinutes(15);
    private static final List<String> TYPES = List.of("timestamp", "timestamptz", "date");
    private static final List<Transition> TRANSITIONS = List.of(
            new Transition("Australia/Melbourne", LocalDateTime.parse("2024-04-07T02:30"), List.of("+11", "+10")),
            new Transition("Australia/Melbourne", LocalDateTime.parse("2024-10-06T02:30"), List.of("+10", "+11")),
            new Transition("America/Havana", LocalDateTime.parse("2024-11-03T00:30"), List.of("-04", "-05")));

    /** In {@code zone}, the local time {@code time} occurs twice or never. */
    private record Transition(String zone, LocalDateTime time, List<String> offsets) {
        String formatTime(int step) {
            return time.plus(STEP.multipliedBy(step)).toString().replace('T', ' ');
        }
    }

    void compareConditions(Consumer<Event> recorder) {
        for (Transition transition : TRANSITIONS) {
            for (String type : TYPES) {
                session.sendWithRetries("", () -> createTable(transition, type)).ifPresent(table -> {
                    for (int index = 0; index < CONDITION_COUNT; index++) {
                        String condition = createCondition(transition, 1);
                        session.sendWithRetries(table, () -> compareCondition(table, type, transition, condition))
                                .ifPresent(recorder);
                    }
                });
            }
        }
    }

    private String createTable(Transition transition, String type) throws SQLException {
        String table = names.createName();
        String rows = IntStream.range(0, 4 * STEP_COUNT)
                .mapToObj(id -> "('%s%s', %d)"
                        .formatted(
                                transition.formatTime(id / 2 - STEP_COUNT),
                                type.equals("timestamptz")
                                        ? transition.offsets().get(id % 2)
                                        : "",
                                id))
                .collect(joining(","));
        session.executeStatement("BEGIN; CREATE TABLE %1$s (ts %2$s, id bigint); INSERT INTO %1$s VALUES %3$s; COMMIT"
                .formatted(table, type, rows));
        return table;
    }

    private Event.Deletion compareCondition(String table, String type, Transition transition, String condition)
            throws SQLException {
        session.executeStatement("BEGIN; SET LOCAL TIME ZONE '" + transition.zone() + "'");
        Set<Long> allIds = selectIds(table, "true");
        Set<Long> selectedIds = selectIds(table, condition);
        long reportedCount = session.executeUpdate("DELETE FROM " + table + " WHERE " + condition);
        Set<Long> removedIds = Sets.difference(allIds, selectIds(table, "true"));
        session.executeStatement("ROLLBACK");
        return new Event.Deletion(
                table,
                "a %s column in %s and %s".formatted(type, transition.zone(), condition),
                selectedIds,
                removedIds,
                reportedCount);
    }

    private Set<Long> selectIds(String table, String condition) throws SQLException {
        return Set.copyOf(
                session.executeQuery("SELECT id FROM " + table + " WHERE " + condition, row -> row.getLong(1)));
    }

    private String createCondition(Transition transition, int maxDepth) {
        return switch (random.nextInt(maxDepth == 0 ? 5 : 6)) {
            case 0 -> "ts BETWEEN %s AND %s".formatted(createConstant(transition), createConstant(transition));
            case 1 -> "ts IN (%s, %s)".formatted(createConstant(transition), createConstant(transition));
            case 2, 3, 4 ->
                "ts %s %s".formatted(chooseElement(List.of("=", "<", "<=", ">", ">=")), createConstant(transition));
            default ->
                "(%s %s %s)"
                        .formatted(
                                createCondition(transition, maxDepth - 1),
                                chooseElement(List.of("AND", "OR")),
                                createCondition(transition, maxDepth - 1));
        };
    }

    private String createConstant(Transition transition) {
        String time = transition.formatTime(random.nextInt(-STEP_COUNT / 2, STEP_COUNT / 2));
        return switch (random.nextInt(5)) {
            case 0, 1 -> "timestamptz '" + time + chooseElement(transition.offsets()) + "'";
            case 2 -> "timestamp '" + time + "'";
            case 3 -> "date '" + transition.time().toLocalDate() + "'";
            default -> "'" + time + "'";
        };
    }

    private String chooseElement(List<String> candidates) {
        return candidates.get(random.nextInt(candidates.size()));
    }
}
