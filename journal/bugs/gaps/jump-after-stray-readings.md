# Stray readings hid a jump from seasonal orders

**This concerns `'draw'` alone.** The default is now [the likelihood](../../likelihood-on-chunks.md), which shifts no level.

Case `jump_after_stray_readings`, found by a model that tested [the previous fix](rank-across-jump.md). Its script was lost, and this one was rewritten from its name.

**Symptom.** Ten readings at the old level separated two gaps of 1,200, after which the level was 70 standard deviations higher. `(1,0,0)(0,1,1)[336]` had a residual
variance of 4.6 million instead of 25,220, and ranked last. Without any jump, stray readings between a break and such a gap changed their phases in all earlier seasons.

**Cause.** A plain order treats both gaps as one outage, which its ends decide. A seasonal order judged each gap of under eight seasons alone, on sides that reached across
the other gap. Those sides mixed both levels, so their variance hid the jump.

**Fix.** `BreakShift` groups the gaps around stray readings into the same outages for all orders, and moves the stray readings to the later level if the outage has a shift. A side
ends at the next long gap, unless both sides would then be short. A side of less than a season takes the variance of its differences from the other.

A gap of over 256 readings also joins an outage if fewer than 16 readings separate them.

**Failed attempt.** Giving such a side the other's variance let 16 to 19 stray readings at the end of a series shift all others.

**Tests.** `GapRobustnessTest.seasonalOrdersLoseAJumpBesideFewReadings` and `strayReadingsBesideABreakDoNotChangeTheSeasonalShape`, and `DrawnReadingsTest.fitsMatchTheSequentialFitAcrossStrayReadings`.

**Cost.** The coordinator reserves 24 doubles for each phase of a long gap instead of four. Stored models keep their coefficients.

## Jumps in shorter gaps

Found by the model that fixed the above. With two gaps of 1,000, the variances of `(2,1,1)` and `(1,0,0)(0,1,1)[336]` were 52,677 and 4.6 million.

**Cause.** `LevelShift` and `GapBaseline` compare a jump with the rest of its window, which is up to four times as long for those seasons. So one order kept the jump in one step,
and another spread it over the gap. At a break, a plain order could likewise keep a step that a seasonal order's shift removed.

**Fix.** `GapJumps` takes each gap's decision from the windows of a plain order, which subdivide a seasonal order's. A seasonal order overrules it only if the step is part of
the seasonal shape. No order keeps a step in a gap of over 1,024 readings.

Each row has 150 series of load with a jump of 10,000 to a million, at random positions, some with further gaps and jumps. A cell counts series, before and after.

| Gap length | Only one of two orders has a step | The seasonal order has over twice the plain variance, instead of half |
|---|---|---|
| 2 to 16 | 4, 0 | 2, 0 |
| 17 to 128 | 18, 1 | 11, 3 |
| 129 to 320 | 36, 1 | 24, 9 |
| 321 to 1,024 | 73, 0 | 67, 3 |

A jump that is large enough still changes the ranks, as it does in the complete series, but all orders are scored on the same step or slope.

| Option | Why not |
|---|---|
| Shifting at shorter gaps | Not built. It would remove the jumps between feeders, which [moves coefficients further](drawn-value-bias.md#jumps-between-feeders) than the draws do |
| Steps in gaps of up to 1,024 for all orders | Not built. The readings do not show a step, and a random walk would get false ones |

**Regression.** Case `temporary_shift_ranks_seasonal_first`, found by a model that tested this fix. A seasonal order overruled both jumps of a shift that lasted under half a season, since most
readings of equal phase did not differ, and ranked first with a variance of 1.32 instead of 2.37. It now also keeps a step that the adjacent seasons lack: `seasonalOrderKeepsTheJumpsOfATemporaryShift`.

The same model found `spike_after_gap_spreads_in_seasonal_order`. After 200 missing readings, one with their sum moved an AR coefficient from 0.01 to 0.99. The gap's own line hid the spike
from a plain order's window, as it had in earlier releases, and seasonal orders now inherited that. `GapBaseline.isSpike` compares it with single steps instead, for all orders. With only the median steps
beside the gap, which can be 0, a coarsely rounded series lost 4% of its variance, so the root mean square step counts too: `spikeBesideALongGapGetsNoAutocorrelation`.

A model testing that rule found two regressions. In `draw_spike_flattens_seasonal_gap`, a zero after a missing day made that day constant, which doubled a seasonal order's variance. Such a gap
now follows the rises of nearby seasons: `gapBesideASpikeKeepsItsSeasonalShape`. In `draw_pulse_misclassified_as_spike`, a plain order took the regular edges of an on/off load for spikes, and left their gaps constant.
Such a gap is now drawn if most equally large steps of its window last longer than the visible part of the pulse. The variance ratios went from 0.970 and 1.028 to 1.009 and 0.999: `edgesOfASquareWaveAreNoSpikes`.
Four such steps sufficed at first, which drew the gap beside a spike among a few wider ones (`draws_spike_taken_for_pulse`). Those ratios are from that version; 16 are now required: `spikeAmongRareWiderSpikesIsNoPulse`.
Requiring that such steps be rare was not built: with 60 real spikes beside gaps in 20,000 rows, an AR coefficient is off by 84 to 128 standard errors without the rule.

**Tests.** `GapRobustnessTest.jumpInAShorterGapDoesNotDecideTheRanks` and `allOrdersKeepTheSameJumpsInOneStep`, and `DrawnReadingsTest.fitsMatchTheSequentialFitAcrossJumpsInShortGaps`.

**Cost.** A seasonal order now loses the jumps that long runs hide, as a plain one does. On 200,000 rows of feeders with 10% missing in runs of 500, the variance ratio of `(2,1,0)(1,0,0)[48]` went from 1.01 to 0.96,
and its seasonal coefficient's mean shift from -2.9 to 2.9 standard errors. Conversely, a random walk gets no false step at a break: with runs of 1,500, the scatter of its MA coefficient fell from
2.8 to 0.5 standard errors. `draw_version` is 3.

## Two jumps in one window

Case `draw_temporary_shift_smoothed`, found by a model that tested these fixes. With both jumps of a 400-row shift in gaps, a seasonal order had 0.78 of the complete series' variance, and a plain one 0.88.

**Cause.** `LevelShift` tested one jump at a time. The other inflated the deviation, or was left in a segment too short to test.

**Fix.** The two largest jumps are first tested together, against a deviation without both. If either fails, the largest is tested alone as before. Both ratios are now 0.99.

**Regression.** In `draws_two_ramps_become_steps`, found by a model that tested this fix, two hidden ramps of 150 or 300 rows became steps, which nearly tripled the variance. Both gaps must now be shorter than 64 readings. A shorter hidden ramp still becomes a step.

**Tests.** `GapRobustnessTest.seasonalOrderKeepsTwoNearbyJumpsInGaps` and `twoRampsInGapsGetNoSteps`.

**Still smoothed**, as in 4731dcf7: a shift of under about 200 rows, and one that is no larger than a slow seasonal cycle. With a shift of 30 in a weekly sine of amplitude 20, the ratio is 0.4 to 0.6.
