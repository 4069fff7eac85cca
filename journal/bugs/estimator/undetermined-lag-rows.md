# Lag rows that no reading determines inflated the likelihood

**Found by** a model that tested 0.6.0: `numerics_unobserved_phase_inflates_likelihood` and `numerics_first_reading_before_long_gap`.

**Symptom.** With ten hours of every day missing, `(0,0,0)(0,1,0)[24]` had a log-likelihood of -539.6 instead of -620.1, and a seasonal difference outranked the generating order. After one stray first reading,
the log-likelihood of a seasonal AR order changed by 121 with the length of the long gap.

**Causes.** The definition itself, and with it the tests' oracle, subtracted 1 from `r` and `ln 1e6` from `ln det` for every missing lag row, which only a reading that determines the row cancels.
`countArLagReadings` and `LikelihoodHead` read the first lag rows without regard to long gaps.

**Fix,** from estimator version 3:

- `LagRank` computes how many lag rows a segment's readings determine, from the mask alone and modulo a prime. One pass gives it for all segments (`UndeterminedLags`), and the driver corrects the evaluators' sums.
- A first segment with an undetermined lag row gets the stationary start. Under a conditional start, an AR term can appear to determine the row, with the information `ar^2`. That would put a false peak at `ar = 0`.
- The AR lag readings end at the first long gap. The rank's head counts the missing lag rows of each segment.

| Option | Verdict, all on paper |
|---|---|
| Count the solver's small pivots, or the filter's large variances | Rejected. True information can be as small as rounding errors, so `r` would depend on the coefficients and the chunks |
| Fix one lag row of each undetermined direction to its line | Rejected. Three evaluators would need the rows after their chunk, and the regressors' filter cannot look ahead |

R's `arima` gives the same coefficients. It subtracts all lag rows from its count, so its `loglik` and `sigma2` equal ours after scaling by the two counts.

**Tests.** `RComparisonTest.unobservedPhasesMatchTheTermsOfR`, `LikelihoodEstimatorTest.onlyDeterminedLagRowsCount` and `strayReadingsCountOnce`, and `RankScoresTest.likelihoodIsComparedOnTheSameReadings`.
`LikelihoodOracle` now finds the rank by Gram-Schmidt on the differenced indicators of the missing rows.

**Cost.** One cached pass over the mask for each differencing beyond a single plain one, and one for each AR lag if a lag row of the first segment is missing. Two new task messages at cluster version 3.
