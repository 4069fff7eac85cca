package io.arimadb.expression.evaluator;

import com.google.common.base.Suppliers;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.bound.BoundExpression.And;
import io.arimadb.expression.bound.BoundExpression.Case;
import io.arimadb.expression.bound.BoundExpression.Cast;
import io.arimadb.expression.bound.BoundExpression.Comparison;
import io.arimadb.expression.bound.BoundExpression.In;
import io.arimadb.expression.bound.BoundExpression.InputColumn;
import io.arimadb.expression.bound.BoundExpression.IsNull;
import io.arimadb.expression.bound.BoundExpression.Not;
import io.arimadb.expression.bound.BoundExpression.Or;
import io.arimadb.expression.bound.Expressions;
import io.arimadb.expression.function.ScalarFunction;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.ComparisonOperator;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBatch;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Evaluates an expression for one row, on the objects that {@link Values} describes. It defines what a worker can evaluate. */
public final class RowEvaluator {
    /** Protocol Buffers parses at most 100 nested messages. */
    private static final int MAX_DEPTH = 64;

    private final ZoneId timeZone;
    private final EvaluatorMemory memory;

    /** A compiled expression. */
    @FunctionalInterface
    interface RowFunction {
        @Nullable
        Object evaluateRow(VectorBatch batch, int row);
    }

    private RowEvaluator(ZoneId timeZone, EvaluatorMemory memory) {
        this.memory = memory;
        this.timeZone = timeZone;
    }

    /** Returns whether {@link VectorEvaluator} accepts {@code expression}, once its parameters are replaced by constants. */
    public static boolean canEvaluate(BoundExpression expression) {
        if (expression instanceof InputColumn || computeDepth(expression) > MAX_DEPTH) {
            return expression instanceof InputColumn;
        }
        try {
            var _ = compileExpression(
                    Expressions.replaceLeaves(
                            expression,
                            leaf -> leaf instanceof BoundExpression.Parameter
                                    ? new BoundExpression.Constant(null, leaf.type())
                                    : leaf),
                    ZoneOffset.UTC,
                    new EvaluatorMemory(_ -> {}));
            return true;
        } catch (UnsupportedOperationException _) {
            return false;
        }
    }

    private static int computeDepth(BoundExpression expression) {
        return 1
                + Expressions.getOperands(expression).stream()
                        .mapToInt(RowEvaluator::computeDepth)
                        .max()
                        .orElse(0);
    }

    static RowFunction compileExpression(BoundExpression expression, ZoneId timeZone, EvaluatorMemory memory) {
        return new RowEvaluator(timeZone, memory).compileNode(expression);
    }

    private RowFunction compileNode(BoundExpression expression) {
        checkSupported(Values.isSupported(expression.type()), expression);
        List<RowFunction> operands = Expressions.getOperands(expression).stream()
                .map(this::compileNode)
                .toList();
        RowFunction function = switch (expression) {
            case InputColumn column -> (batch, row) -> Values.getValue(batch.getColumn(column.index()), row);
            case BoundExpression.Constant constant -> compileConstant(constant);
            case Cast cast -> {
                SqlType source = cast.operand().type();
                checkSupported(Values.canCast(source, cast.type()), cast);
                yield compileStrictCall(
                        operands, (values, _) -> Values.castValue(values[0], source, cast.type(), timeZone));
            }
            case BoundExpression.FunctionCall call -> compileCall(call, operands);
            case Case _ -> compileCase(operands);
            case Comparison comparison -> {
                checkComparable(comparison.left());
                yield (batch, row) -> compareValues(
                        operands.getFirst().evaluateRow(batch, row),
                        comparison.operator(),
                        operands.getLast().evaluateRow(batch, row));
            }
            case And _ -> compileConnective(operands, false);
            case Or _ -> compileConnective(operands, true);
            case Not _ -> compileStrictCall(operands, (values, _) -> !(Boolean) values[0]);
            case IsNull test ->
                (batch, row) -> (operands.getFirst().evaluateRow(batch, row) == null) != test.isNegated();
            case In in -> {
                checkComparable(in.operand());
                yield compileMembership(operands);
            }
            default -> throw createUnsupportedError(expression);
        };
        return Expressions.findInputColumns(expression).isEmpty() ? evaluateOnce(function) : function;
    }

