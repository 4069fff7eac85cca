# A joint regression on a trend did not converge

**Symptom.** `(3,0,2)` on a deterministic trend of 3,000 to 16,500 residual deviations took 2,000 to 12,000 passes, and about one fit in three failed. The same errors without regressors converged in 20 steps.

**Cause.** An AR root is within 1e-7 of 1, an MA root nearly cancels it, and the mean is millions of residuals away. In compensated arithmetic, a finite difference changes an AR coefficient by 1e-14. The
errors' likelihood got that coefficient exactly, but the regression was solved at its nearest double, which moved the intercept by more than the difference did. The Hessian was noise, and the trust region stayed near 5e-4.
I first suspected that the errors are rounded differently at each point. By its size that is five orders of magnitude smaller.

**Fixes,** from estimator version 2:

| Change | Effect |
|---|---|
| The regression is solved with a mean that restores the intercept | A run that had failed after 500 steps converges in 30 |
| A run in doubles ends as soon as the cancellation predicts their failure. Before, only its start was tested | Runs from zero took 500 steps in doubles, and now 20 to 30. That fit's 11,400 passes became about 2,200 |
| A seasonal regression on a complete series may use compensated arithmetic, which its kernel always had | `(1,0,1)(1,0,0)[12]` on a twice-integrated series had failed |
| A seasonal run that fails in doubles continues in the compensated row filter, if the rows times the squared state size are at most 2^25 | The same order with gaps had failed in 2 of about 200 surveyed regressions. |

Longer series still failed: 9 of 12 with `(1,0,1)(1,0,0)[48]` on 20,000 rows. The two sums of squares of an evaluation differed by up to 8e-8, because each rounds an intercept that comes from a mean of 1e7 residuals. That rejected a point
of the Hessian, which ended the run. From estimator version 3 their comparison allows for that rounding, at no cost, and all 12 converge. Allowing the compensated filter on more rows instead took minutes for each.

**Test.** `RegressionEstimatorTest.trendWithCancelingRootsConverges` and `MeanAtBoundTest.seasonalRegressionConvergesInDoubles`.
