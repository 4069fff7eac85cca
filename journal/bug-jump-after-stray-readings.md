# Stray readings hid a jump from seasonal orders

Case `jump_after_stray_readings`, found by a model that tested [the previous fix](bug-rank-across-jump.md). Its script was lost, and this one was rewritten from its name.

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

**Open.** A jump in any other gap of up to 1,024 readings gets no shift. Unless `LevelShift` keeps it in one step, a plain order's draws smooth it and a seasonal order's do not: with two gaps of 1,000,
the variances were 52,677 and 4.6 million. Shifting at such gaps was not tried. It would remove the jumps between feeders, and [removing those](bug-drawn-value-bias.md#jumps-between-feeders) moves coefficients further than the draws do.
`GapRobustnessTest.jumpInAShorterGapDoesNotDecideTheRanks` is expected to fail.
