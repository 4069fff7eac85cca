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

That one had a difference. The filter rounded each smooth term relative to its level, and differently for each ARIMA coefficient. `ColumnFilter` now subtracts a recent reading from each column, which a difference
removes anyway, and renews it every 16 readings. With four annual harmonics on 5,760 half hours and a drift, the largest differences from the sequential fit were:

| Order | Before | After |
|---|---|---|
| `(2,1,0)`, two series | 3.4e-6 | 6.9e-9 |
| `(1,1,0)(0,1,1)[24]`, eight fits, half with gaps | 5.3e-6 | 2.0e-7 |
| `(1,2,1)`, six series | 2e-5 to 1e-3, and one did not converge | Four within 1e-6, and two at 5e-5 and 6e-5 |

In eight further fits of `(1,2,1)`, three did not converge before and two after, one of them newly. That stays open (`twiceDifferencedTermsMatchTheSequentialFit`).

**Test.** `NearlyDependentTermsTest`, and `ModelFunctionsTest.fitsAnnualFourierTermsToAHundredDays`.

**Cost.** Only for such terms: two or three passes over them at each point, and no summary. The subtraction applies to every differenced regression. Four such fits of 500 to 400,000 rows took 0.7 to 1.14 times the processor time, on a loaded machine.
