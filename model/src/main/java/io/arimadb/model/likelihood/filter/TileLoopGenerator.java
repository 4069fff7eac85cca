package io.arimadb.model.likelihood.filter;

import static java.lang.constant.ConstantDescs.CD_double;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import io.arimadb.model.kernel.InstructionSet;
import io.arimadb.model.kernel.LoopCompiler;
import io.arimadb.model.likelihood.filter.FilterBuffers.Buffer;
import io.arimadb.model.likelihood.filter.FilterKernel.Operation;
import io.arimadb.model.likelihood.filter.StepGraph.Call;
import io.arimadb.model.likelihood.filter.StepGraph.Cell;
import io.arimadb.model.likelihood.filter.StepGraph.Constant;
import io.arimadb.model.likelihood.filter.StepGraph.Input;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/**
 * Generates a {@link TileLoop} from the {@link StepGraph} of one step. The cells that the steps share are local variables during
 * the loop, which the JIT compiler keeps in registers.
 */
final class TileLoopGenerator {
    private static final ClassDesc CD_BUFFERS = ClassDesc.of(FilterBuffers.class.getName());
    private static final MethodTypeDesc RUN_STEPS = MethodTypeDesc.of(CD_void, CD_BUFFERS, CD_int, CD_int, CD_int);

    // The local variable slots of the parameters of TileLoop.runSteps.
    private static final int BUFFERS = 1;
    private static final int FIRST_LANE = 2;
    private static final int STEP = 3;
    private static final int STEP_COUNT = 4;

    private final TileLoop.Key key;
    private final CodeBuilder code;
    private final InstructionSet instructions;
    private final TypeKind valueKind;
    private final StepGraph graph;
    private final BitSet liveNodes;

    /** The nodes that are computed before the loop: those that are equal in all steps, and the shared cells. */
    private final BitSet hoistedNodes = new BitSet();

    /** The input node of each shared cell that a step changes. */
    private final Map<Cell, Integer> carriedNodes = new LinkedHashMap<>();

    private final int[] slots;

    private TileLoopGenerator(TileLoop.Key key, CodeBuilder code) {
        this.key = key;
        this.code = code;
        instructions = InstructionSet.forLaneCount(key.laneCount());
        valueKind = instructions.getValueKind();
        graph = new StepGraph(key.shape(), key.operation(), key.tier());
        liveNodes = graph.findLiveNodes();
        slots = new int[graph.getNodes().size()];
        graph.getOutputs().keySet().stream()
                .filter(this::isShared)
                .forEach(cell -> carriedNodes.put(cell, graph.getInputNode(cell)));
        liveNodes.stream().forEach(node -> hoistedNodes.set(node, isHoistable(node)));
    }

    static TileLoop generateLoop(TileLoop.Key key) {
        return LoopCompiler.defineLoop(
                MethodHandles.lookup(),
                TileLoop.class,
                RUN_STEPS,
                code -> new TileLoopGenerator(key, code).emitMethod());
    }

    private boolean isHoistable(int node) {
        return switch (graph.getNodes().get(node)) {
            case Constant _ -> true;
            case Input(Cell cell) -> isShared(cell);
            case Call call ->
                call.operands().stream()
                        .allMatch(operand -> hoistedNodes.get(operand) && !carriedNodes.containsValue(operand));
        };
    }

    private void emitMethod() {
        boolean isBackward = key.operation() == Operation.SMOOTH;
        if (isBackward) {
            code.iload(STEP).iload(STEP_COUNT).iadd().iconst_1().isub().istore(STEP);
        }
        hoistedNodes.stream().forEach(this::emitNode);
        Label loopStart = code.newBoundLabel();
        liveNodes.stream().filter(node -> !hoistedNodes.get(node)).forEach(this::emitNode);
        graph.getOutputs().forEach((cell, node) -> {
            if (!isShared(cell)) {
                instructions.emitStore(code, slots[node], () -> emitAddress(cell));
            }
        });
        // The new values pass through the stack, since one may be the old value of another cell.
        carriedNodes
                .keySet()
                .forEach(cell -> instructions.emitExactLocalLoad(code, slots[graph.load(cell.buffer(), cell.index())]));
        carriedNodes.values().stream().toList().reversed().forEach(node -> code.storeLocal(valueKind, slots[node]));
        code.iinc(STEP, isBackward ? -1 : 1)
                .iinc(STEP_COUNT, -1)
                .iload(STEP_COUNT)
                .ifgt(loopStart);
        // With a second cast of each, the largest loops would exceed the 8,000 bytes up to which HotSpot compiles a
        // method.
        carriedNodes.forEach((cell, node) ->
                instructions.emitStore(code, () -> code.loadLocal(valueKind, slots[node]), () -> emitAddress(cell)));
        code.return_();
    }

    private void emitNode(int node) {
        switch (graph.getNodes().get(node)) {
            case Constant(double value) -> instructions.emitBroadcast(code, () -> code.loadConstant(value));
            case Input(Cell cell)
            when cell.buffer() == Buffer.WEIGHTS ->
                instructions.emitBroadcast(
                        code, () -> emitArray(cell).loadConstant(cell.index()).daload());
            case Input(Cell cell) -> instructions.emitLoad(code, () -> emitAddress(cell));
            case Call call -> {
                call.operands().forEach(operand -> code.loadLocal(valueKind, slots[operand]));
                instructions.emitOperator(code, call.operator());
            }
        }
        slots[node] = code.allocateLocal(valueKind);
        code.storeLocal(valueKind, slots[node]);
    }

    private void emitAddress(Cell cell) {
        emitArray(cell).iload(FIRST_LANE);
        if (!isShared(cell)) {
            code.iload(STEP)
                    .loadConstant(cell.buffer().getStepStride(key.shape()) * key.laneCount())
                    .imul()
                    .iadd();
        }
        code.loadConstant(cell.index() * key.laneCount()).iadd();
    }

    /** A buffer's field has its name. */
    private CodeBuilder emitArray(Cell cell) {
        return code.aload(BUFFERS)
                .getfield(CD_BUFFERS, cell.buffer().name().toLowerCase(Locale.ROOT), CD_double.arrayType());
    }

    private boolean isShared(Cell cell) {
        return cell.buffer().getStepStride(key.shape()) == 0;
    }
}
