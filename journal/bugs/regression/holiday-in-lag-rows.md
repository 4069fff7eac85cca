# A holiday on the first day got a coefficient of -6,312

**Found by** a model that tested [unused regressors](unused-regressor.md). With `(1,1,0)` on a random walk, a true effect of 10 was estimated as -19 to 119 in eight series.

**Cause.** A conditional likelihood does not count the lag rows. A column that varies only there enters it through the AR terms, so its coefficient is one residual divided by an AR coefficient. That is the true
maximum, and its standard error is large, but a forecast treats the coefficient as known.

**Fix.** From estimator version 3, `LeastSquares.findLagRowColumns` finds the columns that are 0 or dependent without the lag rows. If the joint standard error of one exceeds a bound on that of least squares, which does count
those rows, the fit is repeated with the least-squares coefficient fixed. The eight estimates are then within 2.1 of the effect.

Refusing or omitting the column would have lost fits that are good, such as those with an AR coefficient of 0.9, and an effect that the rows do show.

**Dependent terms.** A model that tested this fix found standard errors 4 times too small for `weekend` beside a fixed `day_off`, which differed only on the first day: the 95% interval covered the effect in 14 of 40 series.
The second fit treats the fixed coefficient as known, but the other terms of its dependency inherit its error. `LeastSquares.findDependentTerms` finds them, the mean included, and their standard errors are NaN.
That reads no row and changes no coefficient. Adding the least-squares variance was rejected, because it assumes uncorrelated errors.

**Test.** `LagRowRegressorTest`.

**Cost.** Such a fit runs twice. Any joint fit with AR terms and columns may read its lag rows once more.

**Not changed.** If a long gap follows the lag rows at once, the likelihood has no term with the column, and the fit fails as not converged.
