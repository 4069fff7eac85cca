package io.arimadb.model.likelihood.filter;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.likelihood.filter.FilterBuffers.Buffer;
import io.arimadb.model.likelihood.filter.FilterShape.Tier;
import org.apache.commons.numbers.core.DD;

/** Runs a {@link FilterStep} in double-double arithmetic, on one lane. */
final class CompensatedFilterKernel implements FilterKernel {
    @Override
    public void runTile(Operation operation, Tier tier, FilterBuffers buffers, int firstStep, int stepCount) {
        CompensatedArithmetic math = new CompensatedArithmetic(buffers);
        FilterStep<DD> step = new FilterStep<>(math, buffers.shape, tier);
        for (int i = 0; i < stepCount; i++) {
            math.step = firstStep + (operation == Operation.SMOOTH ? stepCount - 1 - i : i);
            step.run(operation);
        }
    }

    private static final class CompensatedArithmetic implements Arithmetic<DD> {
        private final FilterBuffers buffers;
        private int step;

        CompensatedArithmetic(FilterBuffers buffers) {
            this.buffers = buffers;
        }

        @Override
        public DD getZero() {
            return DD.ZERO;
        }

        @Override
        public DD getOne() {
            return DD.ONE;
        }

        @Override
        public DD load(Buffer buffer, int index) {
            return buffers.readNumber(buffers.getArray(buffer), step * buffer.getStepStride(buffers.shape) + index, 0);
        }

        @Override
        public void store(Buffer buffer, int index, DD value) {
            buffers.writeNumber(buffers.getArray(buffer), step * buffer.getStepStride(buffers.shape) + index, 0, value);
        }

        @Override
        public DD add(DD left, DD right) {
            return left.add(right);
        }

        @Override
        public DD subtract(DD left, DD right) {
            return left.subtract(right);
        }

        @Override
        public DD negate(DD value) {
            return value.negate();
        }

        @Override
        public DD multiply(DD left, DD right) {
            return multiplyAdd(left, right, DD.ZERO);
        }

        @Override
        public DD multiplyAdd(DD left, DD right, DD addend) {
            if (left.isZero() || right.isZero()) {
                return addend;
            }
            double product = left.hi() * right.hi();
            double error = DoubleDoubles.getProductError(left.hi(), left.lo(), right.hi(), right.lo())
                    + DoubleDoubles.getSumError(product, addend.hi());
            return DD.ofSum(product + addend.hi(), error + addend.lo());
        }

        @Override
        public DD divide(DD dividend, DD divisor) {
            return dividend.divide(divisor);
        }
    }
}
