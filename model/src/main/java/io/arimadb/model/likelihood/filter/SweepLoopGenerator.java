package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.kernel.InstructionSet.Operator.ADD;
import static io.arimadb.model.kernel.InstructionSet.Operator.MULTIPLY_ADD;
import static io.arimadb.model.kernel.InstructionSet.Operator.SUBTRACT;
import static io.arimadb.model.kernel.InstructionSet.VECTOR;
import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static io.arimadb.model.series.ChunkValues.SPECIES;
import static java.lang.constant.ConstantDescs.CD_double;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.util.Objects.requireNonNull;

import io.arimadb.model.kernel.InstructionSet.Operator;
import io.arimadb.model.kernel.LoopCompiler;
import io.arimadb.model.likelihood.filter.HessianSweep.Signal;
import io.arimadb.model.likelihood.filter.SweepLoop.Operation;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;

/** Generates a {@link SweepLoop}. Each vector is a local variable, which the JIT compiler keeps in a register, and the methods pass their slots. */
final class SweepLoopGenerator {
    private static final ClassDesc CD_DOUBLES = CD_double.arrayType();
    private static final MethodTypeDesc RUN_STEPS =
            MethodTypeDesc.of(CD_void, CD_DOUBLES, CD_DOUBLES, CD_int, CD_DOUBLES, CD_DOUBLES, CD_int, CD_int);

    // The local variable slots of the parameters of SweepLoop.runSteps.
    private static final int WEIGHTS = 1;
    private static final int VALUES = 2;
    private static final int VALUE_OFFSET = 3;
    private static final int SIGNALS = 4;
    private static final int STATE = 5;
    private static final int FIRST_INDEX = 6;
    private static final int END_INDEX = 7;

    private final SweepLoop.Key key;
    private final CodeBuilder code;
    private final int index;
    private final int[] arWeights;
    private final int[] maWeights;
    /** Empty without a mean. */
    private final int[] mean;

    /** The address to which each variable is written after the loop. */
    private final Map<Integer, Runnable> finalAddressesBySlot = new LinkedHashMap<>();

    /** The slots of a signal at {@code latestStep}, relative to the loop's step, and at the steps before it. */
    private record Factors(int latestStep, int latest, int[] lags) {
        int getSlot(int step) {
            return step == latestStep ? latest : lags[latestStep - 1 - step];
        }
    }

    private SweepLoopGenerator(SweepLoop.Key key, CodeBuilder code) {
        this.key = key;
        this.code = code;
        index = code.allocateLocal(TypeKind.INT);
        boolean filters = !key.operation().sumsProducts();
        arWeights = emitEach(filters && key.operation().isForward() ? key.p() : 0, this::emitWeight);
        maWeights = emitEach(filters ? key.q() : 0, i -> emitWeight(SweepLoop.MA_WEIGHTS + i));
        mean = emitEach(key.hasMean() ? 1 : 0, _ -> emitWeight(SweepLoop.MEAN_WEIGHT));
    }

    static SweepLoop generateLoop(SweepLoop.Key key) {
        return LoopCompiler.defineLoop(
                MethodHandles.lookup(),
                SweepLoop.class,
                RUN_STEPS,
                code -> new SweepLoopGenerator(key, code).emitMethod());
    }

    private static int[] emitEach(int count, IntUnaryOperator emitter) {
        int[] slots = new int[count];
        for (int i = 0; i < count; i++) {
            slots[i] = emitter.applyAsInt(i);
        }
        return slots;
    }

    private void emitMethod() {
        boolean isForward = key.operation().isForward();
        List<Runnable> steps = new ArrayList<>();
        for (int lane = 0; lane < key.getLaneCount(); lane += SPECIES.length()) {
            steps.add(
                    switch (key.operation()) {
                        case FORWARD, FORWARD_WITH_INPUTS -> prepareForwardStep(lane);
                        case BACKWARD, BACKWARD_SUMS -> prepareBackwardStep(lane);
                        case DERIVATIVES, DERIVATIVE_LAGS -> prepareDerivativeStep(lane);
                        case FORWARD_PRODUCTS, OUTPUT_PRODUCTS -> prepareProductStep(lane);
                    });
        }
        if (isForward) {
            Label loopStart = code.iload(FIRST_INDEX).istore(index).newBoundLabel();
            steps.forEach(Runnable::run);
            code.iinc(index, LANE_COUNT).iload(index).iload(END_INDEX).if_icmplt(loopStart);
        } else {
            Label loopStart =
                    code.iload(END_INDEX).istore(index).iinc(index, -LANE_COUNT).newBoundLabel();
            steps.forEach(Runnable::run);
            code.iinc(index, -LANE_COUNT).iload(index).iload(FIRST_INDEX).if_icmpge(loopStart);
        }
        finalAddressesBySlot.forEach((slot, address) -> VECTOR.emitStore(code, slot, address));
        code.return_();
    }

