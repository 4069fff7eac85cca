package io.arimadb.model;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * A multiplicative ARIMA order, such as {@code (2,0,1)(1,0,1)[48](0,1,1)[336]}.
 *
 * <p>A coefficient vector lists each factor's AR and then MA coefficients, factor by factor. {@link ModelSpec} appends
 * those of the regressors.
 *
 * @param factors the non-seasonal factor, whose period is 1, then the seasonal factors by increasing period
 */
public record Order(List<Factor> factors) {
    /** The limit on p and on q in one factor. */
    public static final int MAX_DEGREE = 64;

    public static final int MAX_DIFFERENCE_COUNT = 3;
    public static final int MAX_SEASONAL_FACTOR_COUNT = 3;
    public static final int MAX_COEFFICIENT_COUNT = 2 * MAX_DEGREE;

    /** The limit on each of {@link #getArLag}, {@link #getMaLag} and {@link #getDifferencingLag}. */
    public static final int MAX_LAG = 4096;

    /** Polynomials of degrees {@code p}, {@code d} and {@code q} in the backshift operator to the power {@code period}. */
    public record Factor(int p, int d, int q, int period) {
        public Factor {
            checkRange("p", p, 0, MAX_DEGREE);
            checkRange("d", d, 0, MAX_DIFFERENCE_COUNT);
            checkRange("q", q, 0, MAX_DEGREE);
            checkRange("period", period, 1, MAX_LAG);
        }

        @Override
        public String toString() {
            return "(" + p + "," + d + "," + q + ")" + (period == 1 ? "" : "[" + period + "]");
        }
    }

    /** The coefficients of one factor's AR or MA polynomial: {@code degree} of them, from index {@code offset}. */
    public record Polynomial(int offset, int degree, int period) {
        public int getEnd() {
            return offset + degree;
        }

        /** Returns the lag of the term at {@code index} in the coefficient vector. */
        public int getLag(int index) {
            return (index - offset + 1) * period;
        }

        public double[] copyFrom(double[] coefficients) {
            return Arrays.copyOfRange(coefficients, offset, getEnd());
        }
    }

    public Order {
        factors = List.copyOf(factors);
        checkRange("number of seasonal factors", factors.size() - 1, 0, MAX_SEASONAL_FACTOR_COUNT);
        checkRange("period of the first factor", factors.getFirst().period(), 1, 1);
        for (int i = 1; i < factors.size(); i++) {
            if (factors.get(i).period() <= factors.get(i - 1).period()) {
                throw new ArimadbException(
                        ErrorCode.INVALID_PARAMETER_VALUE,
                        "invalid order: periods must increase, but period "
                                + factors.get(i).period() + " follows "
                                + factors.get(i - 1).period());
            }
        }
        checkRange("number of coefficients", sum(factors, f -> f.p() + f.q()), 0, MAX_COEFFICIENT_COUNT);
        checkRange("longest AR lag", sum(factors, f -> f.p() * f.period()), 0, MAX_LAG);
        checkRange("longest differencing lag", sum(factors, f -> f.d() * f.period()), 0, MAX_LAG);
        checkRange("longest MA lag", sum(factors, f -> f.q() * f.period()), 0, MAX_LAG);
    }

    public static Order of(int p, int d, int q) {
        return new Order(List.of(new Factor(p, d, q, 1)));
    }

    /** Parses exactly one order; the inverse of {@link #toString}. */
    public static Order parse(String text) {
        List<Order> orders = OrderList.parse(text);
        if (orders.size() != 1) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "expected one order, but \"" + text + "\" has " + orders.size());
        }
        return orders.getFirst();
    }

    /** Returns the order of the differenced series. */
    public Order removeDifferences() {
        return new Order(factors.stream()
                .map(factor -> new Factor(factor.p(), 0, factor.q(), factor.period()))
                .toList());
    }

    public boolean isSeasonal() {
        return factors.size() > 1;
    }

    /** Returns the number of AR and MA coefficients. */
    public int getCoefficientCount() {
        return getArOffset(factors.size());
    }

    /** Returns the index of a factor's first AR coefficient in the coefficient vector. */
    public int getArOffset(int factorIndex) {
        return sum(factors.subList(0, factorIndex), f -> f.p() + f.q());
    }

    /** Returns the index of a factor's first MA coefficient in the coefficient vector. */
    public int getMaOffset(int factorIndex) {
        return getArOffset(factorIndex) + factors.get(factorIndex).p();
    }

    /** Returns the AR polynomials that have coefficients. */
    public List<Polynomial> getArPolynomials() {
        return getPolynomials(_ -> 0, Factor::p);
    }

    /** Returns the MA polynomials that have coefficients. */
    public List<Polynomial> getMaPolynomials() {
        return getPolynomials(Factor::p, Factor::q);
    }

    /** Returns the degree of the expanded AR polynomial: the number of leading residuals that are defined as zero. */
    public int getArLag() {
        return sum(factors, f -> f.p() * f.period());
    }

    /** Returns the degree of the expanded MA polynomial. */
    public int getMaLag() {
        return sum(factors, f -> f.q() * f.period());
    }

    /** Returns the number of rows that differencing consumes. */
    public int getDifferencingLag() {
        return sum(factors, f -> f.d() * f.period());
    }

    /** Returns the period of each single difference. */
    public List<Integer> listDifferencePeriods() {
        List<Integer> periods = new ArrayList<>();
        for (Factor factor : factors) {
            for (int count = 0; count < factor.d(); count++) {
                periods.add(factor.period());
            }
        }
        return periods;
    }

    /** Returns the number of leading rows that serve only as lags, which is R's {@code n.cond}. */
    public int getConditioningRowCount() {
        return getDifferencingLag() + getArLag();
    }

    @Override
    public String toString() {
        return factors.stream().map(Factor::toString).collect(Collectors.joining());
    }

    private List<Polynomial> getPolynomials(ToIntFunction<Factor> offsetInFactor, ToIntFunction<Factor> degree) {
        List<Polynomial> polynomials = new ArrayList<>();
        int offset = 0;
        for (Factor factor : factors) {
            if (degree.applyAsInt(factor) > 0) {
                polynomials.add(new Polynomial(
                        offset + offsetInFactor.applyAsInt(factor), degree.applyAsInt(factor), factor.period()));
            }
            offset += factor.p() + factor.q();
        }
        return polynomials;
    }

    private static int sum(List<Factor> factors, ToIntFunction<Factor> term) {
        int sum = 0;
        for (Factor factor : factors) {
            sum += term.applyAsInt(factor);
        }
        return sum;
    }

    private static void checkRange(String name, int value, int minimum, int maximum) {
        Arguments.checkRange("invalid order: " + name, value, minimum, maximum);
    }
}
