package io.arimadb.model.kernel;

import static io.arimadb.model.kernel.RecurrenceDefinition.NO_FEEDBACK;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.arimadb.model.kernel.Program.Filter;
import io.arimadb.model.kernel.RecurrenceDefinition.Summand;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A recurrence's programs and the layout of its state, which is the recent values of each signal with feedback.
 *
 * @param sumKernels all filters and products
 * @param stateKernels all filters; the lanes of a common shape also compute the products, to use its precompiled loops
 * @param historyKernels the filters without feedback, whose lagged values follow from the preceding rows
 * @param maxLags the longest lag at which each signal is read
 */
record FilterGraph(
        ProgramKernels sumKernels,
        ProgramKernels stateKernels,
        ProgramKernels historyKernels,
        List<Summand> summands,
        int residualSignal,
        int[] maxLags,
        List<StateBlock> stateBlocks) {
    static final int MAX_TILE_LENGTH = 512;

    private static final int MIN_TILE_LENGTH = 128;
    private static final int MAX_SINGLE_LOOP_LENGTH = 16;
    private static final int MAX_CACHED_SUMMAND_COUNT = 200_000;

    private static final LoadingCache<RecurrenceShape, Variants> CACHE = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_SUMMAND_COUNT)
            .weigher((RecurrenceShape _, Variants variants) ->
                    variants.exact().summands().size() + 100)
            .executor(Runnable::run)
            .build(FilterGraph::buildVariants);

    /** The graphs of {@link RecurrenceDefinition}'s two forms. The steady state is a prefix of the exact state. */
    record Variants(FilterGraph steady, FilterGraph exact) {}

    /**
     * The last {@code length} values of {@code signal}, oldest first, at {@code offset} in a state.
     *
     * @param parent the block of the filter's input, if that inverts the same factor, so that one scan corrects both
     * @param scanCount the number of scans after which this block is exact
     */
    record StateBlock(
            int signal,
            int offset,
            int length,
            int factorIndex,
            @Nullable StateBlock parent,
            int scanCount) {
        int getChainLength() {
            return parent == null ? 1 : parent.getChainLength() + 1;
        }

        /** Returns the largest absolute value of this block in {@code state}, whose numbers take {@code width} doubles. */
        double computeMaxNorm(double[] state, int width) {
            double norm = 0;
            for (int i = 0; i < length; i++) {
                norm = Math.max(norm, Math.abs(state[(offset + i) * width]));
            }
            return norm;
        }
    }

    static Variants getVariants(RecurrenceShape shape) {
        return CACHE.get(shape.withoutDifferencing());
    }

    int getSignalCount() {
        return Program.FIRST_FILTER_SIGNAL + sumKernels.program().filters().size();
    }

    /**
     * Returns the power of two at whose multiples tiles end, which is part of the summation order. Long tiles amortize
     * calls; a program of several loops needs short ones, so that the signals between its loops stay in cache.
     */
    int getTileLength(int laneCount) {
        return laneCount == 1 || sumKernels.program().getLength() <= MAX_SINGLE_LOOP_LENGTH
                ? MAX_TILE_LENGTH
                : MIN_TILE_LENGTH;
    }

    int getStateLength() {
        return stateBlocks.isEmpty()
                ? 0
                : stateBlocks.getLast().offset() + stateBlocks.getLast().length();
    }

    /** Returns the number of scans after which, up to rounding, all states are exact. */
    int getScanCount() {
        int scanCount = 0;
        for (StateBlock block : stateBlocks) {
            scanCount = Math.max(scanCount, block.scanCount());
        }
        return scanCount;
    }

    private static Variants buildVariants(RecurrenceShape shape) {
        RecurrenceDefinition steady = RecurrenceDefinition.defineSteady(shape);
        RecurrenceDefinition exact = steady.defineExact();
        int[] maxLags = new int[Program.FIRST_FILTER_SIGNAL + exact.getFeedbackFactors().length];
        // Forecasts start from the residuals in the state that the series ends with.
        maxLags[exact.getResidualSignal()] = shape.order().getMaLag();
        Stream.concat(Stream.of(steady.getProgram(), exact.getProgram()), exact.getSections().stream())
                .flatMap(Program::streamOperands)
                .forEach(operand -> maxLags[operand.signal()] = Math.max(maxLags[operand.signal()], operand.lag()));
        FilterGraph steadyGraph = buildGraph(steady, maxLags, shape);
        return new Variants(
                steadyGraph,
                exact.getProgram().equals(steady.getProgram()) ? steadyGraph : buildGraph(exact, maxLags, shape));
    }

    private static FilterGraph buildGraph(RecurrenceDefinition definition, int[] maxLags, RecurrenceShape shape) {
        Program program = definition.getProgram();
        Map<Integer, StateBlock> blocks = layOutState(program.filters(), definition.getFeedbackFactors(), maxLags);
        List<Filter> historyFilters = program.filters().stream()
                .filter(filter -> !blocks.containsKey(filter.signal()))
                .toList();
        LoopLayout layout = shape.isCommon()
                ? LoopLayout.createFixed(definition.getSections(), maxLags)
                : shape.isSeasonalGradient()
                        ? LoopLayout.createElementary(program, maxLags)
                        : LoopLayout.createUnconstrained(program, maxLags);
        ProgramKernels sumKernels = ProgramKernels.create(program, layout);
        ProgramKernels stateKernels = ProgramKernels.createForFilters(program.filters(), maxLags);
        return new FilterGraph(
                sumKernels,
                shape.isCommon()
                        ? new ProgramKernels(
                                stateKernels.program(), stateKernels.singleLane(), sumKernels.interleaved())
                        : stateKernels,
                ProgramKernels.createForFilters(historyFilters, maxLags),
                definition.getSummands(),
                definition.getResidualSignal(),
                maxLags,
                List.copyOf(blocks.values()));
    }

    private static Map<Integer, StateBlock> layOutState(List<Filter> filters, int[] feedbackFactors, int[] maxLags) {
        Map<Integer, StateBlock> blocks = new LinkedHashMap<>();
        int offset = 0;
        for (int i = 0; i < filters.size(); i++) {
            if (feedbackFactors[i] == NO_FEEDBACK) {
                continue;
            }
            int signal = filters.get(i).signal();
            StateBlock input = blocks.get(filters.get(i).input().signal());
            StateBlock parent = input != null && input.factorIndex() == feedbackFactors[i] ? input : null;
            int scanCount = (input == null ? 0 : input.scanCount()) + (parent == null ? 1 : 0);
            blocks.put(signal, new StateBlock(signal, offset, maxLags[signal], feedbackFactors[i], parent, scanCount));
            offset += maxLags[signal];
        }
        return blocks;
    }
}
