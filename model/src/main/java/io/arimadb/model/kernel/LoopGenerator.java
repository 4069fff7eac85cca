package io.arimadb.model.kernel;

import static java.lang.constant.ConstantDescs.CD_double;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import io.arimadb.model.kernel.InstructionSet.Operator;
import io.arimadb.model.kernel.Program.Filter;
import io.arimadb.model.kernel.Program.Operand;
import io.arimadb.model.kernel.Program.Product;
import io.arimadb.model.kernel.Program.Term;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.Arrays;

/**
 * Generates the class of a {@link Loop}. Weights, recent values and sums are local variables, which the JIT compiler keeps
 * in registers. A loop written in Java for any order would need arrays of vectors, which are allocated on the heap.
 */
final class LoopGenerator {
    private static final ClassDesc CD_BINDING = ClassDesc.of(Loop.Binding.class.getName());
    private static final MethodTypeDesc RUN_STEPS = MethodTypeDesc.of(
            CD_void,
            CD_BINDING,
            CD_double.arrayType(2),
            CD_int.arrayType(),
            CD_double.arrayType(),
            CD_double.arrayType(),
            CD_int,
            CD_int);

    // The local variable slots of the parameters of Loop.runSteps.
    private static final int BINDING = 1;
    private static final int WINDOWS = 2;
    private static final int STEP_INDEXES = 3;
    private static final int WEIGHTS = 4;
    private static final int LANE_SUMS = 5;
    private static final int FIRST_LANE = 6;
    private static final int STEP_COUNT = 7;

    private final Loop.Shape shape;
    private final CodeBuilder code;
    private final InstructionSet instructions;
    private final TypeKind valueKind;
    private final int stepSlot;
    private final int[] windowSlots;
    private final int[] indexSlots;
    private final int[] weightSlots;
    private final int[] sumSlots;
    /** Indexed by signal, then by lag. */
    private final int[][] valueSlots;

    private LoopGenerator(Loop.Shape shape, CodeBuilder code) {
        this.shape = shape;
        this.code = code;
        instructions = InstructionSet.forLaneCount(shape.laneCount());
        valueKind = instructions.getValueKind();
        stepSlot = code.allocateLocal(TypeKind.INT);
        windowSlots = allocateSlots(TypeKind.REFERENCE, shape.registerLags().size());
        indexSlots = allocateSlots(TypeKind.INT, shape.registerLags().size());
        weightSlots = allocateSlots(valueKind, shape.weightCount());
        sumSlots = allocateSlots(valueKind, shape.body().products().size());
        valueSlots = shape.registerLags().stream()
                .map(lag -> allocateSlots(valueKind, lag + 1))
                .toArray(int[][]::new);
    }

    static Loop generateLoop(Loop.Shape shape) {
        return LoopCompiler.defineLoop(
                MethodHandles.lookup(), Loop.class, RUN_STEPS, code -> new LoopGenerator(shape, code).emitMethod());
    }

    private void emitMethod() {
        emitPrologue();
        Label loopStart = code.newBoundLabel();
        emitStep();
        code.iinc(stepSlot, 1).iload(stepSlot).iload(STEP_COUNT).if_icmplt(loopStart);
        emitEpilogue();
        code.return_();
    }

    private void emitPrologue() {
        code.iconst_0().istore(stepSlot);
        for (int signal = 0; signal < indexSlots.length; signal++) {
            emitLookup(WINDOWS, "signals", signal).aaload().astore(windowSlots[signal]);
            emitLookup(STEP_INDEXES, "signals", signal).iaload();
            emitBindingElement("lagOffsets", signal).isub();
            code.iload(FIRST_LANE).iadd().istore(indexSlots[signal]);
            for (int lag = signal == shape.constantSignal() ? 0 : 1; lag < valueSlots[signal].length; lag++) {
                emitSignalLoad(signal, lag);
            }
        }
        for (int i = 0; i < weightSlots.length; i++) {
            int weight = i;
            instructions.emitBroadcast(
                    code, () -> emitLookup(WEIGHTS, "weightIndexes", weight).daload());
            code.storeLocal(valueKind, weightSlots[weight]);
        }
        for (int sumSlot : sumSlots) {
            if (sumSlot == sumSlots[0]) {
                instructions.emitBroadcast(code, code::dconst_0);
            } else {
                code.loadLocal(valueKind, sumSlots[0]);
            }
            code.storeLocal(valueKind, sumSlot);
        }
    }

