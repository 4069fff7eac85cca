package io.arimadb.expression.evaluator;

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
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.storage.ColumnType;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Compiles an expression to a function of batches. Predicates, CASE and arithmetic have loops over primitive arrays, and any
 * other subtree is a {@link MemoizedFunction}. An operand is evaluated only for the rows for which PostgreSQL evaluates it,
 * unless it cannot fail. The functions are not thread-safe.
 */
public final class VectorEvaluator {
    private static final int MAX_MEMOIZED_COUNT = 6;

    private final ZoneId timeZone;
    private final EvaluatorMemory memory;
    private int memoizedCount;

    /** A compiled expression. The batch has at least one row. */
    @FunctionalInterface
    public interface VectorFunction {
        ValueVector evaluateBatch(VectorBatch batch);
    }

    public VectorEvaluator(ZoneId timeZone) {
        this(timeZone, _ -> {});
    }

    /** @param heapListener receives each change, in bytes, of the vectors, texts and caches that the functions hold. It may throw to stop them */
    public VectorEvaluator(ZoneId timeZone, LongConsumer heapListener) {
        this.timeZone = timeZone;
        memory = new EvaluatorMemory(heapListener);
    }

    /** Returns the heap that the caches of the functions compiled so far can retain. */
    public long estimateBytes() {
        return 2L * MemoizedFunction.MAX_BYTES * memoizedCount;
    }

    /** {@code expression} has no parameters, passes {@link RowEvaluator#canEvaluate}, and has a {@link Values#findVectorType}. */
    public VectorFunction compileExpression(BoundExpression expression) {
        if (expression instanceof InputColumn column) {
            return batch -> batch.getColumn(column.index());
        }
        ColumnType type = Values.findVectorType(expression.type()).orElseThrow();
        if (Expressions.findInputColumns(expression).isEmpty()) {
            return new ConstantFunction(
                    new MemoizedFunction(expression, type, timeZone, memory, /* keepsResults= */ false),
                    memory.trackVectors(1));
        }
        VectorFunction kernel = findKernel(expression);
        if (kernel != null) {
            return kernel;
        }
        boolean keepsResults = memoizedCount < MAX_MEMOIZED_COUNT;
        memoizedCount += keepsResults ? 1 : 0;
        List<VectorFunction> arguments = new ArrayList<>();
        VectorFunction function = new MemoizedFunction(
                extractArguments(expression, arguments, false), type, timeZone, memory, keepsResults);
        return batch -> function.evaluateBatch(new VectorBatch(
                arguments.size(),
                batch.getRowCount(),
                index -> arguments.get(index).evaluateBatch(batch)));
    }

    /**
     * Returns {@code expression} as a function of {@code arguments}, to which it adds its columns and the operands that have a
     * kernel. Those often have fewer distinct values than their columns.
     *
     * @param isConditional whether some rows skip {@code expression}, so that it must not be computed in advance
     */
    private BoundExpression extractArguments(
            BoundExpression expression, List<VectorFunction> arguments, boolean isConditional) {
        boolean skipsOperands = isConditional
                || !(expression instanceof Cast
                        || expression instanceof Comparison
                        || (expression instanceof BoundExpression.FunctionCall call
                                && !call.name().equals("coalesce")));
        return Expressions.replaceOperands(expression, operand -> {
            if (Expressions.findInputColumns(operand).isEmpty()) {
                return operand;
            }
            VectorFunction kernel = operand instanceof InputColumn
                    ? compileExpression(operand)
                    : skipsOperands ? null : findKernel(operand);
            if (kernel == null) {
                return extractArguments(operand, arguments, skipsOperands);
            }
            arguments.add(kernel);
            return new InputColumn(arguments.size() - 1, operand.type());
        });
    }

    /** Returns the function whose columns are {@code expressions}. Each is computed at its first use. */
    public UnaryOperator<VectorBatch> compileProjection(List<BoundExpression> expressions) {
        List<VectorFunction> functions = expressions.stream()
                .<VectorFunction>map(expression ->
                        expression.equals(Expressions.UNUSED) ? _ -> ValueVector.ABSENT : compileExpression(expression))
                .toList();
        IntConsumer rowCountListener = memory.trackVectors(expressions.stream()
                .filter(expression -> !(expression instanceof InputColumn) && !expression.equals(Expressions.UNUSED))
                .count());
        return batch -> {
            rowCountListener.accept(batch.getRowCount());
            return new VectorBatch(
                    functions.size(),
                    batch.getRowCount(),
                    index -> functions.get(index).evaluateBatch(batch));
        };
    }

    private @Nullable VectorFunction findKernel(BoundExpression expression) {
        List<BoundExpression> operands = Expressions.getOperands(expression);
        ColumnType type = Values.findVectorType(expression.type()).orElse(null);
        if (type == null
                || operands.stream()
                        .anyMatch(
                                operand -> Values.findVectorType(operand.type()).isEmpty())) {
            return null;
        }
        return switch (expression) {
            case Comparison comparison ->
                compileBinary(
                        operands,
                        (left, right, count) -> Kernels.compareVectors(left, comparison.operator(), right, count));
            case And _ -> compileConnective(operands, false);
            case Or _ -> compileConnective(operands, true);
            case Not not -> compileUnary(not.operand(), Kernels::negateTruth);
            case IsNull test ->
                compileUnary(test.operand(), (values, count) -> Kernels.testNulls(values, test.isNegated(), count));
            case In in -> new MembershipFunction(compileExpression(in.operand()), compileAll(in.candidates()));
            case Case _ -> new CaseFunction(compileAll(operands), type);
            case Cast cast -> findCastKernel(cast, type);
            case BoundExpression.FunctionCall call -> findCallKernel(call, type);
            default -> null;
        };
    }

