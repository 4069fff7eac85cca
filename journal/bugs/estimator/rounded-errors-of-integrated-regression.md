# A twice-differenced regression stopped early, or did not converge

**Found by** `arimadb bench survey --dirty`, seeds 92004 (a coefficient 2.4e-6 from the oracle) and 7323 (no convergence). Both are `(1,2,0)` on over a million rows.

**Cause.** The values are about 1e9 residual deviations, so subtracting the regressors rounds each error by about 1e-7 of one, and differently at each point. The sum of squares then has a relative noise of about 1e-10.
The optimizer estimated its rounding errors from the differenced values, expected 1e-13, and rejected good steps whose gain the noise hid.

**Fix.** From estimator version 3, `ProfileLikelihood` measures the unfiltered values and regressors against the residuals (`getValueCancellation`). That ratio enters the error of the objective, the steps of the finite differences, and the
comparison of the two sums of squares of an evaluation. Both seeds are now within 1.4e-8 of the oracle.

**Test.** Those two cases of `SurveyCommandTest`.

**Cost.** None: the sequential fit of seed 92004 takes 4 steps instead of 30.
