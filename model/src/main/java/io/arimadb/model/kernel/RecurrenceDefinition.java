package io.arimadb.model.kernel;

import io.arimadb.model.Order;
import io.arimadb.model.Order.Factor;
import io.arimadb.model.kernel.Program.Filter;
import io.arimadb.model.kernel.Program.Operand;
import io.arimadb.model.kernel.Program.Product;
import io.arimadb.model.kernel.Program.Term;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The one definition of the residual recurrence and its derivatives, for any order, as a {@link Program}.
 *
 * <p>With {@code x} the differenced and centered series, {@code B} the backshift operator and {@code s} a factor's period:
 *
 * <pre>
 * e = (product of 1 / theta(B^s)) (product of phi(B^s)) x
 * </pre>
 *
 * Every MA filter starts from zero at the first row after the conditioning rows. Differentiation by a factor's AR
 * coefficient {@code i} replaces its {@code phi} by {@code -B^(i s)}; by its MA coefficient {@code j}, appends {@code
 * -B^(j s) / theta}; by the mean, replaces {@code x} by -1. Equal filters are shared, so derivatives that differ only in
 * {@code i} or {@code j} are lags of one signal, and the cost per row follows the number of coefficients.
 *
 * <p>The weight at a coefficient's index is that coefficient negated. An order without a mean has a weight of 0 for it.
 */
final class RecurrenceDefinition {
    static final int NO_FEEDBACK = -1;

    private static final Operand ONE = new Operand(Program.ONE, 0);

    /** The number of filters, each with one product, that share a loop in the exact form of a common shape. */
    private static final int FILTERS_PER_EXACT_SECTION = 2;

    /** The compiler spills only weights of a loop that needs this many more registers, which costs less than a second loop. */
    private static final int MAX_SPILLED_REGISTER_COUNT = 6;

    /** A loop's current values, besides its weights, lags and sums. */
    private static final int TEMPORARY_REGISTER_COUNT = 3;

    /** A larger loop spills on AVX-512, and then takes up to three times as long. */
    private static final int MAX_FUSED_CENTERING_REGISTER_COUNT = 28;

    /** Adds a product, times {@code multiplier} and each of {@code gains}, to a sum. */
    record Summand(int sumIndex, int productIndex, double multiplier, List<Gain> gains) {}

    /** A filter's response to a constant: {@code 1 / theta(1)} of a factor if {@code isMa}, and otherwise its {@code phi(1)}. */
    record Gain(int factorIndex, boolean isMa) {}

    private enum Kind {
        AR,
        MA,
        MEAN
    }

    private record Coefficient(Kind kind, int factorIndex, int degree) {}

    private record Derivative(Operand operand, double multiplier, List<Gain> gains) {}

    private record FilterKey(Operand input, List<Term> terms, int feedbackFactor) {}

    private final RecurrenceShape shape;
    private final Order order;
    private final Map<FilterKey, Filter> filters = new LinkedHashMap<>();
    private final Map<Product, Integer> productIndexes = new LinkedHashMap<>();
    private final List<Summand> summands = new ArrayList<>();
    private final List<Program> sections = new ArrayList<>();
    private final boolean isSteady;
    private final Operand centered;
    private final Derivative residual;

    private RecurrenceDefinition(RecurrenceShape shape, @Nullable RecurrenceDefinition steady) {
        this.shape = shape;
        isSteady = steady == null;
        order = shape.order();
        if (steady != null) {
            filters.putAll(steady.filters);
            if (shape.isCommon()) {
                productIndexes.putAll(steady.productIndexes);
                sections.addAll(steady.sections);
            }
        }
        centered = defineCenteredSeries();
        if (shape.isCommon() && !isCenteringFused()) {
            endSection();
        }
        residual = defineDerivative(List.of());
        if (shape.isCommon()) {
            defineCommonSections();
        }
        defineSums();
        endSection();
    }

