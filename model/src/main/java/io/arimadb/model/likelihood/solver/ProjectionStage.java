package io.arimadb.model.likelihood.solver;

import io.arimadb.model.LagPolynomials;
import io.arimadb.model.likelihood.VectorLoops;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Removes the levels of the {@link UnobservedPhases} from the state before {@code row}. The later missing readings would follow any such level, so the
 * later stages' minimum is the same with and without it, at all coefficients.
 *
 * <p>The level's effect on the state is the AR polynomial times a sequence that depends on no coefficient. With {@code Q} an orthonormal basis of those
 * effects, the transition is {@code I - Q Q'}. Only the left factor must follow the coefficients, so only it has a derivative.
 */
record ProjectionStage(SolverModel model, UnobservedPhases phases, long row) implements Stage, Stage.Problem {
    /** An effect that keeps a smaller share of its energy depends on the earlier ones. */
    private static final double MIN_INDEPENDENT_SHARE = 1e-16;

    /** A column of {@code Q}, which is the AR polynomial times {@code differences}. Both are in the order of the state, latest row first. */
    private record Direction(double[] effect, double[] differences) {}

    @Override
    public StageShape getShape() {
        int size = model.getStateSize();
        return new StageShape(0, size, size, size);
    }

    @Override
    public Problem formulate(QuadraticForm form) {
        return this;
    }

    @Override
    public Matrix buildTransition() {
        int size = model.getStateSize();
        Matrix transition = Matrix.createZero(size, size);
        for (int i = 0; i < size; i++) {
            transition.set(i, i, 1);
        }
        for (Direction direction : listDirections()) {
            for (int i = 0; i < size; i++) {
                VectorLoops.addMultiple(
                        transition.data(), transition.getIndex(i, 0), -direction.effect[i], direction.effect, 0, size);
            }
        }
        return transition;
    }

    @Override
    public double[] getEndOffset() {
        return new double[model.getStateSize()];
    }

    @Override
    public void addSums(Solution solution, SolverSums sums) {
        int size = model.getStateSize();
        VectorLoops loops = new VectorLoops();
        for (Direction direction : listDirections()) {
            double level =
                    loops.computeDot(direction.effect, 0, solution.variables().mean(), 0, size);
            double[] adjoint = new double[size];
            solution.transitionAdjoint().addProductTo(adjoint, direction.effect);
            for (int lag : model.ar().lags()) {
                sums.sseGradient.byAr[lag] -=
                        2 * level * loops.computeDot(solution.endScore(), 0, direction.differences, lag, size - lag);
                sums.logDeterminantGradient.byAr[lag] -=
                        2 * loops.computeDot(adjoint, 0, direction.differences, lag, size - lag);
            }
        }
    }

    /** Orthogonalizes by modified Gram-Schmidt. */
    private List<Direction> listDirections() {
        int size = model.getStateSize();
        VectorLoops loops = new VectorLoops();
        List<Direction> directions = new ArrayList<>();
        for (double[] sequence : phases.listSequences(row, model.order().getDifferencingLag())) {
            double[] differences = computeDifferences(sequence);
            double[] effect = new double[size];
            for (int lag : model.ar().lags()) {
                VectorLoops.addMultiple(effect, 0, model.ar().weights()[lag], differences, lag, size - lag);
            }
            double energy = loops.computeDot(effect, 0, effect, 0, size);
            for (Direction earlier : directions) {
                double weight = loops.computeDot(effect, 0, earlier.effect, 0, size);
                VectorLoops.addMultiple(effect, 0, -weight, earlier.effect, 0, size);
                VectorLoops.addMultiple(differences, 0, -weight, earlier.differences, 0, size);
            }
            double remainder = loops.computeDot(effect, 0, effect, 0, size);
            if (remainder > MIN_INDEPENDENT_SHARE * energy) {
                double scale = 1 / Math.sqrt(remainder);
                Arrays.setAll(effect, i -> scale * effect[i]);
                Arrays.setAll(differences, i -> scale * differences[i]);
                directions.add(new Direction(effect, differences));
            }
        }
        return directions;
    }

    /** Returns the differences of a sequence that is 0 before {@link #row}. They are 0 from the differencing's lag on. */
    private double[] computeDifferences(double[] sequence) {
        double[] differencing = LagPolynomials.expandDifferencing(model.order());
        double[] differences = new double[model.getStateSize()];
        for (int first = 0; first < sequence.length; first++) {
            for (int later = first; later < sequence.length && sequence[first] != 0; later++) {
                differences[differences.length - 1 - later] += sequence[first] * differencing[later - first];
            }
        }
        return differences;
    }
}
