# The reset of a counter in a long gap gave an AR coefficient of 1

Found by a model that tested the draws beside jumps. **Fixed for counters. Other jumps in gaps of over 320 readings are still spread.**

**Symptom.** With a reset inside a gap of 300 to 1,000 readings, `(1,1,0)` had an AR coefficient of 1 instead of 0, and under a thousandth of the complete series' variance.

**Cause.** `GapBaseline.containsJump` compares a jump with the window's rises over the same span. Those include the gap's own straight line, so no jump in such a gap was large enough.

**Fix.** `containsReset` recognizes the counter instead: its adjacent readings almost never move towards 0, and it loses over half of its value across the gap. That gap continues one side,
at the mean step between readings.

| Rule | Variance ratio, one reset in a gap of 1,000 | A tank that drains in 40 of 1,000 rows, gaps of 150 | A reset every 336 rows, gaps of 20 |
|---|---|---|---|
| Before | 0.000 | 1.01 | 1.00 |
| Few of the steps fall | 0.73 | 21.4 | 1.08 |
| **The falls also add up to under 2% of the value, and the gap continues the mean step** | 1.00 | 1.01 | 1.00 |

**Failed attempt.** Leaving long gaps out of every window's drift fixed the first column too. But the variance ratio of load with a jump went from 0.95 to 1.17, and a counter that stands still at night has no drift.

**Tests.** `GapRobustnessTest.counterResetInALongGapGetsNoAutocorrelation` and `drainingTankIsNoCounterReset`.

**Cost.** One scan of the window for each gap of 15 or more readings across which the value halves.

**Open.** Any other jump in a gap of 321 to 1,024 readings is spread over it, and so is a reset that leaves over half of the value. The readings do not tell such a step from a slope, as the tank shows.
`levelShiftInALongGapGetsNoAutocorrelation` is expected to fail.