    /** Emits the loads before the loop, and returns the emitter of a step of the vector at {@code lane}. */
    private Runnable prepareForwardStep(int lane) {
        int[] values = emitEach(key.p(), i -> emitLag(i * LANE_COUNT + lane));
        int[] residuals = emitEach(key.q(), i -> emitLag((SweepLoop.RESIDUAL_LAGS + i) * LANE_COUNT + lane));
        return () -> {
            int value = emitValue(lane);
            int sum = key.operation() == Operation.FORWARD ? value : emitCall(ADD, emitSignal(index, lane), value);
            for (int i = 0; i < key.p(); i++) {
                sum = emitCall(MULTIPLY_ADD, arWeights[i], values[i], sum);
            }
            int residual = emitFilter(sum, maWeights, residuals);
            VECTOR.emitStore(code, residual, () -> emitSignalAddress(index, lane));
            emitShift(values, value);
            emitShift(residuals, residual);
        };
    }

    /** As {@link #prepareForwardStep}. */
    private Runnable prepareBackwardStep(int lane) {
        boolean hasSums = key.operation() == Operation.BACKWARD_SUMS;
        int[] outputs = emitEach(Math.max(key.p(), key.q()), i -> emitSignal(END_INDEX, i * LANE_COUNT + lane));
        int[] squareSum = emitSums(SweepLoop.SQUARE_SUM, hasSums ? 1 : 0, lane);
        int[] outputSum = emitSums(SweepLoop.OUTPUT_SUM, mean.length, lane);
        int[] arSums = emitSums(SweepLoop.AR_SUMS, key.p(), lane);
        int[] maSums = emitSums(SweepLoop.MA_SUMS, hasSums ? key.q() : 0, lane);
        return () -> {
            int residual = emitSignal(index, lane);
            int output = emitFilter(residual, maWeights, outputs);
            if (key.q() > 0) {
                VECTOR.emitStore(code, output, () -> emitSignalAddress(index, lane));
            }
            emitProducts(residual, new int[] {residual}, squareSum);
            emitProducts(residual, outputs, maSums);
            if (key.p() > 0) {
                emitProducts(emitValue(lane), outputs, arSums);
            }
            for (int sum : outputSum) {
                code.aload(emitCall(ADD, output, sum)).astore(sum);
            }
            emitShift(outputs, output);
        };
    }

    /** As {@link #prepareForwardStep}. */
    private Runnable prepareDerivativeStep(int lane) {
        int[] yLags = emitDerivativeLags(Signal.Y, Math.max(key.p(), key.q()), lane);
        int[] zLags = emitDerivativeLags(Signal.Z, key.q(), lane);
        return () -> {
            int y = emitFilter(emitValue(lane), maWeights, yLags);
            int residual = emitFilter(y, arWeights, yLags);
            int z = emitFilter(residual, maWeights, zLags);
            if (key.operation() == Operation.DERIVATIVES) {
                VECTOR.emitStore(code, y, () -> emitSignalAddress(index, Signal.Y.getIndex(0) + lane));
                VECTOR.emitStore(code, residual, () -> emitSignalAddress(index, Signal.U.getIndex(0) + lane));
                VECTOR.emitStore(code, z, () -> emitSignalAddress(index, Signal.Z.getIndex(0) + lane));
            }
            emitShift(yLags, y);
            emitShift(zLags, z);
        };
    }

