# The reset of a counter in a long gap gave an AR coefficient of 1

Found by a model that tested the draws beside jumps. **Closed by [the likelihood](../../likelihood-on-chunks.md), the default, in which a gap of over 256 readings ends a segment. A fix of the draws was undone, so it remains a stated limit of `'draw'`.** A reset in a shorter gap is data, as in R.

**Symptom.** With a reset inside a gap of 300 to 1,000 readings, `(1,1,0)` had an AR coefficient of 1 instead of 0, and under a thousandth of the complete series' variance.

**Cause.** `GapBaseline.containsJump` compares a jump with the window's rises over the same span. Those include the gap's own straight line, so no jump in such a gap was large enough.

**Failed attempts.** They recognized a counter: its adjacent readings almost never move towards 0, and it loses over half of its value across the gap. That gap continued one side.

| Rule | Variance ratio, one reset in a gap of 1,000 | A tank that drains in 40 of 1,000 rows, gaps of 150 | A reset every 336 rows, gaps of 20 |
|---|---|---|---|
| Before | 0.000 | 1.01 | 1.00 |
| Few of the steps fall | 0.73 | 21.4 | 1.08 |
| The falls also add up to under 2% of the value, and the gap continues the mean step | 1.00 | 1.01 | 1.00 |

Leaving long gaps out of every window's drift fixed the first column too, but the variance ratio of load with a jump went from 0.95 to 1.17.

A model that tested the last rule found two regressions, so it was undone. In `draws_drain_taken_for_reset`, a gap hides a window's only gradual decrease, and the variance became 200 to 5,000 times too large
instead of 0.75. That window's readings are those of a counter. In `draws_counter_slope_from_outlier`, one large step set the mean step. Left to try: evidence from other windows, or an option that declares a counter.

Any other jump in a gap of 321 to 1,024 readings is spread too.

**Tests.** `GapRecoveryTest.jumpInALongGapGetsNoAutocorrelation` fits the likelihood. `GapRobustnessTest.drainingTankIsNoCounterReset` passes, and `counterResetInALongGapGetsNoAutocorrelation` is expected to fail.