    /**
     * Defines the recurrence for rows where the zero start of the MA filters has decayed. Only there are the derivatives
     * by one factor's AR coefficients lags of one signal, and the derivatives by the mean constant.
     */
    static RecurrenceDefinition defineSteady(RecurrenceShape shape) {
        return new RecurrenceDefinition(shape, null);
    }

    /** Returns a definition that is exact on all rows: these filters, followed by MA filters for each AR coefficient and for the mean. */
    RecurrenceDefinition defineExact() {
        return new RecurrenceDefinition(shape, this);
    }

    Program getProgram() {
        return new Program(List.copyOf(filters.values()), List.copyOf(productIndexes.keySet()));
    }

    /** Returns the parts of the program that each have a vector loop. They depend on the vector width, and compute the same bits. */
    List<Program> getSections() {
        if (shape.spec().hasMean() || isCenteringFused()) {
            return List.copyOf(sections);
        }
        // Subtracting a mean of 0 changes no bit.
        return sections.stream()
                .map(section -> section.replaceSignal(centered.signal(), Program.INPUT))
                .filter(section -> section.getLength() > 0)
                .toList();
    }

    List<Summand> getSummands() {
        return List.copyOf(summands);
    }

    /** Returns, for each filter, the index of the factor whose MA polynomial it inverts, or {@link #NO_FEEDBACK}. */
    int[] getFeedbackFactors() {
        return filters.keySet().stream().mapToInt(FilterKey::feedbackFactor).toArray();
    }

    int getResidualSignal() {
        return residual.operand().signal();
    }

    /**
     * Arranges a gradient so that its main loop depends on {@code p} and {@code q} alone: it sums the residuals even without
     * a mean, and the exact form appends its filters in loops that depend on {@code q} alone. A main loop that would
     * spill many registers is split before the MA derivatives, or with the longest AR polynomial after the residuals, and if necessary at both.
     */
    private void defineCommonSections() {
        internProduct(residual.operand(), residual.operand());
        internProduct(residual.operand(), ONE);
        int p = getFactor(0).p();
        int q = getFactor(0).q();
        boolean isSplit = isSteady
                && p > 0
                && q > 0
                && countMainRegisters() > LoopLayout.REGISTER_COUNT + MAX_SPILLED_REGISTER_COUNT;
        boolean isResidualSeparate = isSplit && p == RecurrenceShape.MAX_COMMON_P;
        if (isResidualSeparate) {
            endSection();
        }
        for (Coefficient coefficient : listCoefficients()) {
            if (isSplit
                    && coefficient.equals(new Coefficient(Kind.MA, 0, 1))
                    && (!isResidualSeparate
                            || countDerivativeRegisters() + TEMPORARY_REGISTER_COUNT > LoopLayout.REGISTER_COUNT)) {
                endSection();
            }
            internProduct(
                    residual.operand(), defineDerivative(List.of(coefficient)).operand());
            if (!isSteady && getOpenSection().filters().size() == FILTERS_PER_EXACT_SECTION) {
                endSection();
            }
        }
    }

    private void endSection() {
        Program section = getOpenSection();
        if (section.getLength() > 0) {
            sections.add(section);
        }
    }

    /** Returns the filters and products that follow the last section. */
    private Program getOpenSection() {
        Program program = getProgram();
        int filterCount =
                sections.stream().mapToInt(section -> section.filters().size()).sum();
        int productCount =
                sections.stream().mapToInt(section -> section.products().size()).sum();
        return new Program(
                program.filters().subList(filterCount, filters.size()),
                program.products().subList(productCount, productIndexes.size()));
    }

