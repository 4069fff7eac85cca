package io.arimadb.sql.query.plan;

import io.arimadb.expression.bound.Value;
import io.arimadb.expression.type.PgType;
import java.util.function.Function;

/** An expression that has one value per execution of its statement. */
record Constant(PgType type, Function<Execution, Value> evaluator) {
    Value evaluate(Execution execution) {
        return evaluator.apply(execution);
    }
}
