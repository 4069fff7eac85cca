package io.arimadb.expression.evaluator;

import com.google.common.base.Suppliers;
import io.arimadb.expression.vector.GroupTable;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBatch;
import java.util.List;
import java.util.function.Supplier;

/** Evaluates IN by a lookup in a hash table of the candidates, which read no column. */
final class MembershipFunction implements VectorEvaluator.VectorFunction {
    private final VectorEvaluator.VectorFunction operand;
    private final Supplier<GroupTable> candidates;
    private boolean hasNullCandidate;

    MembershipFunction(
            VectorEvaluator.VectorFunction operand, List<VectorEvaluator.VectorFunction> candidateFunctions) {
        this.operand = operand;
        candidates = Suppliers.memoize(() -> {
            GroupTable table = new GroupTable(1, /* distinguishesBits= */ false, 2 * candidateFunctions.size());
            for (VectorEvaluator.VectorFunction function : candidateFunctions) {
                ValueVector candidate = function.evaluateBatch(new VectorBatch(List.of(), 1));
                hasNullCandidate |= candidate.isNull(0);
                var _ = table.addGroups(new VectorBatch(List.of(candidate), 1));
            }
            return table;
        });
    }

    @Override
    public ValueVector evaluateBatch(VectorBatch batch) {
        ValueVector values = operand.evaluateBatch(batch);
        int[] groups = candidates.get().findGroups(new VectorBatch(List.of(values), batch.getRowCount()));
        return Kernels.markMembers(groups, values, hasNullCandidate, /* hasNoCandidates= */ false);
    }
}
