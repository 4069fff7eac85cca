package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static io.arimadb.model.series.ChunkValues.SPECIES;

import com.google.common.primitives.ImmutableIntArray;
import io.arimadb.model.likelihood.filter.FilterBuffers.Buffer;
import io.arimadb.model.likelihood.filter.FilterShape.Tier;
import io.arimadb.model.likelihood.filter.StepGraph.Call;
import io.arimadb.model.likelihood.filter.StepGraph.Cell;
import io.arimadb.model.likelihood.filter.StepGraph.Constant;
import io.arimadb.model.likelihood.filter.StepGraph.Input;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jdk.incubator.vector.DoubleVector;
import org.apache.commons.numbers.core.DD;

/**
 * Interprets a {@link StepGraph} in double-double arithmetic on all lanes of a chunk. A generated loop would have thousands of
 * vector operations, which the JIT compiler cannot inline. Not thread-safe.
 */
final class CompensatedVectorFilterKernel implements FilterKernel {
    /** A register has the high parts of all lanes, and then their low parts, like an element of a buffer. */
    private static final int REGISTER_LENGTH = 2 * LANE_COUNT;

    /** An instruction has the offsets of its target, two factors and an addend. A division has no addend. */
    private static final int INSTRUCTION_LENGTH = 4;

    private static final int NO_ADDEND = -1;

    private final Map<TileLoop.Key, Program> programs = new HashMap<>();

    /** Connects the register at {@code offset} to a cell, which moves by {@code stepStride} elements a step. */
    private record Binding(double[] array, int index, int stepStride, int offset) {
        int getArrayOffset(int step) {
            return (step * stepStride + index) * REGISTER_LENGTH;
        }
    }

    /** Each node has the register with its index. */
    private static final class Program {
        final double[] registers;
        final int[] instructions;
        final List<Binding> inputs = new ArrayList<>();
        final List<Binding> outputs = new ArrayList<>();

        Program(StepGraph graph, FilterBuffers buffers) {
            int zero = graph.getZero();
            int one = graph.getOne();
            int minusOne = graph.negate(one);
            registers = new double[graph.getNodes().size() * REGISTER_LENGTH];
            fillRegister(one, DD.ONE);
            fillRegister(minusOne, DD.ONE.negate());
            ImmutableIntArray.Builder offsets = ImmutableIntArray.builder();
            for (int node : graph.findLiveNodes().stream().toArray()) {
                switch (graph.getNodes().get(node)) {
                    case Constant(double value) -> fillRegister(node, DD.of(value));
                    case Input(Cell cell)
                    when cell.buffer() == Buffer.WEIGHTS ->
                        fillRegister(node, buffers.precision.readNumber(buffers.weights, cell.index()));
                    case Input(Cell cell) -> inputs.add(bindCell(cell, node, buffers));
                    case Call call -> {
                        int first = call.operands().getFirst();
                        int last = call.operands().getLast();
                        List<Integer> nodes = switch (call.operator()) {
                            case ADD -> List.of(node, last, one, first);
                            case SUBTRACT -> List.of(node, last, minusOne, first);
                            case NEGATE -> List.of(node, first, minusOne, zero);
                            case MULTIPLY -> List.of(node, first, last, zero);
                            case MULTIPLY_ADD ->
                                List.of(node, first, call.operands().get(1), last);
                            case DIVIDE -> List.of(node, first, last, NO_ADDEND);
                        };
                        nodes.forEach(index -> offsets.add(index == NO_ADDEND ? NO_ADDEND : index * REGISTER_LENGTH));
                    }
                }
            }
            instructions = offsets.build().toArray();
            graph.getOutputs().forEach((cell, node) -> outputs.add(bindCell(cell, node, buffers)));
        }

        void runStep(int step) {
            for (Binding input : inputs) {
                copyRegister(input.array, input.getArrayOffset(step), registers, input.offset);
            }
            for (int i = 0; i < instructions.length; i += INSTRUCTION_LENGTH) {
                if (instructions[i + 3] == NO_ADDEND) {
                    divide(registers, instructions[i], instructions[i + 1], instructions[i + 2]);
                } else {
                    multiplyAdd(
                            registers, instructions[i], instructions[i + 1], instructions[i + 2], instructions[i + 3]);
                }
            }
            for (Binding output : outputs) {
                copyRegister(registers, output.offset, output.array, output.getArrayOffset(step));
            }
        }

