package io.arimadb.expression.evaluator;

import io.arimadb.common.TimeSlicer;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.bound.Expressions;
import io.arimadb.expression.function.FunctionErrors;
import io.arimadb.expression.vector.GroupTable;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.expression.vector.VectorBuilder;
import io.arimadb.storage.ColumnType;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;

/**
 * Applies a {@link RowEvaluator} once to each distinct combination of the columns that it reads. Many series share their times,
 * so a time zone conversion usually costs one lookup for a row. Not thread-safe.
 */
final class MemoizedFunction implements VectorEvaluator.VectorFunction {
    /** Holds the half hours of six years. */
    static final int MAX_BYTES = 5 << 20;

    /** Some functions return a million characters for a row. */
    private static final int MAX_BATCH_CHAR_COUNT = 16 << 20;

    private final RowEvaluator.RowFunction function;
    private final ColumnType type;
    private final List<Integer> columnIndexes;
    private final EvaluatorMemory memory;
    private GroupTable arguments;
    private VectorBuilder results;
    private long resultBytes;

    /** The rows since {@link #arguments} was empty. */
    private long rowCount;

    private boolean isBypassed;

    /** The largest heap that {@link #arguments} and the codes in {@link #results} have had. */
    private long tableBytes;

    /** The heap of the texts in {@link #results}, or else in the last batch. */
    private long textBytes;

    /** @param keepsResults false to evaluate every row, in no memory */
    MemoizedFunction(
            BoundExpression expression,
            ColumnType type,
            ZoneId timeZone,
            EvaluatorMemory memory,
            boolean keepsResults) {
        this.function = RowEvaluator.compileExpression(expression, timeZone, memory);
        this.memory = memory;
        this.type = type;
        columnIndexes =
                Expressions.findInputColumns(expression).stream().boxed().toList();
        isBypassed = !keepsResults || columnIndexes.size() > GroupTable.MAX_KEY_COUNT;
        arguments = createTable();
        results = new VectorBuilder(type, 0);
    }

    @Override
    public ValueVector evaluateBatch(VectorBatch batch) {
        if (arguments.estimateBytes() + resultBytes > MAX_BYTES) {
            isBypassed = rowCount < 2L * arguments.getGroupCount();
            arguments = createTable();
            results = new VectorBuilder(type, 0);
            resultBytes = 0;
            rowCount = 0;
            releaseTexts();
        }
        if (isBypassed) {
            releaseTexts();
            VectorBuilder values = new VectorBuilder(type, batch.getRowCount());
            var _ = appendResults(batch, VectorBatch.listRows(0, batch.getRowCount()), values);
            return values.toVector();
        }
        int firstGroup = arguments.getGroupCount();
        int[] groups = arguments.addGroups(batch.selectColumns(columnIndexes));
        reserveTable();
        resultBytes += appendResults(batch, arguments.findFirstRows(groups, firstGroup), results);
        rowCount += groups.length;
        return results.toVector().selectRows(groups, groups.length);
    }

    /** The arrays double as they grow. */
    private void reserveTable() {
        long byteCount = 2 * (arguments.estimateBytes() + (long) Long.BYTES * arguments.getGroupCount());
        if (byteCount > tableBytes) {
            memory.addBytes(byteCount - tableBytes);
            tableBytes = byteCount;
        }
    }

    private void releaseTexts() {
        memory.addBytes(-textBytes);
        textBytes = 0;
    }

    private GroupTable createTable() {
        return new GroupTable(isBypassed ? 0 : columnIndexes.size(), /* distinguishesBits= */ true, 0);
    }

    /** Returns the heap of the appended values. */
    private long appendResults(VectorBatch batch, int[] rows, VectorBuilder values) {
        long charCount = 0;
        try {
            for (int row : rows) {
                TimeSlicer.checkInterruptedAndYield();
                Object value = function.evaluateRow(batch, row);
                Values.appendValue(values, type, value);
                if (value instanceof String text) {
                    charCount += text.length();
                    SqlLimits.checkLimit(
                            "the length of the texts that a worker computes at once, unless min_fragment_rows is -1,",
                            charCount,
                            MAX_BATCH_CHAR_COUNT);
                    textBytes += ValueVector.estimateValueBytes(text);
                    memory.addBytes(ValueVector.estimateValueBytes(text));
                }
            }
        } catch (ArithmeticException | DateTimeException | StackOverflowError e) {
            throw FunctionErrors.translateFailure(e);
        }
        return 2 * charCount + (long) Long.BYTES * rows.length;
    }
}
