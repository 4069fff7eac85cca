package io.arimadb.model.kernel;

import com.google.common.primitives.Ints;
import io.arimadb.model.kernel.Program.Filter;
import io.arimadb.model.kernel.Program.Operand;
import io.arimadb.model.kernel.Program.Product;
import io.arimadb.model.kernel.Program.Term;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Consecutive filters and products of a program, renumbered as the body of one {@link Loop}. */
final class FusedStage {
    static final int MAX_REGISTER_LAG = 5;

    private final Program part;
    private final int laneCount;
    /** The body's number for each operand in memory, and for each signal that the body defines, at lag 0. */
    private final Map<Operand, Integer> signalNumbers = new LinkedHashMap<>();

    private final Map<Integer, Integer> weightNumbers = new LinkedHashMap<>();
    private final List<Integer> registerLags = new ArrayList<>();
    private final Program body;

    FusedStage(Program part, int laneCount) {
        this.part = part;
        this.laneCount = laneCount;
        body = new Program(
                part.filters().stream().map(this::renumberFilter).toList(),
                part.products().stream()
                        .map(product -> new Product(renumberOperand(product.left()), renumberOperand(product.right())))
                        .toList());
    }

    /** Returns the number of values that the loop holds in registers. */
    int countRegisters() {
        int lagCount = registerLags.stream().mapToInt(lag -> Math.max(1, lag)).sum();
        return weightNumbers.size() + lagCount + body.products().size();
    }

    /**
     * Returns the loop's shape.
     *
     * @param sharedSignals the signals that are read outside the stage that defines them
     * @param maxLags how many lagged values of each signal must be in memory after a tile
     */
    Loop.Shape createShape(Set<Integer> sharedSignals, int[] maxLags) {
        Set<Integer> storedSignals = new HashSet<>();
        for (int i = 0; i < part.filters().size(); i++) {
            int signal = part.filters().get(i).signal();
            int number = body.filters().get(i).signal();
            if (sharedSignals.contains(signal) || maxLags[signal] > registerLags.get(number)) {
                storedSignals.add(number);
            }
        }
        // A filter's input is always read from memory, so that a loop serves both kinds of input.
        Operand one = new Operand(Program.ONE, 0);
        boolean isOneAnInput =
                part.filters().stream().anyMatch(filter -> filter.input().equals(one));
        int constantSignal = isOneAnInput ? -1 : signalNumbers.getOrDefault(one, -1);
        // Without lags or sums, a narrow register can visit the elements in memory order, instead of each cache line
        // twice.
        boolean isElementwise = part.products().isEmpty()
                && part.streamOperands().allMatch(operand -> operand.lag() == 0)
                && storedSignals.size() == part.filters().size();
        int stride = isElementwise ? InstructionSet.forLaneCount(laneCount).getRegisterLaneCount() : laneCount;
        return new Loop.Shape(
                body, List.copyOf(registerLags), storedSignals, constantSignal, weightNumbers.size(), stride);
    }

    /** Returns the kernel that runs {@code loop} for this stage, whose first product has {@code firstProductIndex}. */
    Kernel bindLoop(Loop.Shape shape, Loop loop, int firstProductIndex) {
        int[] signalIndexes =
                signalNumbers.keySet().stream().mapToInt(Operand::signal).toArray();
        int[] lagOffsets = signalNumbers.keySet().stream()
                .mapToInt(operand -> operand.lag() * laneCount)
                .toArray();
        int[] storedSignals = shape.storedSignals().stream()
                .mapToInt(number -> signalIndexes[number])
                .toArray();
        Loop.Binding binding = new Loop.Binding(
                signalIndexes, lagOffsets, Ints.toArray(weightNumbers.keySet()), firstProductIndex * laneCount);
        int laneStride = InstructionSet.forLaneCount(laneCount).getRegisterLaneCount();
        return (weights, signals, stepCount, laneSums) -> {
            for (int signal : storedSignals) {
                signals.reserveTile(signal, stepCount);
            }
            for (int lane = 0; lane < shape.laneCount(); lane += laneStride) {
                loop.runSteps(
                        binding,
                        signals.getWindows(),
                        signals.getStepIndexes(),
                        weights,
                        laneSums,
                        lane,
                        stepCount * (laneCount / shape.laneCount()));
            }
        };
    }

    private Filter renumberFilter(Filter filter) {
        Operand input = renumberOperand(filter.input());
        List<Term> terms = new ArrayList<>();
        for (Term term : filter.terms()) {
            int weightNumber = weightNumbers.computeIfAbsent(term.weightIndex(), _ -> weightNumbers.size());
            terms.add(new Term(renumberOperand(term.operand()), weightNumber));
        }
        return new Filter(renumberOperand(filter.getOutput()).signal(), input, terms);
    }

    private Operand renumberOperand(Operand operand) {
        boolean isInRegister = operand.lag() <= MAX_REGISTER_LAG && part.definesSignal(operand.signal());
        int registerLag = isInRegister ? operand.lag() : 0;
        int number = signalNumbers.computeIfAbsent(operand.addLag(-registerLag), _ -> signalNumbers.size());
        if (number == registerLags.size()) {
            registerLags.add(0);
        }
        registerLags.set(number, Math.max(registerLags.get(number), registerLag));
        return new Operand(number, registerLag);
    }
}
