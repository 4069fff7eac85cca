package io.arimadb.testing.history;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The result of checking a history; {@code modelCount} counts its complete fits. */
public record Verdict(String operations, long modelCount, List<Violation> violations) {
    private static final int MAX_PRINTED_COUNT_PER_KIND = 3;

    public Verdict withViolations(List<Violation> additions) {
        return new Verdict(
                operations,
                modelCount,
                Stream.concat(violations.stream(), additions.stream()).toList());
    }

    @Override
    public String toString() {
        List<String> lines = new ArrayList<>();
        violations.stream()
                .collect(groupingBy(Violation::kind))
                .values()
                .forEach(group -> group.stream()
                        .limit(MAX_PRINTED_COUNT_PER_KIND)
                        .map(Violation::toString)
                        .forEach(lines::add));
        lines.add(operations);
        lines.add("%s: %d violations; %d models compared"
                .formatted(violations.isEmpty() ? "PASS" : "FAIL", violations.size(), modelCount));
        return String.join("\n", lines);
    }
}
