# A jump in a long gap ranked the best order last

No script. A model that fixed the draws noticed that orders see different values at a break. Another confirmed it on a cluster.

**Symptom.** In 20,000 half hours of vic_elec, 1,500 were missing and the level then rose by 30 standard deviations. `(2,0,1)(0,1,1)[336]` had a residual variance
of 40,352 instead of 1,210, and ranked after `(2,1,2)`, whose 9,185 did not change.

**Cause.** A gap was a break only above 1,024 readings and eight seasons. So one order's values lost the jump, and another's kept it.

**Fix.** Every order can shift the level at a gap of over 1,024 readings. Below eight seasons, a seasonal order still draws all rows, and shifts by one constant
if the jump is 10 deviations of a phase, with and without the trend.

| Option | Why not |
|---|---|
| Ordinary breaks for those gaps | With sides shorter than two seasons, the gaps chain into one outage, whose pieces are shifted phase by phase to equal values |
| The plain order's shifts | Its 256 readings are a fraction of a day of minutes, so night and noon look like a jump |
| Ranking by the Kalman filter's errors on the unshifted readings | The jump would decide the rank again |

A jump in a shorter gap [has its own fix](jump-after-stray-readings.md#jumps-in-shorter-gaps).

**Test.** `GapRobustnessTest.jumpInALongGapDoesNotDecideTheRanks` and the two after it, and `DrawnReadingsTest`.

**Cost.** The coordinator reads four seasons around each such gap. Stored models keep their coefficients. `draw_version` is 2, so a search that spans the upgrade
fails its remaining fits if it had drawn values.
