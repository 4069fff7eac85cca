package io.arimadb.model.kernel;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a {@link Kernel} computes at each step: linear filters that define numbered signals, then products to accumulate.
 *
 * @param filters in dependency order
 */
record Program(List<Filter> filters, List<Product> products) {
    /** The signal that holds the values of the series. */
    static final int VALUES = 0;

    /** The signal that is 1 at every step. */
    static final int ONE = 1;

    static final int FIRST_FILTER_SIGNAL = 2;

    /** The value that {@code signal} had {@code lag} steps earlier. */
    record Operand(int signal, int lag) {
        Operand addLag(int addedLag) {
            return new Operand(signal, lag + addedLag);
        }
    }

    /** {@code operand} times the weight at {@code weightIndex}. */
    record Term(Operand operand, int weightIndex) {}

    /** Defines {@code signal} as {@code input} plus {@code terms}, added in order by fused multiply-add. */
    record Filter(int signal, Operand input, List<Term> terms) {
        double[] selectWeights(double[] weights) {
            double[] termWeights = new double[terms.size()];
            for (int i = 0; i < termWeights.length; i++) {
                termWeights[i] = weights[terms.get(i).weightIndex()];
            }
            return termWeights;
        }

        Stream<Operand> streamOperands() {
            return Stream.concat(Stream.of(input), terms.stream().map(Term::operand));
        }
    }

    record Product(Operand left, Operand right) {}

    Stream<Operand> streamOperands() {
        return Stream.concat(
                filters.stream().flatMap(Filter::streamOperands),
                products.stream().flatMap(product -> Stream.of(product.left(), product.right())));
    }
}
