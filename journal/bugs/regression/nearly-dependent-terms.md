# Annual Fourier terms on 100 days did not converge

**Found by** a model that tried public bug reports on 0.6.0: `reports_annual_fourier_does_not_converge`.

**Cause.** Such terms nearly add up to a constant, so the mean's standard error is hundreds of the errors' deviations, and the optimizer moves it by at most one in a step. The normal equations also lose up to ten digits.

**Fix,** from estimator version 3:

| If | Then |
|---|---|
| The mean's standard error exceeds the errors' deviation | The optimizer moves the mean of the centered regression (`CenteredRegressors`), and the model's mean is derived from it |
| The estimated rounding error of a solution exceeds 1e-9 standard errors | Another pass from that solution corrects it |
| Sums over the unfiltered regressors would move a coefficient by over 1e-8 standard errors | No summary is used, and each point filters the terms |

Scaling the mean's coordinate would have left the sum of squares to cancel, since the pilot's errors are then far from the solution's.

I simulated 70 to 160 days with 3 or 4 annual harmonics, 7 orders, both methods and gaps, and compared each fit with the sequential one and with `SurveyOracle`:

| Series | Within 1e-6 | Further | Not converged | Refused as dependent |
|---|---|---|---|---|
| Before, 100 daily | 81 | 10 | 4 | 5 |
| After, 300 daily | 281 | 0 | 0 | 19 |
| After, 40 half-hourly | 37 | 1 | 0 | 2 |

That one had a coefficient of 0.001 standard errors, which was 2e-8 of one from the oracle's. Differencing a smooth term rounds it by that much, in the oracle too. So it stays open
(`smallCoefficientOfDifferencedTermsMatchesTheSequentialFit`); the filter would have to difference the terms first, which changes a task's arithmetic.

**Test.** `NearlyDependentTermsTest`, and `ModelFunctionsTest.fitsAnnualFourierTermsToAHundredDays`.

**Cost.** Only for such terms: two or three passes over them at each point, and no summary.
