package io.arimadb.model.likelihood.solver;

import java.util.Arrays;

/**
 * A chunk, reduced to its <i>transfer</i>. Given its start state {@code s} and its own rows, its minimal sum of squares is {@code s' J
 * s + 2 j' s} plus a constant, and its end state has the mean {@code A s + b} and the covariance {@code C}. The transfer is the form
 * with the matrix {@code [J A'; A -C]} and the vector {@code [j; b]}.
 *
 * <p>The unknowns are independent with variance 1, and a square root of {@code C} maps them to the end state.
 */
record ChunkStage(ChunkScan scan, int chunkIndex, int stateSize) implements Stage {
    /** The transition stays on the tape, where it takes two states for each unknown. */
    static StageShape getShape(int stateSize) {
        return new StageShape(stateSize, stateSize, stateSize, 2 * stateSize);
    }

    @Override
    public StageShape getShape() {
        return getShape(stateSize);
    }

    @Override
    public Problem formulate(QuadraticForm form) {
        QuadraticForm transfer = scan.getTransfer(chunkIndex);
        int size = 2 * stateSize;
        for (int i = 0; i < stateSize; i++) {
            form.matrix().set(i, i, 1);
        }
        form.matrix().sliceSquare(stateSize, size).copyFrom(transfer.matrix().sliceSquare(0, stateSize));
        System.arraycopy(transfer.vector(), 0, form.vector(), stateSize, stateSize);
        Matrix transition = Matrix.createZero(stateSize, size);
        transition
                .slice(0, stateSize, 0, stateSize)
                .copyFrom(computeNegatedRoot(transfer.matrix().sliceSquare(stateSize, size))
                        .transpose());
        transition
                .slice(0, stateSize, stateSize, size)
                .copyFrom(transfer.matrix().slice(stateSize, size, 0, stateSize));
        return new ChunkProblem(this, transition, Arrays.copyOfRange(transfer.vector(), stateSize, size));
    }

    /**
     * Returns {@code U} with {@code U' U = -negated}, by a Cholesky factorization with diagonal pivoting. It ends once the
     * remainder is within the rounding error of the largest element, so the matrix may be singular.
     */
    private static Matrix computeNegatedRoot(Matrix negated) {
        int size = negated.rowCount();
        Matrix root = Matrix.createZero(size, size);
        double[] remainders = new double[size];
        Arrays.setAll(remainders, i -> -negated.get(i, i));
        double tolerance = Math.ulp(Arrays.stream(remainders).max().orElseThrow());
        for (int row = 0; row < size; row++) {
            int pivot = 0;
            for (int i = 1; i < size; i++) {
                pivot = remainders[i] > remainders[pivot] ? i : pivot;
            }
            if (remainders[pivot] <= tolerance) {
                break;
            }
            root.slice(row, row + 1, 0, size).copyFrom(negated.slice(pivot, pivot + 1, 0, size));
            for (int k = 0; k < row; k++) {
                root.addRowMultiple(row, root.get(k, pivot), k);
            }
            root.scaleRow(row, -1 / Math.sqrt(remainders[pivot]));
            for (int i = 0; i < size; i++) {
                remainders[i] -= root.get(row, i) * root.get(row, i);
            }
            remainders[pivot] = 0;
        }
        return root;
    }

    private record ChunkProblem(ChunkStage stage, Matrix transition, double[] endOffset) implements Problem {
        @Override
        public Matrix buildTransition() {
            return transition;
        }

        @Override
        public double[] getEndOffset() {
            return endOffset;
        }

        /** The chunk's own pass gives its sums. */
        @Override
        public void addSums(Solution solution, SolverSums sums) {
            stage.scan.acceptBoundaries(
                    stage.chunkIndex, solution.variables().sliceFrom(stage.stateSize), solution.later());
        }
    }
}
