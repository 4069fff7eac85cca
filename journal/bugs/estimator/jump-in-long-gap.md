# A jump inside a long gap selected a lower maximum

**Found by** a model that tested 0.6.0: `numerics_jump_in_long_gap_changes_fit`.

**Symptom.** A level shift during an outage of 400 readings lowered the log-likelihoods of `(2,1,2)` and `(3,1,2)` by 101 and 173, although their likelihood does not depend on it.

**Cause.** The only start came from the filled series, where a line of about 20 rows bridges the jump. So did the optimizer's coordinates, a regression's pilot, and the summary on which a long regression chose its maximum.

**Fix.** From estimator version 3, an order with a difference takes these from a `StartSeries`: the differences that lie within one segment, with their mean in all other rows. It also omits the short gaps in a segment's
first season, whose shape comes from the long gap. The workers derive it for each task, like a regression's errors. A long regression of that kind no longer uses its filled summary.

| Option | Verdict, all on paper |
|---|---|
| More starts | Rejected. The result would still depend on the jump |
| The longest segment alone | Rejected. It is a poor sample of a pool of many series |
| Zeros instead of the mean | Rejected. They are outliers in a counter's increments |

An order without differences keeps the line. Its likelihood does depend on the level of each segment, and a line is the smallest disturbance of a slow AR root.

**Test.** `LikelihoodEstimatorTest.jumpInALongGapChangesNeitherTheStartNorTheMaximum`.

**Cost.** Two more cached passes for each differencing, whose parts the workers did not cache across writes; [a later change](../../first-search-with-gaps.md#the-start-of-a-series-with-a-long-gap) made them cheap. One process on a busy machine, three alternating runs. Version 3 includes [the final differences](hessian-from-filled-series.md).

| Fit | Version 2 | Version 3 |
|---|---|---|
| `(0..3,1,0..2)`, 3e6 rows, ten long gaps, with the summaries | 28 passes, 1.3 to 1.5 CPU s | 35 passes, 1.7 to 3.1 s |
| `(2,1,1)` with 10 terms, 1e6 rows with long gaps | 3 passes, 1.0 to 1.9 s | 21 passes, 3.2 to 4.9 s |
| `(0..3,1,0..2)`, a pool of 100 series of 30,000 rows at different levels, warm | 162 passes, 2.8 to 3.2 s | 57 passes, 1.5 to 1.7 s |
