# A weak regressor's coefficient had not converged

**Found by** a model that tested 0.6.0: `numerics_regressor_coefficient_not_converged`.

**Symptom.** With a mean of 230 and an uncentered regressor, one of twelve coefficients was 8.9e-6 from the maximum. The sequential fit stopped at the same point.

**Cause.** The optimizer moves only the ARIMA coefficients and the mean, and stops when its step is below 1e-7 of each. The regressors are solved at that point, and follow the mean's error.

**Fix.** From estimator version 3, a joint fit also solves the regression at the end of the step that it did not take. If that moves a coefficient by more than 4e-7 of its value, it evaluates the rows there,
and repeats the test while the changes halve (`LikelihoodIteration.refineMaximum`). The case's largest error is now 1.1e-7.

**Test.** `RegressorToleranceTest`.

**Cost.** One pass of the regressors' products unless the summary is exact, and one more evaluation where the test fails.
