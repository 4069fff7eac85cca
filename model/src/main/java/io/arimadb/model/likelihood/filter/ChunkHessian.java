package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;
import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import com.google.common.collect.Multimaps;
import com.google.common.primitives.Doubles;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.LagPolynomials;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.DifferencedChunk;
import io.arimadb.model.likelihood.ExpandedModel;
import io.arimadb.model.likelihood.filter.HessianSweep.Signal;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.numbers.core.DD;

/**
 * The Hessian of a seeded chunk's SSE by the coefficients. A window's SSE is the minimum over the corrections {@code c} of the sum of squares {@code F}
 * of the corrected rows, so its Hessian by the coefficients {@code t} is {@code F_tt - F_tc F_cc^-1 F_ct}. It filters across long gaps, which {@link SegmentPatches} correct.
 * See journal/analytic-hessian.md. Not thread-safe.
 */
final class ChunkHessian {
    /** Limits the doubles of one {@link #computeAll}, besides those of the solver, so that a pass on a full chunk fits a heap of 110 MB. */
    static final int MAX_DOUBLE_COUNT = 5 << 18;

    /**
     * The windows, which outlive {@link #computeAll}, have at most {@link #estimateDoubleCount} divided by this: 4 of at least 12 doubles for each
     * missing row.
     */
    static final int WINDOW_SHARE_DIVISOR = 3;

    private final ExpandedModel model;
    private final ChunkValues chunk;
    private final TaskInput input;
    private final List<SolvedWindow> windows = new ArrayList<>();
    private final int overlapLength;
    private final int seedLength;
    private final int p;
    private final int q;
    private final int coefficientCount;
    private final double[] differencing;

    /** The coefficients of {@code a(B)}. */
    private final double[] integratedAr;

    /** {@code 1 / theta(1)}. */
    private final double maGain;

    /** What a mean of 1 subtracts from each residual. The start of a window differs from this, but equally in both windows. */
    private final double meanGain;

    /** Half of the Hessian, padded. Only its lower triangle is complete. */
    private final double[] halfHessian = new double[WIDTH * WIDTH];

    ChunkHessian(ExpandedModel model, ChunkValues chunk, TaskInput input, int overlapLength) {
        this.model = model;
        this.chunk = chunk;
        this.input = input;
        this.overlapLength = (int) Math.min(overlapLength, input.firstRowIndex());
        seedLength = getSeedLength(overlapLength);
        p = model.getOrder().getArLag();
        q = model.getOrder().getMaLag();
        coefficientCount = model.getCoefficients().length;
        differencing = LagPolynomials.expandDifferencing(model.getOrder());
        integratedAr = new double[p + differencing.length];
        Arrays.setAll(integratedAr, i -> i == 0 ? 1 : -model.getIntegratedArWeights()[i - 1].hi());
        maGain = 1 / Arrays.stream(model.getMaWeights()).reduce(DD.ONE, DD::add).hi();
        meanGain = maGain
                * Arrays.stream(model.getArWeights())
                        .reduce(DD.ONE, DD::subtract)
                        .hi();
    }

    /** Returns the rows of the shortest chunk whose lanes can seed each other. */
    static int getMinRowCount(int overlapLength) {
        return LANE_COUNT * getSeedLength(overlapLength);
    }

    /** Returns the doubles that an instance holds, besides those of {@link #estimateSharedDoubleCount}. */
    static long estimateDoubleCount(Order order, int rowCount, int historyLength, int missingCount) {
        int totalCount = missingCount + Math.min(missingCount, historyLength);
        return HessianSweep.estimateDoubleCount(rowCount / LANE_COUNT + historyLength)
                + HessianSweep.estimateDoubleCount(historyLength)
                + CorrectedRows.estimateDoubleCount(totalCount, order.getDifferencingLag())
                + (WIDTH + 2L) * totalCount
                + historyLength;
    }

