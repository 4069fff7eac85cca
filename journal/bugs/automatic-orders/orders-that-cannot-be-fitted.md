# `'auto'` chose differences that leave nothing to fit

**Found by** two models that tested 0.6.0. In `reports_auto_differences_regressor_away` and `analyst_auto_fails_with_weekend_regressor`, all twelve orders had a weekly difference, which removes a weekend flag.
In `reports_auto_forecasts_mean`, a lamp's schedule and the register of a constant load got only `(0,0,0)`, and so their mean as the forecast.

**Cause.** Only Fourier terms excluded a difference. And a short series screened only the differences of its tests, so if those were constant, no candidate was left.

**Fix,** from estimator version 3. A candidate is kept only if least squares determines the regressors beside its differences and its mean, which is the check of the fit itself. That also covers a trend beside a drift. Flags that add
up to a constant now work with `include_mean => false`. If the tests leave no candidate, the scores choose among the other differences, and a series without noise gets AR factors in place of its differences.

Giving such a series all undifferenced candidates forecast it rightly too, but with a missing reading one fit with MA terms took 533 iterations and 18 s of processor time, and the search of a line did not end in two minutes on a loaded
machine. `(1,0,0)(1,0,0)[48]` takes 3 iterations. A series of over 1,000 rows without noise still gets the larger orders.

**Test.** `AutomaticPeriodsTest.everyOrderDeterminesTheRegressors` and `seriesWithoutNoiseAreContinued`.

**Cost.** With regressors, the choice takes a pass for each differencing that it checks. It checks the candidates from the best on, until it has twelve.
