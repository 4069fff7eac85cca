# A likelihood fit converged on a step that was negligible by chance

Found by `arimadb check --seed 70422`, in 1 of 5,846 models.

**Symptom.** A `(2,0,1)` fit of an integrated series with gaps, from zero coefficients, differed from the sequential fit by 1.2e-6 in `ar2`. The
mean was at its bound.

**Cause.** Such a mean is a million times the residuals. The AR filter cancels six digits, and the gradient multiplies the error by the centered
values, so Newton steps in doubles were noise of up to 1e-6. Most runs stalled and continued in compensated arithmetic, but a run converged if one
step happened to be within the tolerance. `confirm` then had three steps with a Hessian that was as noisy (one curvature was 1.68 instead of 0.94).
Only the start was tested for this cancellation, and a start from zero has none.

**Fix.** From estimator version 2, a run in doubles ends at a maximum only if the cancellation's error, propagated to each coefficient, is within the
step tolerance (`RoundingCheck.isCancellationNegligible`). Otherwise compensated arithmetic continues, with a new Hessian. Seasonal orders have no
compensated form, and are unchanged.

The largest relative differences between 165 unseeded chunks and the sequential fit, in 1,000 series of 16,500 rows with 10 gaps each:

| Series | Mean at its bound | Before | After |
|---|---|---|---|
| The checker's process | 40 | 2.3e-7, 1.2e-7, 1.1e-7 | 9.5e-8, 9.5e-8, 9.3e-8 |
| ARIMA(1,1,1) with `ar1` 0.05 and `ma1` 0.5 | 38 | 6.2e-6, 3.5e-6, 8.9e-8 | 8.9e-8, 8.6e-8, 6.8e-8 |

The step tolerance is 1e-7. The checker's own rows were not replayed.

**Test.** `MeanAtBoundTest`, with the two series that exceeded 1e-6.

## Seasonal orders and regressions

These have no arithmetic that removes the noise: the gap solver has no compensated form, and a regression's errors are rounded to doubles at every point. So the sequential and the chunked confirmation
each followed their own noise for up to three steps. One of 400 seasonal fits of integrated series of 16,500 rows, 83 of them on the bound, missed with 1.3e-6, and a regression reached 7.7e-7.

**Fix.** Where the last step is noise in the best arithmetic that an evaluator has, the run ends as on a ridge: the other evaluators must reproduce its likelihood to 1e-8, and take no step. The estimate of the noise
covers only the cancellation, and three of 1,000 seasonal fits still differed by 2.8e-7 to 5.1e-7. So a confirmation in doubles also discards steps of less than 1e-5 standard errors. It still takes longer ones, so a wrong gradient shows.
The coefficients are no nearer to the exact maximum than before. They no longer depend on the chunks.

That hid a real error at first. With seeds on one side and none on the other, so that the two searches round differently, 6 of about 200 regressions still differed, by up to 3.4e-5. Their compensated runs assumed that the
likelihood is exact to 1e-15, and so rejected good steps whose gain the rounding of the errors hid. They now expect that rounding, averaged over the rows. The estimate for doubles, which counts the mean too, was too large: a run stalled 4.5% early.

Centering the gap solver on the values instead of the mean would remove the noise itself. It was not built, since it would change the solver's messages and leave the regressions as they are.

On new seeds, 1,000 seasonal fits of 16,500 rows then differed by at most 1.3e-7, and 252 regressions of 3,000 and 16,500 rows by at most 8.9e-8. None failed.

## Against an exact maximum

A filter in double-double arithmetic [showed](../../estimator-checks.md) that such a ridge was up to 1.8e-5 from the maximum, for a seasonal order on a twice-integrated series. From estimator version 3, a run that ends on a ridge where the
cancellation predicts the failure of doubles continues in the compensated row filter, under the limit on its work that a failed run has. That took up to 10 s instead of 0.5 s on 16,500 rows.

**Test.** `MeanAtBoundTest.noisySeasonalRidgeContinuesInCompensatedArithmetic`. `noisyRidgeOfALongSeasonalRegressionDoesNotDependOnRounding` needs [the wider limit](../../estimator-checks.md#the-limit-of-the-compensated-filter), and `noisyRidgeOfAVeryLongSeasonalSeriesDoesNotDependOnRounding` is beyond it and expected to fail.
