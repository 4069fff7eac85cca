# A long regression reported the numbers of its filled summary

**Found by** a model that tested 0.6.0: `numerics_regression_differs_from_sequential` and `numerics_regressor_standard_errors_with_gaps`.

**Symptom.** On 135,000 rows, an indicator of the readings after three gaps had a coefficient 3.4e-5 from the sequential fit's, and a standard error of 1.409 instead of 5.780.
An indicator with a tenth of its readings missing had a standard error 3.3% too small.

**Cause.** From 2^17 rows, `CorrectedProfile` steps with the products of the filled summary, and assumed that they are at most 10% wrong. The summary draws a regressor across each gap, so they can be wrong by any factor.
The fit reported that end, those products and the summary's Hessian. The sequential fit took the Hessian of the ARIMA coefficients from there too.

**Fix.** From estimator version 3 the corrected summary gives only a start. `ProfileLikelihood` continues from it on the rows, and takes its own finite differences, also in the sequential fit. A complete series whose summary is
exact at the maximum skips the correction, and keeps its single pass. One final pass of exact products, which the tester suggested, was not tried: it leaves the Hessian and the regressors' slopes to the filled summary.

**Tests.** `LongRegressionTest.indicatorAfterGapsGetsTheDifferenceOfTheMeans` and `standardErrorOfAnIndicatorCountsOnlyItsReadings`. Two older tests bounded the passes of exact products by those of the pilot, and now allow the final ones.

**Cost.** One process on a busy machine, 1e6 rows, three alternating runs, with the summaries:

| Fit | Version 2 | Version 3 |
|---|---|---|
| `(2,1,1)`, 10 terms, 0.5% missing | 3 passes, 1.2 to 2.0 CPU s | 12 passes, 3.3 to 5.2 s |
| `(0,1,1)`, 22 terms, complete, with an MA root that outlasts the summary | 1 pass, 1.5 to 1.6 s | 6 passes, 2.3 to 2.6 s |
| `(2,1,1)`, 10 terms, complete | 1 pass, 0.8 to 1.0 s | 1 pass, 0.8 to 0.9 s |

The added passes filter every term, so their share grows with the number of terms, and orders do not share them.