    private @Nullable VectorFunction findCastKernel(Cast cast, ColumnType type) {
        SqlType source = cast.operand().type();
        SqlType target = cast.type();
        boolean keepsBits = (source.isString() && target.isString())
                || source.pgType() == target.pgType()
                || (source.isInteger() && target.isInteger() && Casts.isImplicit(source.pgType(), target.pgType()))
                || (source.pgType() == PgType.FLOAT4 && target.pgType() == PgType.FLOAT8);
        if (keepsBits) {
            return compileUnary(
                    cast.operand(),
                    (values, _) -> new ValueVector(type, values.longs(), values.dictionary(), values.nulls()));
        }
        if (source.isInteger() && type == ColumnType.DOUBLE_PRECISION) {
            return compileUnary(cast.operand(), Kernels::convertToDoubles);
        }
        // A numeric has no negative zero, which adding zero removes.
        return source.pgType() == PgType.NUMERIC && target.pgType() == PgType.FLOAT8
                ? compileUnary(
                        cast.operand(), (values, count) -> Kernels.mapDoubles(values, value -> value + 0.0, count))
                : null;
    }

    private @Nullable VectorFunction findCallKernel(BoundExpression.FunctionCall call, ColumnType type) {
        List<BoundExpression> arguments = call.arguments();
        if (call.name().equals("coalesce")) {
            List<BoundExpression> operands = new ArrayList<>();
            for (BoundExpression argument : arguments.subList(0, arguments.size() - 1)) {
                operands.addAll(List.of(new IsNull(argument, true), argument));
            }
            operands.add(arguments.getLast());
            return new CaseFunction(compileAll(operands), type);
        }
        DoubleUnaryOperator function = StrictFunctions.findFloatFunction(call.name() + "/" + arguments.size());
        if (function != null && call.type().isFloat()) {
            return compileUnary(arguments.getFirst(), (values, count) -> Kernels.mapDoubles(values, function, count));
        }
        return IntegerArithmetic.findOperator(call)
                .map(operator -> compileBinary(
                        arguments, (left, right, count) -> Kernels.computeIntegers(left, operator, right, type, count)))
                .or(() -> FloatArithmetic.findOperator(call)
                        .map(operator -> compileBinary(
                                arguments,
                                (left, right, count) -> Kernels.computeFloats(left, operator, right, type, count))))
                .orElse(null);
    }

    /** Compiles AND if {@code decidingValue} is false, and otherwise OR. */
    private VectorFunction compileConnective(List<BoundExpression> operands, boolean decidingValue) {
        List<VectorFunction> functions = compileAll(operands);
        List<Boolean> needsGuard =
                operands.stream().map(Expressions::canFailOnRow).toList();
        long deciding = decidingValue ? 1 : 0;
        return batch -> {
            int rowCount = batch.getRowCount();
            long[] values = new long[rowCount];
            Arrays.fill(values, 1 - deciding);
            boolean[] nulls = new boolean[rowCount];
            int[] openRows = VectorBatch.listRows(0, rowCount);
            int openCount = rowCount;
            for (int index = 0; index < functions.size() && openCount > 0; index++) {
                boolean isSelected = needsGuard.get(index) && openCount < rowCount;
                ValueVector operand = functions
                        .get(index)
                        .evaluateBatch(isSelected ? batch.selectRows(openRows.clone(), openCount) : batch);
                int remainingCount = 0;
                for (int position = 0; position < openCount; position++) {
                    int row = openRows[position];
                    int operandRow = isSelected ? position : row;
                    boolean isNull = operand.isNull(operandRow);
                    boolean isDecided = !isNull && operand.longs()[operandRow] == deciding;
                    values[row] = isDecided ? deciding : 1 - deciding;
                    nulls[row] = !isDecided && (nulls[row] || isNull);
                    openRows[remainingCount] = row;
                    remainingCount += isDecided ? 0 : 1;
                }
                openCount = remainingCount;
            }
            return ValueVector.ofLongs(ColumnType.BOOLEAN, values, nulls);
        };
    }

    private List<VectorFunction> compileAll(List<BoundExpression> expressions) {
        return expressions.stream().map(this::compileExpression).toList();
    }

    private VectorFunction compileUnary(BoundExpression operand, BiFunction<ValueVector, Integer, ValueVector> kernel) {
        VectorFunction function = compileExpression(operand);
        return batch -> kernel.apply(function.evaluateBatch(batch), batch.getRowCount());
    }

    private VectorFunction compileBinary(List<BoundExpression> operands, BinaryKernel kernel) {
        VectorFunction left = compileExpression(operands.getFirst());
        VectorFunction right = compileExpression(operands.getLast());
        return batch -> kernel.computeRows(left.evaluateBatch(batch), right.evaluateBatch(batch), batch.getRowCount());
    }

    private interface BinaryKernel {
        ValueVector computeRows(ValueVector left, ValueVector right, int rowCount);
    }

    /** Repeats the value of an expression without columns, in a vector that all batches share. */
    private static final class ConstantFunction implements VectorFunction {
        private final VectorFunction function;
        private final IntConsumer rowCountListener;
        private ValueVector values = ValueVector.ABSENT;
        private int capacity;

        ConstantFunction(VectorFunction function, IntConsumer rowCountListener) {
            this.rowCountListener = rowCountListener;
            this.function = function;
        }

        @Override
        public ValueVector evaluateBatch(VectorBatch batch) {
            if (batch.getRowCount() > capacity) {
                ValueVector value = capacity > 0 ? values : function.evaluateBatch(new VectorBatch(List.of(), 1));
                capacity = batch.getRowCount();
                rowCountListener.accept(capacity);
                values = value.selectRows(new int[capacity], capacity);
            }
            return values;
        }
    }
}