    private void emitStep() {
        for (int signal = 0; signal < valueSlots.length; signal++) {
            if (!shape.body().definesSignal(signal) && signal != shape.constantSignal()) {
                emitSignalLoad(signal, 0);
            }
        }
        shape.body().filters().forEach(this::emitFilter);
        for (int i = 0; i < sumSlots.length; i++) {
            Product product = shape.body().products().get(i);
            emitMultiplyAdd(getSlot(product.left()), product.right(), sumSlots[i]);
        }
        for (int[] slots : valueSlots) {
            for (int lag = slots.length - 1; lag > 0; lag--) {
                code.loadLocal(valueKind, slots[lag - 1]).storeLocal(valueKind, slots[lag]);
            }
        }
    }

    private void emitFilter(Filter filter) {
        int outputSlot = valueSlots[filter.signal()][0];
        code.loadLocal(valueKind, getSlot(filter.input())).storeLocal(valueKind, outputSlot);
        for (Term term : filter.terms()) {
            emitMultiplyAdd(weightSlots[term.weightIndex()], term.operand(), outputSlot);
        }
        if (shape.storedSignals().contains(filter.signal())) {
            emitSignalStore(filter.signal(), 0);
        }
    }

    private void emitEpilogue() {
        // The window of a signal that is not stored does not advance.
        code.iconst_0().istore(stepSlot);
        for (int signal = 0; signal < valueSlots.length; signal++) {
            for (int lag = 1;
                    lag < valueSlots[signal].length && !shape.storedSignals().contains(signal);
                    lag++) {
                emitSignalStore(signal, lag);
            }
        }
        for (int i = 0; i < sumSlots.length; i++) {
            int product = i;
            instructions.emitLoad(code, () -> emitSumAddress(product));
            code.loadLocal(valueKind, sumSlots[product]);
            instructions.emitOperator(code, Operator.ADD);
            code.storeLocal(valueKind, sumSlots[product]);
            instructions.emitStore(code, sumSlots[product], () -> emitSumAddress(product));
        }
    }

    /** A product with the constant signal is an addition, for which some processors have units of their own. */
    private void emitMultiplyAdd(int leftSlot, Operand right, int sumSlot) {
        code.loadLocal(valueKind, leftSlot);
        if (right.signal() == shape.constantSignal()) {
            code.loadLocal(valueKind, sumSlot);
            instructions.emitOperator(code, Operator.ADD);
        } else {
            code.loadLocal(valueKind, getSlot(right)).loadLocal(valueKind, sumSlot);
            instructions.emitOperator(code, Operator.MULTIPLY_ADD);
        }
        code.storeLocal(valueKind, sumSlot);
    }

    /** Pushes the array in {@code arraySlot} and an index into it, taken from the binding. */
    private CodeBuilder emitLookup(int arraySlot, String component, int index) {
        code.aload(arraySlot);
        return emitBindingElement(component, index);
    }

    private CodeBuilder emitBindingElement(String component, int index) {
        code.aload(BINDING).invokevirtual(CD_BINDING, component, MethodTypeDesc.of(CD_int.arrayType()));
        return code.loadConstant(index).iaload();
    }

    private void emitSignalLoad(int signal, int lag) {
        instructions.emitLoad(code, () -> emitSignalAddress(signal, lag));
        code.storeLocal(valueKind, valueSlots[signal][lag]);
    }

    private void emitSignalStore(int signal, int lag) {
        instructions.emitStore(code, valueSlots[signal][lag], () -> emitSignalAddress(signal, lag));
    }

    private void emitSignalAddress(int signal, int lag) {
        code.aload(windowSlots[signal]).iload(indexSlots[signal]);
        code.iload(stepSlot).loadConstant(lag).isub();
        code.loadConstant(shape.laneCount()).imul().iadd();
    }

    private void emitSumAddress(int product) {
        code.aload(LANE_SUMS).aload(BINDING).invokevirtual(CD_BINDING, "sumIndex", MethodTypeDesc.of(CD_int));
        code.iload(FIRST_LANE).iadd();
        code.loadConstant(product * shape.laneCount()).iadd();
    }

    private int[] allocateSlots(TypeKind kind, int count) {
        int[] slots = new int[count];
        Arrays.setAll(slots, _ -> code.allocateLocal(kind));
        return slots;
    }

    private int getSlot(Operand operand) {
        return valueSlots[operand.signal()][operand.lag()];
    }
}
