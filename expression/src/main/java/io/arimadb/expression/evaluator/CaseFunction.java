package io.arimadb.expression.evaluator;

import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.expression.vector.VectorBuilder;
import io.arimadb.storage.ColumnType;
import java.util.List;

/**
 * Evaluates each condition and result of a CASE only for the rows that reach it.
 *
 * @param operands in the order of {@link Expressions#getOperands}
 */
record CaseFunction(List<VectorEvaluator.VectorFunction> operands, ColumnType type)
        implements VectorEvaluator.VectorFunction {
    @Override
    public ValueVector evaluateBatch(VectorBatch batch) {
        VectorBuilder results = new VectorBuilder(type, batch.getRowCount());
        int[] resultIndexes = new int[batch.getRowCount()];
        int resultCount = 0;
        int[] openRows = VectorBatch.listRows(0, batch.getRowCount());
        int openCount = openRows.length;
        for (int index = 0; openCount > 0; index += 2) {
            int[] chosenRows = openRows;
            int chosenCount = openCount;
            openCount = 0;
            if (index + 1 < operands.size()) {
                int testedCount = chosenCount;
                ValueVector condition =
                        operands.get(index).evaluateBatch(index == 0 ? batch : batch.selectRows(openRows, testedCount));
                chosenRows = new int[testedCount];
                chosenCount = 0;
                for (int position = 0; position < testedCount; position++) {
                    if (Kernels.isTrue(condition, position)) {
                        chosenRows[chosenCount++] = openRows[position];
                    } else {
                        openRows[openCount++] = openRows[position];
                    }
                }
            }
            if (chosenCount > 0) {
                VectorEvaluator.VectorFunction result = operands.get(Math.min(index + 1, operands.size() - 1));
                if (chosenCount == batch.getRowCount()) {
                    return result.evaluateBatch(batch);
                }
                results.appendRows(result.evaluateBatch(batch.selectRows(chosenRows, chosenCount)), chosenCount);
                for (int position = 0; position < chosenCount; position++) {
                    resultIndexes[chosenRows[position]] = resultCount++;
                }
            }
        }
        return results.toVector().selectRows(resultIndexes, resultIndexes.length);
    }
}
