package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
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
 * the loop, which the JIT compiler keeps in vector registers.
 */
final class TileLoopGenerator {
    private static final ClassDesc CD_BUFFERS = ClassDesc.of(FilterBuffers.class.getName());
    private static final MethodTypeDesc RUN_STEPS = MethodTypeDesc.of(CD_void, CD_BUFFERS, CD_int, CD_int, CD_int);
    private static final InstructionSet VECTORS = InstructionSet.VECTOR;

    // The local variable slots of the parameters of TileLoop.runSteps.
    private static final int BUFFERS = 1;
    private static final int FIRST_LANE = 2;
    private static final int STEP = 3;
    private static final int STEP_COUNT = 4;

    private final TileLoop.Key key;
    private final CodeBuilder code;
    private final StepGraph graph = new StepGraph();

    /** The nodes on which an output depends. */
    private final BitSet liveNodes = new BitSet();

    /** The nodes that are computed before the loop: those that are equal in all steps, and the shared cells. */
    private final BitSet hoistedNodes = new BitSet();

    /** The input node of each shared cell that a step changes. */
    private final Map<Cell, Integer> carriedNodes = new LinkedHashMap<>();

    private final int[] slots;

    private TileLoopGenerator(TileLoop.Key key, CodeBuilder code) {
        this.key = key;
        this.code = code;
        new FilterStep<>(graph, key.shape(), key.tier()).run(key.operation());
        slots = new int[graph.getNodes().size()];
        graph.getOutputs().values().forEach(liveNodes::set);
        for (int node = slots.length - 1; node >= 0; node--) {
            StepGraph.Node definition = graph.getNodes().get(node);
            if (definition instanceof Call call && liveNodes.get(node)) {
                call.operands().forEach(liveNodes::set);
            } else if (definition instanceof Input(Cell cell)
                    && isShared(cell)
                    && graph.getOutputs().containsKey(cell)) {
                liveNodes.set(node);
                carriedNodes.put(cell, node);
            }
        }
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
                VECTORS.emitStore(code, slots[node], () -> emitAddress(cell));
            }
        });
        // The new values pass through the stack, since one may be the old value of another cell.
        carriedNodes.keySet().forEach(cell -> code.aload(slots[graph.load(cell.buffer(), cell.index())]));
        carriedNodes.values().stream().toList().reversed().forEach(node -> code.astore(slots[node]));
        code.iinc(STEP, isBackward ? -1 : 1)
                .iinc(STEP_COUNT, -1)
                .iload(STEP_COUNT)
                .ifgt(loopStart);
        carriedNodes.forEach((cell, node) -> VECTORS.emitStore(code, slots[node], () -> emitAddress(cell)));
        code.return_();
    }

    private void emitNode(int node) {
        switch (graph.getNodes().get(node)) {
            case Constant(double value) -> VECTORS.emitBroadcast(code, () -> code.loadConstant(value));
            case Input(Cell cell)
            when cell.buffer() == Buffer.WEIGHTS ->
                VECTORS.emitBroadcast(
                        code, () -> emitArray(cell).loadConstant(cell.index()).daload());
            case Input(Cell cell) -> VECTORS.emitLoad(code, () -> emitAddress(cell));
            case Call call -> {
                call.operands().forEach(operand -> code.aload(slots[operand]));
                InstructionSet.emitVectorCall(
                        code, call.methodName(), call.operands().size() - 1);
            }
        }
        slots[node] = code.allocateLocal(TypeKind.REFERENCE);
        code.astore(slots[node]);
    }

    private void emitAddress(Cell cell) {
        emitArray(cell).iload(FIRST_LANE);
        if (!isShared(cell)) {
            code.iload(STEP)
                    .loadConstant(cell.buffer().getStepStride(key.shape()) * LANE_COUNT)
                    .imul()
                    .iadd();
        }
        code.loadConstant(cell.index() * LANE_COUNT).iadd();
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
