package io.arimadb.model.likelihood.solver;

import com.google.common.collect.Lists;
import io.arimadb.common.Blocking;
import io.arimadb.model.likelihood.solver.Stage.Problem;
import io.arimadb.model.likelihood.solver.Stage.Solution;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.IntUnaryOperator;

/**
 * Solves consecutive {@link Stage}s. A backward sweep eliminates their unknowns, which gives the later stages' minimal sum of
 * squares as a form in each state; the pivots give the log determinant. A forward sweep then estimates the unknowns and the states.
 *
 * <p>If the eliminations exceed {@link #TAPE_DOUBLES}, they are repeated from checkpoints, with the same bits. Not thread-safe.
 */
final class StageSolver {
    private static final long TAPE_DOUBLES = 8 << 20;

    /** What one level of checkpoints keeps, unless that is less than two forms. */
    private static final long CHECKPOINT_DOUBLES = 1 << 20;

    private final MatrixMultiplier multiplier = new MatrixMultiplier();
    private final long tapeDoubles;
    /** Holds one stage's form or covariance at a time. Only its band is cleared, so most of it is never touched. */
    private double[] workspace = {};

    private record Elimination(Problem problem, PartialCholesky cholesky, QuadraticForm later) {}

    StageSolver() {
        this(TAPE_DOUBLES);
    }

    StageSolver(long tapeDoubles) {
        this.tapeDoubles = tapeDoubles;
    }

    /** Returns a bound on the doubles that {@link #solve} holds for stages of {@code shapes}. */
    static long estimateDoubles(List<StageShape> shapes) {
        LongSummaryStatistics tape =
                shapes.stream().mapToLong(StageShape::countTapeDoubles).summaryStatistics();
        long doubles =
                shapes.stream().mapToLong(StageShape::countWorkingDoubles).reduce(0, Math::max)
                        + Math.min(tape.getSum(), Math.max(tape.getMax(), TAPE_DOUBLES));
        long formDoubles = countFormDoubles(shapes);
        for (long count = shapes.size(), length = tape.getSum(); count > 1 && length > TAPE_DOUBLES; ) {
            int partCount = countParts(length, TAPE_DOUBLES, formDoubles);
            doubles += (partCount - 1) * formDoubles;
            count = Math.ceilDiv(count, partCount);
            length = Math.min(length, count * tape.getMax());
        }
        return doubles;
    }

    /**
     * Adds the terms of {@code stages} to {@code sums}, and returns the estimate of their end state.
     *
     * @param start the estimate of their start state, given all rows of the series
     * @param later the form in their end state
     */
    Estimate solve(List<? extends Stage> stages, Estimate start, QuadraticForm later, SolverSums sums) {
        List<StageShape> shapes = Lists.transform(stages, Stage::getShape);
        long tapeLength =
                shapes.stream().mapToLong(StageShape::countTapeDoubles).sum();
        if (stages.size() <= 1 || tapeLength <= tapeDoubles) {
            return solveWithTape(stages, start, later, sums);
        }
        int partCount = countParts(tapeLength, tapeDoubles, countFormDoubles(shapes));
        List<? extends List<? extends Stage>> parts = Lists.partition(stages, Math.ceilDiv(stages.size(), partCount));
        Deque<QuadraticForm> checkpoints = new ArrayDeque<>(List.of(later));
        for (List<? extends Stage> part : parts.subList(1, parts.size()).reversed()) {
            checkpoints.push(eliminateAll(part, checkpoints.getFirst()));
        }
        Estimate estimate = start;
        for (List<? extends Stage> part : parts) {
            estimate = solve(part, estimate, checkpoints.pop(), sums);
        }
        return estimate;
    }

    /**
     * Returns the form in the start state of {@code stages}.
     *
     * @param later the form in their end state and in any further variables, which the result also ends with
     */
    QuadraticForm eliminateAll(List<? extends Stage> stages, QuadraticForm later) {
        QuadraticForm form = later;
        for (Stage stage : stages.reversed()) {
            form = eliminate(stage, form, new ArrayDeque<>());
        }
        return form;
    }

    private Estimate solveWithTape(List<? extends Stage> stages, Estimate start, QuadraticForm later, SolverSums sums) {
        Deque<Elimination> tape = new ArrayDeque<>();
        QuadraticForm form = later;
        for (Stage stage : stages.reversed()) {
            form = eliminate(stage, form, tape);
        }
        Estimate estimate = start;
        while (!tape.isEmpty()) {
            estimate = substitute(tape.pop(), estimate, sums);
        }
        return estimate;
    }