    /** Returns the doubles that {@link #computeAll} needs for one instance at a time, besides those of the solver. */
    static long estimateSharedDoubleCount(Order order, int historyLength, int missingCount) {
        return HessianSweep.SIGNAL_ARRAY_LENGTH
                + DifferencedBlock.estimateDoubleCount()
                + 2 * CorrectedRows.estimateDoubleCount(missingCount, order.getDifferencingLag())
                + historyLength;
    }

    /** Completes {@code hessians}, which have the same chunk and all their windows. Those with the same differenced rows share their reads. */
    static void computeAll(List<ChunkHessian> hessians) {
        SolverBuffers buffers = new SolverBuffers();
        double[] signals = new double[HessianSweep.SIGNAL_ARRAY_LENGTH];
        for (List<ChunkHessian> group : Multimaps.asMap(Multimaps.index(hessians, ChunkHessian::getDifferencesKey))
                .values()) {
            int rowCount = group.getFirst().chunk.getRowCount();
            DifferencedBlock block = new DifferencedBlock(group.getFirst().createDifferences(), rowCount);
            List<List<HessianSweep>> sweeps = group.stream()
                    .map(hessian -> hessian.createSweeps(block, signals))
                    .toList();
            HessianSweep.runSweeps(
                    sweeps.stream().flatMap(List::stream).toList(), DifferencedBlock.getEndStep(rowCount));
            for (int i = 0; i < group.size(); i++) {
                group.get(i).addTerms(sweeps.get(i), buffers);
            }
        }
    }

    /** Takes the window of the chunk, and then that of its overlap. */
    void addWindow(SolvedWindow window) {
        int[] longGapRows = MissingRows.find(chunk, input.historyRows(), Integer.MAX_VALUE)
                .orElseThrow()
                .longGapRows();
        windows.add(window.markLongGaps(getEndRow(window), longGapRows));
    }

    List<SolvedWindow> getWindows() {
        return windows;
    }

    /** Returns the change of the SSE's gradient over {@code step}, to first order. */
    DD[] predictGradientChange(double[] step) {
        double[] change = new double[coefficientCount];
        for (int i = 0; i < coefficientCount; i++) {
            for (int j = 0; j < coefficientCount; j++) {
                change[i] += 2 * halfHessian[Math.max(i, j) * WIDTH + Math.min(i, j)] * step[j];
            }
        }
        return DoubleDoubles.fromDoubles(change);
    }

    /** The filters decay to 1e-16 within an overlap, and a Hessian needs half of those digits. */
    private static int getSeedLength(int overlapLength) {
        return overlapLength / 2;
    }

    /** Returns what the chunk's differences depend on: their lag and the last rows of the history. */
    private List<?> getDifferencesKey() {
        int lag = differencing.length - 1;
        return List.of(lag, Doubles.asList(input.historyRows().sliceTail(lag).values()));
    }

    private int getEndRow(SolvedWindow window) {
        return window.sign() > 0 ? chunk.getRowCount() : 0;
    }

    private DifferencedChunk createDifferences() {
        return new DifferencedChunk(chunk, input.history(), model.getOrder().listDifferencePeriods());
    }

    private List<HessianSweep> createSweeps(DifferencedBlock block, double[] signals) {
        int firstRow = findFirstRow(windows.getLast());
        double[] history = createDifferences().readRows(firstRow, -firstRow);
        int undefinedCount = (int) Math.max(0, differencing.length - 1 - (input.firstRowIndex() + firstRow));
        ScoreDerivatives terms = new ScoreDerivatives(p, q, differencing, integratedAr);
        return windows.stream()
                .map(window ->
                        new CorrectedRows(block, history, differencing, window, getEndRow(window), undefinedCount))
                .map(rows -> new HessianSweep(model, rows, terms, seedLength, signals))
                .toList();
    }

    /** Both windows have the same terms long before the chunk, so the sweeps omit those. A gap suspends the decay. */
    private int findFirstRow(SolvedWindow overlap) {
        int missingCount = overlap.corrections().length - overlap.findMissingIndex(-overlapLength);
        return -Math.min(overlapLength, seedLength + 2 * missingCount);
    }

