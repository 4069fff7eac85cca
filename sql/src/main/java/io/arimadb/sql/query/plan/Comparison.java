package io.arimadb.sql.query.plan;

import io.arimadb.sql.query.syntax.Node;
import java.util.Arrays;
import java.util.Optional;

/** The condition {@code column operator operand}. */
record Comparison(Operator operator, Constant operand) {
    /** The comparison operators that bound a column. */
    enum Operator {
        EQUAL("COMPARE_EQUAL"),
        LESS("COMPARE_LESSTHAN"),
        LESS_OR_EQUAL("COMPARE_LESSTHANOREQUALTO"),
        GREATER("COMPARE_GREATERTHAN"),
        GREATER_OR_EQUAL("COMPARE_GREATERTHANOREQUALTO");

        private final String nodeType;

        Operator(String nodeType) {
            this.nodeType = nodeType;
        }

        static Optional<Operator> findOperator(Node condition) {
            return Arrays.stream(values())
                    .filter(operator -> condition.hasType(operator.nodeType))
                    .findFirst();
        }

        Operator swapOperands() {
            return switch (this) {
                case EQUAL -> EQUAL;
                case LESS -> GREATER;
                case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
                case GREATER -> LESS;
                case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
            };
        }
    }
}