    private QuadraticForm eliminate(Stage stage, QuadraticForm later, Deque<Elimination> tape) {
        Blocking.checkInterrupted();
        StageShape shape = stage.getShape();
        int endSize = shape.endSize();
        int laterSize = later.getSize();
        int variableCount = shape.getVariableCount();
        int size = variableCount + laterSize - endSize;
        IntUnaryOperator bandEnds = size > variableCount ? _ -> size : stage.findBandEnds();
        QuadraticForm form = new QuadraticForm(getWorkspace(size), new double[size]);
        PartialCholesky.clearBand(form.matrix(), shape.unknownCount(), bandEnds);
        Problem problem = stage.formulate(form);

        if (!later.isZero()) {
            addLaterForm(problem, shape, later, form);
        }
        PartialCholesky cholesky = new PartialCholesky(form, shape.unknownCount(), bandEnds, multiplier);
        tape.push(new Elimination(problem, cholesky, later));
        return form.copyRange(shape.unknownCount(), size);
    }

    /** Adds {@code later}, at the end state of {@code problem}, to {@code form}. */
    private void addLaterForm(Problem problem, StageShape shape, QuadraticForm later, QuadraticForm form) {
        int endSize = shape.endSize();
        int laterSize = later.getSize();
        int variableCount = shape.getVariableCount();
        int size = form.getSize();
        Matrix transition = problem.buildTransition();
        int activeCount = transition.columnCount();
        Matrix weighted = multiplier.multiply(later.matrix().slice(0, laterSize, 0, endSize), transition);
        Matrix matrix = form.matrix();
        multiplier.addUpperProduct(
                matrix.sliceSquare(0, activeCount),
                1,
                transition.transpose(),
                weighted.slice(0, endSize, 0, activeCount));
        matrix.slice(0, activeCount, variableCount, size)
                .copyFrom(weighted.slice(endSize, laterSize, 0, activeCount).transpose());
        matrix.sliceSquare(variableCount, size).copyFrom(later.matrix().sliceSquare(endSize, laterSize));
        double[] score = computeScore(later, problem.getEndOffset());
        transition.addTransposedProductTo(form.vector(), score);
        System.arraycopy(score, endSize, form.vector(), variableCount, laterSize - endSize);
    }

    private Estimate substitute(Elimination elimination, Estimate start, SolverSums sums) {
        Blocking.checkInterrupted();
        PartialCholesky cholesky = elimination.cholesky();
        Problem problem = elimination.problem();
        QuadraticForm later = elimination.later();
        double[] mean = cholesky.extendMean(start.mean());
        Matrix transition = problem.buildTransition();
        double[] endMean = problem.getEndOffset().clone();
        transition.addProductTo(endMean, mean);
        Matrix covariance = Matrix.createReadOnlyZero(mean.length, mean.length);
        Matrix endCovariance = Matrix.createReadOnlyZero(endMean.length, endMean.length);
        Matrix transitionAdjoint = Matrix.createReadOnlyZero(endMean.length, transition.columnCount());
        if (sums.hasDeterminant) {
            covariance = getWorkspace(mean.length);
            cholesky.extendCovariance(start.covariance(), covariance, multiplier);
            Matrix crossCovariance =
                    multiplier.multiply(transition, covariance.sliceSquare(0, transition.columnCount()));
            endCovariance = Matrix.createZero(endMean.length, endMean.length);
            multiplier.addUpperProduct(endCovariance, 1, crossCovariance, transition.transpose());
            endCovariance.mirrorUpperTriangle();
            transitionAdjoint =
                    later.isZero() ? transitionAdjoint : multiplier.multiply(later.matrix(), crossCovariance);
        }
        Estimate variables = new Estimate(mean, covariance);
        sums.addPivots(cholesky.computeLogDeterminant(), cholesky.estimateErrors(variables));
        problem.addSums(new Solution(variables, later, computeScore(later, endMean), transitionAdjoint), sums);
        return new Estimate(endMean, endCovariance);
    }

    /** Returns a square matrix with undefined elements, which is valid until the next call. */
    private Matrix getWorkspace(int size) {
        int length = Math.multiplyExact(size, size);
        if (workspace.length < length) {
            // The old array must be collectable while the new one is allocated.
            workspace = new double[0];
            workspace = new double[length];
        }
        return new Matrix(workspace, 0, size, size, size, 1);
    }

    private static long countFormDoubles(List<StageShape> shapes) {
        long size = shapes.stream().mapToInt(StageShape::endSize).reduce(1, Math::max);
        return size * size;
    }

    private static int countParts(long tapeLength, long tapeDoubles, long formDoubles) {
        long maxCount = Math.max(2, CHECKPOINT_DOUBLES / formDoubles);
        return (int) Math.min(maxCount, Math.ceilDiv(tapeLength, tapeDoubles));
    }

    /** Returns half the gradient of {@code form} where its first variables are {@code state} and the others are 0. */
    private static double[] computeScore(QuadraticForm form, double[] state) {
        double[] score = form.vector().clone();
        form.matrix().slice(0, score.length, 0, state.length).addProductTo(score, state);
        return score;
    }
}
