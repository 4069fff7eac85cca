package io.arimadb.sql.query.plan;

/** An expression that has one value per execution of its statement. */
@FunctionalInterface
interface Constant {
    Value evaluate(Execution execution);
}