    private void defineSums() {
        addSummand(0, 1, residual, residual);
        if (shape.derivativeOrder() == DerivativeOrder.VALUE) {
            return;
        }
        List<Coefficient> coefficients = listCoefficients();
        List<Derivative> derivatives = new ArrayList<>();
        int sumIndex = 1;
        for (Coefficient coefficient : coefficients) {
            derivatives.add(defineDerivative(List.of(coefficient)));
            addSummand(sumIndex++, 2, residual, derivatives.getLast());
        }
        if (shape.derivativeOrder() == DerivativeOrder.GRADIENT) {
            return;
        }
        for (int row = 0; row < coefficients.size(); row++) {
            for (int column = 0; column <= row; column++, sumIndex++) {
                addSummand(sumIndex, 2, derivatives.get(row), derivatives.get(column));
                List<Coefficient> pair = List.of(coefficients.get(row), coefficients.get(column));
                // The residual is linear in the mean and in each AR polynomial.
                if (!isPolynomialRepeated(pair) || pair.getFirst().kind() == Kind.MA) {
                    addSummand(sumIndex, 2, residual, defineDerivative(pair));
                }
            }
        }
    }

    private Operand defineCenteredSeries() {
        Operand series = new Operand(Program.INPUT, 0);
        Term mean = new Term(ONE, order.getCoefficientCount());
        return shape.spec().hasMean() || isAlwaysCentered() ? addFilter(series, List.of(mean)) : series;
    }

    /**
     * Returns whether the program subtracts the mean even if that is 0. The vector width must not decide this, since the program's
     * length affects the summation order.
     */
    private boolean isAlwaysCentered() {
        int p = getFactor(0).p();
        return shape.isCommon() && countMainRegisters() + p + 1 <= MAX_FUSED_CENTERING_REGISTER_COUNT;
    }

    /** Returns whether the main loop subtracts the mean. It then reads each row once, and keeps the lags in registers. */
    private boolean isCenteringFused() {
        return isAlwaysCentered() && LoopLayout.REGISTER_COUNT >= MAX_FUSED_CENTERING_REGISTER_COUNT;
    }

    /** Counts the weights, lags and sums of the derivatives of a common shape. */
    private int countDerivativeRegisters() {
        int p = getFactor(0).p();
        int q = getFactor(0).q();
        return q + (Math.max(p, q) + q) + (p + q);
    }

    /** Also counts those that the residuals add. */
    private int countMainRegisters() {
        return countDerivativeRegisters() + getFactor(0).p() + getFactor(0).q() + 2;
    }

    /** Defines the derivative of the residual by at most two {@code coefficients}, the longer period first. */
    private Derivative defineDerivative(List<Coefficient> coefficients) {
        List<Coefficient> arCoefficients = selectKind(coefficients, Kind.AR);
        List<Integer> arFactors = IntStream.range(0, order.factors().size())
                .filter(index -> getFactor(index).p() > 0)
                .filter(index -> arCoefficients.stream().noneMatch(ar -> ar.factorIndex() == index))
                .boxed()
                .toList();
        boolean isByMean = !selectKind(coefficients, Kind.MEAN).isEmpty();
        List<Coefficient> maCoefficients = selectKind(coefficients, Kind.MA);
        double multiplier = coefficients.size() == 1 ? -1 : isPolynomialRepeated(coefficients) ? 2 : 1;
        List<Gain> gains = new ArrayList<>();
        if (isByMean) {
            arFactors.forEach(index -> gains.add(new Gain(index, false)));
            if (isSteady) {
                IntStream.range(0, order.factors().size()).forEach(index -> gains.add(new Gain(index, true)));
                maCoefficients.forEach(ma -> gains.add(new Gain(ma.factorIndex(), true)));
                return new Derivative(ONE, multiplier, gains);
            }
        }
        Operand result = isByMean ? applyMaFactors(ONE) : defineArDerivative(arFactors, arCoefficients);
        for (Coefficient ma : maCoefficients) {
            int period = getFactor(ma.factorIndex()).period();
            result = addMaFilter(new Operand(result.signal(), period), ma.factorIndex())
                    .addLag(result.lag() + (ma.degree() - 1) * period);
        }
        return new Derivative(result, multiplier, gains);
    }

