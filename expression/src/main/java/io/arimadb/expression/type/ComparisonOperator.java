package io.arimadb.expression.type;

import java.util.Arrays;
import java.util.Optional;

/** The comparison operators of SQL. */
public enum ComparisonOperator {
    EQUAL("="),
    LESS("<"),
    LESS_OR_EQUAL("<="),
    GREATER(">"),
    GREATER_OR_EQUAL(">="),
    NOT_EQUAL("<>"),
    DISTINCT("IS DISTINCT FROM"),
    NOT_DISTINCT("IS NOT DISTINCT FROM");

    private final String symbol;

    ComparisonOperator(String symbol) {
        this.symbol = symbol;
    }

    public static Optional<ComparisonOperator> findBySymbol(String symbol) {
        return Arrays.stream(values())
                .filter(operator -> operator.symbol.equals(symbol))
                .findFirst();
    }

    public String getSymbol() {
        return symbol;
    }

    /** Returns whether the values that satisfy this operator against a constant form one interval, which excludes NULL. */
    public boolean isIntervalBound() {
        return this != NOT_EQUAL && this != DISTINCT && this != NOT_DISTINCT;
    }

    public ComparisonOperator swapOperands() {
        return switch (this) {
            case EQUAL, NOT_EQUAL, DISTINCT, NOT_DISTINCT -> this;
            case LESS -> GREATER;
            case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
            case GREATER -> LESS;
            case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
        };
    }

    /** Returns whether this operator treats NULL as a value. */
    public boolean comparesNulls() {
        return this == DISTINCT || this == NOT_DISTINCT;
    }

    /** Returns the result for operands for which a comparator returns {@code order}. */
    public boolean acceptsOrder(int order) {
        return switch (this) {
            case EQUAL, NOT_DISTINCT -> order == 0;
            case NOT_EQUAL, DISTINCT -> order != 0;
            case LESS -> order < 0;
            case LESS_OR_EQUAL -> order <= 0;
            case GREATER -> order > 0;
            case GREATER_OR_EQUAL -> order >= 0;
        };
    }
}
