package io.arimadb.sql.query.plan;

import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.bound.BoundExpression.ColumnReference;
import io.arimadb.expression.bound.BoundExpression.Parameter;
import io.arimadb.expression.bound.ColumnCondition;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.RankSet;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.translate.PredicateTranslator;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * A WHERE term that a source evaluates instead of DuckDB.
 *
 * @param constants its operands other than the column, each of which is the parameter that is named by its index
 */
record ScanCondition(ColumnCondition condition, List<Constant> constants) {
    /**
     * Returns {@code term} if it compares one of {@code columns} with constants, in one of {@code forms}, and may be applied before the
     * joins of {@code block}. The translator reports the errors of any other term.
     *
     * @param parsesStrings whether a constant of a string type is read as a literal of the column's type
     */
    static Optional<ScanCondition> bindTerm(
            Node term,
            List<ColumnReference> columns,
            Set<ColumnCondition.Form> forms,
            boolean parsesStrings,
            SelectBlock block) {
        // Compiling a constant can need DuckDB, so the form is first checked with untyped operands.
        List<Node> operands = new ArrayList<>();
        Optional<ColumnCondition> untyped = analyzeTerm(term, columns, block, operand -> {
            operands.add(operand);
            return createParameter(operands.size() - 1, SqlType.of(PgType.UNKNOWN));
        });
        if (untyped.isEmpty() || !forms.contains(untyped.get().getForm())) {
            return Optional.empty();
        }
        // An outer join pads the rows whose partners the scan has removed, so the term must reject those too.
        if (!block.isSingleTable() && untyped.get().matchesNull()) {
            return Optional.empty();
        }
        List<Constant> constants = new ArrayList<>();
        List<Parameter> parameters = new ArrayList<>();
        for (Node operand : operands) {
            Optional<Constant> constant =
                    block.findConstant(operand, untyped.get().getColumn().type().pgType());
            if (constant.isEmpty()) {
                return Optional.empty();
            }
            SqlType type = getOperandType(
                    constant.get().type(), untyped.get().getColumn().type());
            parameters.add(createParameter(
                    constants.size(), parsesStrings && type.isString() ? SqlType.of(PgType.UNKNOWN) : type));
            constants.add(constant.get());
        }
        Iterator<Parameter> remaining = parameters.iterator();
        return analyzeTerm(term, columns, block, _ -> remaining.next())
                .map(typed -> new ScanCondition(typed, List.copyOf(constants)));
    }

    RankSet findRanks(Execution execution) {
        return condition.findRanks(parameter -> getConstant(parameter).evaluate(execution), execution.getTimeZone());
    }

    Constant getRequiredValue() {
        return getConstant(condition.getRequiredValue());
    }

    private Constant getConstant(Parameter parameter) {
        return constants.get(Integer.parseInt(parameter.name()));
    }

    /** The ranks compare a numeric with a bigint themselves, so the result is a type for which the translator adds no conversion. */
    private static SqlType getOperandType(PgType constantType, SqlType columnType) {
        if (constantType == PgType.INT8 && columnType.equals(SqlType.STORED_NUMERIC)) {
            return SqlType.of(PgType.NUMERIC);
        }
        return constantType == PgType.NUMERIC && columnType.pgType() == PgType.INT8
                ? SqlType.ofDecimal(0)
                : SqlType.of(constantType);
    }

    private static Parameter createParameter(int index, SqlType type) {
        return new Parameter(Integer.toString(index), type);
    }

    private static Optional<ColumnCondition> analyzeTerm(
            Node term, List<ColumnReference> columns, SelectBlock block, Function<Node, Parameter> constantBinder) {
        List<ColumnReference> references = new ArrayList<>();
        Function<Node, BoundExpression> operandBinder = operand -> {
            Optional<ColumnReference> column = block.findColumn(operand, columns);
            column.ifPresent(references::add);
            return column.isPresent() ? column.get() : constantBinder.apply(operand);
        };
        return Compiler.tryCompile(() -> PredicateTranslator.bindCondition(term, operandBinder))
                .filter(_ -> !references.isEmpty())
                .flatMap(predicate -> ColumnCondition.analyzePredicate(predicate, references.getFirst()));
    }
}