    private Operand defineArDerivative(List<Integer> arFactors, List<Coefficient> arCoefficients) {
        Operand filtered = centered;
        for (int factorIndex : arFactors) {
            Factor factor = getFactor(factorIndex);
            filtered = addFilter(
                    filtered,
                    listTerms(filtered.signal(), factor.p(), factor.period(), order.getArOffset(factorIndex)));
        }
        int totalLag = 0;
        int inputLag = 0;
        for (Coefficient ar : arCoefficients) {
            int period = getFactor(ar.factorIndex()).period();
            totalLag += ar.degree() * period;
            inputLag += isSteady ? period : ar.degree() * period;
        }
        return applyMaFactors(filtered.addLag(inputLag)).addLag(totalLag - inputLag);
    }

    private Operand applyMaFactors(Operand input) {
        Operand result = input;
        for (int factorIndex = 0; factorIndex < order.factors().size(); factorIndex++) {
            if (getFactor(factorIndex).q() > 0) {
                result = addMaFilter(result, factorIndex);
            }
        }
        return result;
    }

    private Operand addFilter(Operand input, List<Term> terms) {
        return internFilter(new FilterKey(input, terms, NO_FEEDBACK), new Filter(getNextSignal(), input, terms));
    }

    private Operand addMaFilter(Operand input, int factorIndex) {
        Factor factor = getFactor(factorIndex);
        List<Term> feedback = listTerms(getNextSignal(), factor.q(), factor.period(), order.getMaOffset(factorIndex));
        return internFilter(new FilterKey(input, List.of(), factorIndex), new Filter(getNextSignal(), input, feedback));
    }

    private Operand internFilter(FilterKey key, Filter filter) {
        return filters.computeIfAbsent(key, _ -> filter).getOutput();
    }

    private int getNextSignal() {
        return Program.FIRST_FILTER_SIGNAL + filters.size();
    }

    /** Lists the shortest lag last, so that only one operation of a step waits for the previous step's result. */
    private static List<Term> listTerms(int signal, int degree, int period, int firstWeightIndex) {
        return IntStream.iterate(degree, i -> i > 0, i -> i - 1)
                .mapToObj(i -> new Term(new Operand(signal, i * period), firstWeightIndex + i - 1))
                .toList();
    }

    private void addSummand(int sumIndex, double multiplier, Derivative left, Derivative right) {
        int productIndex = internProduct(left.operand(), right.operand());
        List<Gain> gains = new ArrayList<>(left.gains());
        gains.addAll(right.gains());
        summands.add(new Summand(
                sumIndex, productIndex, multiplier * left.multiplier() * right.multiplier(), List.copyOf(gains)));
    }

    private int internProduct(Operand left, Operand right) {
        return productIndexes.computeIfAbsent(new Product(left, right), _ -> productIndexes.size());
    }

    private List<Coefficient> listCoefficients() {
        List<Coefficient> coefficients = new ArrayList<>();
        for (int factorIndex = 0; factorIndex < order.factors().size(); factorIndex++) {
            for (int degree = 1; degree <= getFactor(factorIndex).p(); degree++) {
                coefficients.add(new Coefficient(Kind.AR, factorIndex, degree));
            }
            for (int degree = 1; degree <= getFactor(factorIndex).q(); degree++) {
                coefficients.add(new Coefficient(Kind.MA, factorIndex, degree));
            }
        }
        if (shape.spec().hasMean()) {
            coefficients.add(new Coefficient(Kind.MEAN, 0, 0));
        }
        return coefficients;
    }

    private static boolean isPolynomialRepeated(List<Coefficient> coefficients) {
        return coefficients.size() == 2
                && coefficients.getFirst().kind() == coefficients.getLast().kind()
                && coefficients.getFirst().factorIndex()
                        == coefficients.getLast().factorIndex();
    }

    private static List<Coefficient> selectKind(List<Coefficient> coefficients, Kind kind) {
        return coefficients.stream()
                .filter(coefficient -> coefficient.kind() == kind)
                .toList();
    }

    private Factor getFactor(int factorIndex) {
        return order.factors().get(factorIndex);
    }
}