    /** An expression without columns is still evaluated only if a row needs it, since it may fail. */
    private RowFunction evaluateOnce(RowFunction function) {
        Supplier<Optional<Object>> value = Suppliers.memoize(() -> {
            Object result = function.evaluateRow(VectorBatch.EMPTY, 0);
            memory.addBytes(result instanceof String text ? ValueVector.estimateValueBytes(text) : 0);
            return Optional.ofNullable(result);
        });
        return (_, _) -> value.get().orElse(null);
    }

    private static RowFunction compileConstant(BoundExpression.Constant constant) {
        Object value = constant.value();
        return (_, _) -> {
            Casts.checkFitsInDouble(constant.type().isDecimal() ? null : value);
            return value == null ? null : Values.normalizeNumeric(value, constant.type());
        };
    }

    private RowFunction compileCall(BoundExpression.FunctionCall call, List<RowFunction> operands) {
        if (call.name().equals("coalesce")) {
            return (batch, row) -> {
                Object value = null;
                for (int index = 0; value == null && index < operands.size(); index++) {
                    value = operands.get(index).evaluateRow(batch, row);
                }
                return value;
            };
        }
        if (call.name().equals("greatest") || call.name().equals("least")) {
            checkComparable(call);
            return compileExtreme(operands, call.name().equals("greatest") ? 1 : -1);
        }
        ScalarFunction.Body body = StrictFunctions.findBody(call).orElseThrow(() -> createUnsupportedError(call));
        return compileStrictCall(operands, (values, _) -> {
            Object result = body.apply(values, timeZone);
            if (result instanceof String text) {
                memory.addTemporaryText(text.length());
            }
            return result == null ? null : Values.convertValue(result, call.type(), timeZone);
        });
    }

    private RowFunction compileStrictCall(List<RowFunction> operands, ScalarFunction.Body body) {
        return (batch, row) -> {
            Object[] values = new Object[operands.size()];
            for (int index = 0; index < values.length; index++) {
                Object value = operands.get(index).evaluateRow(batch, row);
                if (value == null) {
                    return null;
                }
                values[index] = value;
            }
            return body.apply(values, timeZone);
        };
    }

    private static RowFunction compileExtreme(List<RowFunction> operands, int sign) {
        return (batch, row) -> {
            Object best = null;
            for (RowFunction operand : operands) {
                Object value = operand.evaluateRow(batch, row);
                if (value != null && (best == null || sign * Values.compareValues(value, best) > 0)) {
                    best = value;
                }
            }
            return best;
        };
    }

    private static RowFunction compileCase(List<RowFunction> operands) {
        return (batch, row) -> {
            for (int index = 0; index + 1 < operands.size(); index += 2) {
                if (Objects.equals(operands.get(index).evaluateRow(batch, row), true)) {
                    return operands.get(index + 1).evaluateRow(batch, row);
                }
            }
            return operands.getLast().evaluateRow(batch, row);
        };
    }

    /** Compiles AND if {@code decidingValue} is false, and otherwise OR. */
    private static RowFunction compileConnective(List<RowFunction> operands, boolean decidingValue) {
        return (batch, row) -> {
            boolean hasNull = false;
            for (RowFunction operand : operands) {
                Object value = operand.evaluateRow(batch, row);
                if (Objects.equals(value, decidingValue)) {
                    return decidingValue;
                }
                hasNull |= value == null;
            }
            return hasNull ? null : !decidingValue;
        };
    }

    private static RowFunction compileMembership(List<RowFunction> operands) {
        return compileConnective(
                operands.subList(1, operands.size()).stream()
                        .<RowFunction>map(candidate -> (batch, row) -> compareValues(
                                operands.getFirst().evaluateRow(batch, row),
                                ComparisonOperator.EQUAL,
                                candidate.evaluateRow(batch, row)))
                        .toList(),
                true);
    }

    private static @Nullable Boolean compareValues(
            @Nullable Object left, ComparisonOperator operator, @Nullable Object right) {
        if (left != null && right != null) {
            return operator.acceptsOrder(Values.compareValues(left, right));
        }
        return operator.comparesNulls() ? operator.acceptsOrder(left == null && right == null ? 0 : 1) : null;
    }

    private static void checkComparable(BoundExpression operand) {
        checkSupported(operand.type().pgType() != PgType.INTERVAL, operand);
    }

    private static void checkSupported(boolean isSupported, BoundExpression expression) {
        if (!isSupported) {
            throw createUnsupportedError(expression);
        }
    }

    private static UnsupportedOperationException createUnsupportedError(BoundExpression expression) {
        return new UnsupportedOperationException("cannot evaluate this %s of type %s"
                .formatted(expression.getClass().getSimpleName(), expression.type()));
    }
}
