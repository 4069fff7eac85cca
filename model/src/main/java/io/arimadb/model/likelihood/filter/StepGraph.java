package io.arimadb.model.likelihood.filter;

import io.arimadb.model.kernel.InstructionSet.Operator;
import io.arimadb.model.likelihood.filter.FilterBuffers.Buffer;
import io.arimadb.model.likelihood.filter.FilterKernel.Operation;
import io.arimadb.model.likelihood.filter.FilterShape.Tier;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Records the operations of a {@link FilterStep}. A number is the index of its node. It omits operations with zero and one,
 * which changes no result but the sign of a zero, and records equal operations once.
 */
final class StepGraph implements Arithmetic<Integer> {
    /** An element of a buffer; see {@link Arithmetic#load}. */
    record Cell(Buffer buffer, int index) {}

    sealed interface Node {}

    record Constant(double value) implements Node {}

    /** The content of a cell at the start of the step. */
    record Input(Cell cell) implements Node {}

    /** Its operands are earlier nodes. */
    record Call(Operator operator, List<Integer> operands) implements Node {}

    private final List<Node> nodes = new ArrayList<>();
    private final Map<Node, Integer> indexesByNode = new HashMap<>();
    private final Map<Cell, Integer> outputs = new LinkedHashMap<>();
    private final int zero = addNode(new Constant(0));
    private final int one = addNode(new Constant(1));

    StepGraph(FilterShape shape, Operation operation, Tier tier) {
        new FilterStep<>(this, shape, tier).run(operation);
    }

    /** Returns the nodes on which the outputs depend, and the inputs of the state, adjoint, transition and sums that they replace. */
    BitSet findLiveNodes() {
        BitSet liveNodes = new BitSet();
        outputs.forEach((cell, node) -> {
            liveNodes.set(node);
            if (cell.buffer != Buffer.TAPE) {
                liveNodes.set(getInputNode(cell));
            }
        });
        for (int node = nodes.size() - 1; node >= 0; node--) {
            if (liveNodes.get(node) && nodes.get(node) instanceof Call call) {
                call.operands.forEach(liveNodes::set);
            }
        }
        return liveNodes;
    }

    int getInputNode(Cell cell) {
        return addNode(new Input(cell));
    }

    List<Node> getNodes() {
        return nodes;
    }

    /** Returns the content at the end of the step of each cell that it changes. */
    Map<Cell, Integer> getOutputs() {
        return outputs;
    }

    @Override
    public Integer getZero() {
        return zero;
    }

    @Override
    public Integer getOne() {
        return one;
    }

    @Override
    public Integer load(Buffer buffer, int index) {
        Cell cell = new Cell(buffer, index);
        return outputs.getOrDefault(cell, getInputNode(cell));
    }

    @Override
    public void store(Buffer buffer, int index, Integer value) {
        if (!value.equals(load(buffer, index))) {
            outputs.put(new Cell(buffer, index), value);
        }
    }

    @Override
    public Integer add(Integer left, Integer right) {
        if (left == zero || right == zero) {
            return left == zero ? right : left;
        }
        return addCall(Operator.ADD, left, right);
    }

    @Override
    public Integer subtract(Integer left, Integer right) {
        return right == zero ? left : addCall(Operator.SUBTRACT, left, right);
    }

    @Override
    public Integer negate(Integer value) {
        return nodes.get(value) instanceof Constant(double constant)
                ? addNode(new Constant(-constant))
                : addCall(Operator.NEGATE, value);
    }

    @Override
    public Integer multiply(Integer left, Integer right) {
        if (left == zero || right == zero) {
            return zero;
        }
        if (left == one || right == one) {
            return left == one ? right : left;
        }
        return addCall(Operator.MULTIPLY, left, right);
    }

    @Override
    public Integer multiplyAdd(Integer left, Integer right, Integer addend) {
        boolean isProductExact = left == zero || right == zero || left == one || right == one;
        return isProductExact || addend == zero
                ? add(multiply(left, right), addend)
                : addCall(Operator.MULTIPLY_ADD, left, right, addend);
    }

    @Override
    public Integer divide(Integer dividend, Integer divisor) {
        return divisor == one ? dividend : addCall(Operator.DIVIDE, dividend, divisor);
    }

    private int addCall(Operator operator, Integer... operands) {
        return addNode(new Call(operator, List.of(operands)));
    }

    private int addNode(Node node) {
        return indexesByNode.computeIfAbsent(node, _ -> {
            nodes.add(node);
            return nodes.size() - 1;
        });
    }
}
