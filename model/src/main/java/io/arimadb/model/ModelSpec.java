package io.arimadb.model;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/**
 * What a fit estimates, and the layout of its coefficient vector: the AR and MA coefficients as {@link Order} lists them, then
 * one coefficient for each regressor. This is R's layout.
 */
public record ModelSpec(Order order, List<Regressor> regressors) {
    public ModelSpec {
        regressors = List.copyOf(regressors);
        checkArgument(regressors.lastIndexOf(Regressor.MEAN) <= 0, "the mean can only be the first of %s", regressors);
    }

    /** Returns {@code order} without regressors. */
    public static ModelSpec of(Order order) {
        return new ModelSpec(order, List.of());
    }

    public static ModelSpec ofMean(Order order) {
        return new ModelSpec(order, List.of(Regressor.MEAN));
    }

    /** Returns the layout of a vector of {@code coefficientCount} elements whose only possible regressor is the mean. */
    public static ModelSpec inferLayout(Order order, int coefficientCount) {
        ModelSpec spec = coefficientCount > order.getCoefficientCount() ? ofMean(order) : of(order);
        checkArgument(
                spec.getCoefficientCount() == coefficientCount,
                "order %s cannot have %s coefficients",
                order,
                coefficientCount);
        return spec;
    }

    public ModelSpec withOrder(Order value) {
        return new ModelSpec(value, regressors);
    }

    /** Returns the length of the coefficient vector. */
    public int getCoefficientCount() {
        return getRegressorOffset() + regressors.size();
    }

    /** Returns the index of the first regressor's coefficient, which is the mean if there is one. */
    public int getRegressorOffset() {
        return order.getCoefficientCount();
    }

    public boolean hasMean() {
        return regressors.contains(Regressor.MEAN);
    }

    /** Returns the mean of the differenced series in {@code coefficients}, or 0 if this model has none. */
    public double getMean(double[] coefficients) {
        return hasMean() ? coefficients[getRegressorOffset()] : 0;
    }
}
