package io.arimadb.sql.statement;

import io.arimadb.expression.type.ComparisonOperator;
import java.util.List;
import java.util.stream.Stream;

/** The WHERE clause of a DELETE. */
public sealed interface Condition {
    /** {@code columnName operator bound}. */
    record Comparison(String columnName, ComparisonOperator operator, Expression bound) implements Condition {}

    /** An IN list of several values, which are converted to one type before they are compared. */
    record In(List<Comparison> equalities) implements Condition {}

    /** A conjunction. Without operands it is true. */
    record And(List<Condition> operands) implements Condition {}

    /** A disjunction. */
    record Or(List<Condition> operands) implements Condition {}

    default Stream<Comparison> streamComparisons() {
        return switch (this) {
            case Comparison comparison -> Stream.of(comparison);
            case In in -> in.equalities().stream();
            case And and -> and.operands().stream().flatMap(Condition::streamComparisons);
            case Or or -> or.operands().stream().flatMap(Condition::streamComparisons);
        };
    }
}