        private void fillRegister(int node, DD number) {
            int offset = node * REGISTER_LENGTH;
            Arrays.fill(registers, offset, offset + LANE_COUNT, number.hi());
            Arrays.fill(registers, offset + LANE_COUNT, offset + REGISTER_LENGTH, number.lo());
        }

        private static Binding bindCell(Cell cell, int node, FilterBuffers buffers) {
            Buffer buffer = cell.buffer();
            return new Binding(
                    buffers.getArray(buffer),
                    cell.index(),
                    buffer.getStepStride(buffers.shape),
                    node * REGISTER_LENGTH);
        }
    }

    /** Returns a bound on the size of the programs of a sweep and its lookahead, and of the graph from which one is built. */
    static long estimateDoubleCount(FilterShape shape) {
        long size = GeneratedFilterKernel.supportsShape(shape) ? shape.getSize() + 3 : 0;
        long nodeCount = 6 * size * size;
        return 2L
                * Operation.values().length
                * Tier.values().length
                * nodeCount
                * (REGISTER_LENGTH + INSTRUCTION_LENGTH);
    }

    /** All calls must pass the same {@code buffers}. */
    @Override
    public void runTile(Operation operation, Tier tier, FilterBuffers buffers, int firstStep, int stepCount) {
        Program program = programs.computeIfAbsent(
                new TileLoop.Key(buffers.shape, LANE_COUNT, operation, tier),
                _ -> new Program(new StepGraph(buffers.shape, operation, tier), buffers));
        for (int i = 0; i < stepCount; i++) {
            program.runStep(firstStep + (operation == Operation.SMOOTH ? stepCount - 1 - i : i));
        }
    }

    private static void copyRegister(double[] source, int sourceOffset, double[] target, int targetOffset) {
        for (int i = 0; i < REGISTER_LENGTH; i += SPECIES.length()) {
            DoubleVector.fromArray(SPECIES, source, sourceOffset + i).intoArray(target, targetOffset + i);
        }
    }

    private static void multiplyAdd(double[] registers, int target, int left, int right, int addend) {
        for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
            DoubleVector leftHigh = DoubleVector.fromArray(SPECIES, registers, left + lane);
            DoubleVector rightHigh = DoubleVector.fromArray(SPECIES, registers, right + lane);
            DoubleVector addendHigh = DoubleVector.fromArray(SPECIES, registers, addend + lane);
            DoubleVector product = leftHigh.mul(rightHigh);
            DoubleVector error = leftHigh.fma(rightHigh, product.neg());
            error = leftHigh.fma(DoubleVector.fromArray(SPECIES, registers, right + LANE_COUNT + lane), error);
            error = rightHigh.fma(DoubleVector.fromArray(SPECIES, registers, left + LANE_COUNT + lane), error);
            DoubleVector sum = product.add(addendHigh);
            DoubleVector addendPart = sum.sub(product);
            DoubleVector low = error.add(product.sub(sum.sub(addendPart)).add(addendHigh.sub(addendPart)))
                    .add(DoubleVector.fromArray(SPECIES, registers, addend + LANE_COUNT + lane));
            DoubleVector high = sum.add(low);
            high.intoArray(registers, target + lane);
            low.sub(high.sub(sum)).intoArray(registers, target + LANE_COUNT + lane);
        }
    }

    private static void divide(double[] registers, int target, int dividend, int divisor) {
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            double high = registers[dividend + lane] / registers[divisor + lane];
            double remainder = Math.fma(-high, registers[divisor + lane], registers[dividend + lane])
                    + Math.fma(-high, registers[divisor + LANE_COUNT + lane], registers[dividend + LANE_COUNT + lane]);
            registers[target + lane] = high;
            registers[target + LANE_COUNT + lane] = remainder / registers[divisor + lane];
        }
    }
}
