package io.arimadb.model.kernel;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * What a {@link Kernel} computes at each step: linear filters that define numbered signals, then products to accumulate.
 *
 * @param filters in dependency order
 */
record Program(List<Filter> filters, List<Product> products) {
    /** The signal that holds the differenced series. */
    static final int INPUT = 0;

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

    /**
     * Defines {@code signal} as {@code input} plus {@code terms}, which are lags of one signal.
     *
     * <p>The terms are added in order by fused multiply-add. In a long filter one chain of additions would be bound by
     * their latency, so its first {@link #getInterleavedTermCount} terms go to four interleaved partial sums.
     */
    record Filter(int signal, Operand input, List<Term> terms) {
        private static final int MAX_CHAIN_LENGTH = 12;

        Operand getOutput() {
            return new Operand(signal, 0);
        }

        int getInterleavedTermCount() {
            return terms.size() <= MAX_CHAIN_LENGTH ? 0 : (terms.size() - 1) / 4 * 4;
        }

        Stream<Operand> streamOperands() {
            return Stream.concat(Stream.of(input), terms.stream().map(Term::operand));
        }
    }

    record Product(Operand left, Operand right) {}

    /** Returns the number of filters and products. */
    int getLength() {
        return filters.size() + products.size();
    }

    /** Returns a range of the filters followed by the products. */
    Program getPart(int firstIndex, int endIndex) {
        int filterCount = filters.size();
        return new Program(
                filters.subList(Math.min(firstIndex, filterCount), Math.min(endIndex, filterCount)),
                products.subList(Math.max(0, firstIndex - filterCount), Math.max(0, endIndex - filterCount)));
    }

    /** Returns this program without the filter of {@code signal}, whose readers read {@code replacement} instead. */
    Program replaceSignal(int signal, int replacement) {
        UnaryOperator<Operand> replace =
                operand -> operand.signal() == signal ? new Operand(replacement, operand.lag()) : operand;
        return new Program(
                filters.stream()
                        .filter(filter -> filter.signal() != signal)
                        .map(filter -> new Filter(
                                filter.signal(),
                                replace.apply(filter.input()),
                                filter.terms().stream()
                                        .map(term -> new Term(replace.apply(term.operand()), term.weightIndex()))
                                        .toList()))
                        .toList(),
                products.stream()
                        .map(product -> new Product(replace.apply(product.left()), replace.apply(product.right())))
                        .toList());
    }

    boolean definesSignal(int signal) {
        return filters.stream().anyMatch(filter -> filter.signal() == signal);
    }

    Stream<Operand> streamOperands() {
        return Stream.concat(
                filters.stream().flatMap(Filter::streamOperands),
                products.stream().flatMap(product -> Stream.of(product.left(), product.right())));
    }
}