    /** As {@link #prepareForwardStep}. A step loads only the latest factor of each signal, and keeps the others from the steps before. */
    private Runnable prepareProductStep(int lane) {
        List<LaggedProduct> products = key.listProducts();
        Map<Signal, IntSummaryStatistics> stepsBySignal = new EnumMap<>(Signal.class);
        for (LaggedProduct product : products) {
            stepsBySignal
                    .computeIfAbsent(product.left(), _ -> new IntSummaryStatistics())
                    .accept(product.getLeftStep());
            stepsBySignal
                    .computeIfAbsent(product.right(), _ -> new IntSummaryStatistics())
                    .accept(product.getRightStep());
        }
        Map<Signal, Factors> factors = new EnumMap<>(Signal.class);
        stepsBySignal.forEach((signal, steps) -> factors.put(
                signal,
                new Factors(
                        steps.getMax(),
                        code.allocateLocal(TypeKind.REFERENCE),
                        emitEach(
                                steps.getMax() - steps.getMin(),
                                i -> emitSignal(FIRST_INDEX, signal.getIndex(steps.getMax() - 1 - i) + lane)))));
        int[] sums = emitEach(products.size(), i -> emitLag(products.get(i).getRow() * LANE_COUNT + lane));
        return () -> {
            factors.forEach((signal, own) -> code.aload(emitSignal(index, signal.getIndex(own.latestStep) + lane))
                    .astore(own.latest));
            for (int i = 0; i < sums.length; i++) {
                LaggedProduct product = products.get(i);
                Factors lefts = requireNonNull(factors.get(product.left()));
                int left = lefts.getSlot(product.getLeftStep());
                int right = requireNonNull(factors.get(product.right())).getSlot(product.getRightStep());
                // One of the two is the latest of its signal.
                int sum = left == lefts.latest
                        ? emitCall(MULTIPLY_ADD, left, right, sums[i])
                        : emitCall(MULTIPLY_ADD, right, left, sums[i]);
                code.aload(sum).astore(sums[i]);
            }
            factors.values().forEach(own -> emitShift(own.lags, own.latest));
        };
    }

    /** The latest lag comes last, so that one step waits for only one operation of the step before. */
    private int emitFilter(int input, int[] weights, int[] lags) {
        int sum = input;
        for (int i = weights.length - 1; i >= 0; i--) {
            sum = emitCall(MULTIPLY_ADD, weights[i], lags[i], sum);
        }
        return sum;
    }

    private void emitProducts(int left, int[] rights, int[] sums) {
        for (int i = 0; i < sums.length; i++) {
            code.aload(emitCall(MULTIPLY_ADD, left, rights[i], sums[i])).astore(sums[i]);
        }
    }

    private void emitShift(int[] lags, int latest) {
        for (int i = lags.length - 1; i >= 0; i--) {
            code.aload(i == 0 ? latest : lags[i - 1]).astore(lags[i]);
        }
    }

    private int[] emitSums(int firstRow, int count, int lane) {
        return emitEach(count, i -> {
            VECTOR.emitBroadcast(code, code::dconst_0);
            int slot = storeVector();
            finalAddressesBySlot.put(slot, () -> emitStateAddress((firstRow + i) * LANE_COUNT + lane));
            return slot;
        });
    }

    private int emitLag(int stateIndex) {
        return emitUpdatedVariable(() -> emitStateAddress(stateIndex));
    }

    private int[] emitDerivativeLags(Signal signal, int count, int lane) {
        return emitEach(
                count,
                i -> key.operation() == Operation.DERIVATIVES
                        ? emitSignal(FIRST_INDEX, signal.getIndex(-1 - i) + lane)
                        : emitUpdatedVariable(() -> emitSignalAddress(END_INDEX, signal.getIndex(-1 - i) + lane)));
    }

    /** Loads a variable that is written back to {@code address} after the loop. */
    private int emitUpdatedVariable(Runnable address) {
        int slot = emitLoad(address);
        finalAddressesBySlot.put(slot, address);
        return slot;
    }

    private int emitWeight(int weightIndex) {
        VECTOR.emitBroadcast(
                code, () -> code.aload(WEIGHTS).loadConstant(weightIndex).daload());
        return storeVector();
    }

    private int emitValue(int lane) {
        int value = emitLoad(() -> code.aload(VALUES)
                .iload(index)
                .iload(VALUE_OFFSET)
                .iadd()
                .loadConstant(lane)
                .iadd());
        return key.hasMean() ? emitCall(SUBTRACT, value, mean[0]) : value;
    }

    private int emitSignal(int indexSlot, int offset) {
        return emitLoad(() -> emitSignalAddress(indexSlot, offset));
    }

    private void emitSignalAddress(int indexSlot, int offset) {
        code.aload(SIGNALS).iload(indexSlot).loadConstant(offset).iadd();
    }

    private void emitStateAddress(int stateIndex) {
        code.aload(STATE)
                .iload(FIRST_INDEX)
                .loadConstant(LANE_COUNT - 1)
                .iand()
                .loadConstant(stateIndex)
                .iadd();
    }

    private int emitLoad(Runnable address) {
        VECTOR.emitLoad(code, address);
        return storeVector();
    }

    /**
     * The first operand must not be carried from the previous step. C2 knows no exact class for such a receiver, and may keep a virtual call, for which
     * every step allocates.
     */
    private int emitCall(Operator operator, int... operands) {
        for (int operand : operands) {
            code.aload(operand);
        }
        VECTOR.emitOperator(code, operator);
        return storeVector();
    }

    private int storeVector() {
        int slot = code.allocateLocal(TypeKind.REFERENCE);
        code.astore(slot);
        return slot;
    }
}
