# The mean's standard error came from the filled series

**Found by** a model that tested 0.6.0: `numerics_mean_standard_error_of_long_series`.

**Symptom.** On 1.1 million rows with 5% missing, `mean_std_error` was 2.2% too large, also in the sequential fit.

**Cause.** Above 2^20 rows a fit kept the filled series' Hessian if that had predicted every step to 3% ([the rule](../../gap-search-speed.md#fewer-evaluations)). The steps test only their own directions, and hardly move the mean.

**Fix.** From estimator version 3, a series with a filled row always ends with finite differences on the rows. A difference for the mean alone was rejected without a trial, since any other direction can be untested too.
A complete series with `method => 'ml'` keeps the rule and its bits: its summary has the true rows.

**Test.** `LongLikelihoodTest.standardErrorOfTheMeanCountsOnlyReadings`. The test that asserted the absence of differences now asserts exactly one batch of them.

**Cost.** One more pass for each order, with one gradient for each coefficient. `(0..3,1,0..2)` on 3e6 rows with 0.5% of the days missing took 35 passes and 1.3 to 1.7 CPU seconds, and takes 47 passes and 1.8 to 2.5 s
(one process, three alternating runs on a busy machine).
[An analytic Hessian](../../analytic-hessian.md) has since replaced most of those passes.
