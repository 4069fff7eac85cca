package io.arimadb.sql.query.plan;

import io.arimadb.expression.type.ComparisonOperator;

/** The condition {@code column operator operand}. */
record Comparison(ComparisonOperator operator, Constant operand) {}