    private void addTerms(List<HessianSweep> sweeps, SolverBuffers buffers) {
        SolvedWindow first = windows.getFirst();
        ResponseTables tables = new ResponseTables(first.basis(), first.layout().blockLength, buffers);
        double[] response = computeResponse();
        for (int index = 0; index < windows.size(); index++) {
            SolvedWindow window = windows.get(index);
            HessianSweep sweep = sweeps.get(index);
            double[] mixed = sweep.getScoreDerivatives();
            completeMixedDerivatives(sweep, response, mixed);
            // Later evaluations have overwritten the tape.
            double[] explained = new double[WIDTH * WIDTH];
            window.factorRanges(tables, buffers, filter -> {
                double[] products = filter.computeExplainedProducts(mixed);
                Arrays.setAll(explained, i -> explained[i] + products[i]);
            });
            for (int i = 0; i < coefficientCount; i++) {
                for (int j = 0; j <= i; j++) {
                    halfHessian[i * WIDTH + j] +=
                            window.sign() * (computeDirectTerm(sweep, i, j) - explained[i * WIDTH + j]);
                }
            }
        }
    }

    /** Returns half of {@code F_tt} for the coefficients {@code i} and {@code j}, which is not above it. */
    private double computeDirectTerm(HessianSweep sweep, int i, int j) {
        if (j == p + q) {
            return meanGain * meanGain * (sweep.rows.endRow - sweep.rows.firstRow);
        }
        Signal right = getSignal(j);
        if (i == p + q) {
            return meanGain * sweep.sumSignal(right, getLag(j))
                    + (j < p ? 1 : meanGain) * maGain * sweep.sumSignal(Signal.U, 0);
        }
        double product = getSignal(i) == right
                ? sweep.sumProducts(right, getLag(j), right, getLag(i))
                : sweep.sumProducts(Signal.Z, getLag(i), right, getLag(j));
        return i < p
                ? product
                : product + (j < p ? 1 : 2) * sweep.sumProducts(Signal.U, 0, right, getLag(i) + getLag(j));
    }

    /** Adds the mean's column to the {@link ScoreDerivatives}, and the last forward values, which the longest lags have pushed out of the range. */
    private void completeMixedDerivatives(HessianSweep sweep, double[] response, double[] mixed) {
        SolvedWindow window = sweep.rows.window;
        int firstIndex = window.findMissingIndex(sweep.rows.firstRow);
        double[] responseSums = response.clone();
        for (int i = 1; i < responseSums.length; i++) {
            responseSums[i] += responseSums[i - 1];
        }
        for (int index = mixed.length / WIDTH - 1; index >= firstIndex; index--) {
            int distance = sweep.rows.endRow - window.layout().missingRows[index];
            if (model.hasMean()) {
                mixed[index * WIDTH + p + q] = meanGain * responseSums[Math.min(distance, seedLength) - 1];
            } else if (distance > seedLength) {
                return;
            }
            for (int i = 0; distance <= seedLength && i < p + q; i++) {
                for (int lag = getLag(i) + 1; lag <= Math.min(i < p ? p : q, distance + getLag(i)); lag++) {
                    mixed[index * WIDTH + i] +=
                            sweep.getLastValue(getSignal(i), lag) * response[distance + getLag(i) - lag];
                }
            }
        }
    }

    /** Returns the residuals that a correction of 1 causes. */
    private double[] computeResponse() {
        double[] maWeights = DoubleDoubles.getHighParts(model.getMaWeights());
        double[] response = Arrays.copyOf(integratedAr, seedLength);
        for (int i = 1; i < response.length; i++) {
            for (int lag = Math.min(i, q); lag > 0; lag--) {
                response[i] -= maWeights[lag - 1] * response[i - lag];
            }
        }
        return response;
    }

    private Signal getSignal(int coefficient) {
        return coefficient < p ? Signal.Y : Signal.Z;
    }

    private int getLag(int coefficient) {
        return 1 + (coefficient < p ? coefficient : coefficient - p);
    }
}
