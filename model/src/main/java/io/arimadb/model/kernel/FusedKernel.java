package io.arimadb.model.kernel;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.arimadb.model.kernel.Program.Operand;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Executes a program as a few generated loops, each with as many filters and products as the registers hold. The SSE and
 * gradient of an ordinary order are one loop that reads each value once and stores nothing.
 */
record FusedKernel(List<Kernel> stages, Map<Loop.Shape, Loop> loops) implements Kernel {
    /** With 12 seasonal filters, C2 sometimes stops inlining, and the loop then allocates its vectors forever. */
    private static final int MAX_VECTOR_FILTER_COUNT = 8;

    private static final LoadingCache<Loop.Shape, Loop> LOOPS =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build(LoopGenerator::generateLoop);

    static FusedKernel create(LoopLayout layout, int laneCount) {
        List<Program> parts = layout.sections().stream()
                .flatMap(section -> splitProgram(section, layout, laneCount).stream())
                .toList();
        Set<Integer> sharedSignals = parts.stream()
                .flatMap(part ->
                        part.streamOperands().map(Operand::signal).filter(signal -> !part.definesSignal(signal)))
                .collect(Collectors.toSet());
        List<Kernel> stages = new ArrayList<>();
        Map<Loop.Shape, Loop> loops = new HashMap<>();
        int productIndex = 0;
        for (Program part : parts) {
            if (canFuse(part, layout, laneCount)) {
                FusedStage stage = new FusedStage(part, laneCount);
                Loop.Shape shape = stage.createShape(sharedSignals, layout.maxLags());
                stages.add(stage.bindLoop(shape, loops.computeIfAbsent(shape, LOOPS::get), productIndex));
            } else {
                stages.add(Kernel.createGeneric(part, laneCount));
            }
            productIndex += part.products().size();
        }
        return new FusedKernel(List.copyOf(stages), loops);
    }

    /** Makes later kernels generate {@code loops} again. */
    static void discardLoops(Map<Loop.Shape, Loop> loops) {
        loops.forEach(LOOPS.asMap()::remove);
    }

    @Override
    public void runTile(double[] weights, SignalBuffer signals, int stepCount, double[] laneSums) {
        for (Kernel stage : stages) {
            stage.runTile(weights, signals, stepCount, laneSums);
        }
    }

    private static boolean canFuse(Program part, LoopLayout layout, int laneCount) {
        return part.filters().stream().allMatch(filter -> filter.getInterleavedTermCount() == 0)
                && (laneCount == 1 || part.filters().size() <= MAX_VECTOR_FILTER_COUNT)
                && new FusedStage(part, laneCount).countRegisters() <= layout.maxRegisterCount();
    }

    /** Splits greedily. A filter that is too long to fuse is a part of its own. */
    private static List<Program> splitProgram(Program program, LoopLayout layout, int laneCount) {
        List<Program> parts = new ArrayList<>();
        for (int firstIndex = 0, endIndex = 1; firstIndex < program.getLength(); endIndex++) {
            if (endIndex == program.getLength()
                    || !canFuse(program.getPart(firstIndex, endIndex + 1), layout, laneCount)) {
                parts.add(program.getPart(firstIndex, endIndex));
                firstIndex = endIndex;
            }
        }
        return parts;
    }
}
