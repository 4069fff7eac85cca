# A seasonal MA term widened the intervals of a correct model

Found by a model that tested the previous release's changes, on a simulated `(1,0,0)(0,1,1)[1440]` without a jump.

**Symptom.** Over 48 steps, 80% intervals covered 88%, and 95% intervals 98.4%.

**Cause.** `SeasonalTransient` (7b4b8e17) had no test of significance. Without a jump its amplitudes are noise, which it added to the errors both as a bias and as the bias's error.

**Fix.** The transient applies only if one phase, or the sums of adjacent phases, differ significantly from 0. 80% intervals then cover 80.1 to 81.1% for periods of 336 to 1,440.
Shrinking the amplitudes by band instead left 84%.

**Test.** `RecentVarianceTest.seasonalMaTermWithoutAJumpDoesNotWidenTheIntervals`.

**Cost.** On 40 merged feeders, the mean coverage of two weekly orders fell from 94.7 to 95.1% to 94.4 to 94.5%. Stored models keep their intervals.
