package io.arimadb.model.regression;

import com.google.common.collect.Sets;
import io.arimadb.model.FittedModel;
import java.util.Set;

/**
 * The result of {@link LeastSquares#findLagRowColumns}.
 *
 * @param fixedColumns the regressor columns that keep their least-squares coefficients
 * @param dependentTerms the indexes of those columns and of the terms that inherit their estimation error. The mean's index follows the regressors'
 */
public record LagRowColumns(Set<Integer> fixedColumns, Set<Integer> dependentTerms) {
    public static final LagRowColumns NONE = new LagRowColumns(Set.of(), Set.of());

    /** Sets the standard errors of {@code dependentTerms} to NaN, because the fit of {@code model} treats {@code fixedColumns} as known. */
    public FittedModel removeStandardErrors(FittedModel model) {
        int meanIndex = model.regression().coefficients().length;
        double[] errors = model.standardErrors().clone();
        if (dependentTerms.contains(meanIndex)) {
            errors[model.getSpec().getRegressorOffset()] = Double.NaN;
        }
        return model.withCoefficients(model.coefficients(), errors)
                .withRegression(
                        model.regression().removeStandardErrors(Sets.difference(dependentTerms, Set.of(meanIndex))),
                        model.lastValues(),
                        model.lastResiduals());
    }
}
