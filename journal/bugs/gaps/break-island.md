# Stray readings in an outage shifted all earlier readings

Case `analyst_break_island.py`, found by a model that tested the analyst's functions.

**Symptom.** Two readings inside a long outage turned a mean of 29,970 into -44,668. After a real jump, `mean` missed the last level by
2.4 standard deviations.

**Cause.** Each break was tested alone, even against a side of one reading, so one half of an outage could shift and the other not. The
trend across a break was the mean step of its sides, which depends only on their end points: on a daily cycle, or on a last reading of 0.

**Fix.** Breaks with short sides between them form one outage, which the long sides at its ends decide (`BreakJoin`). Slopes come from least
squares, and count only if lines explain half of the sides' variation, or 90% beside fewer than 16 readings, unless the trend predicts the jump. Two siblings had the same
effect and are fixed too: a meter that is stuck before an outage no longer counts as a level, and a short series is judged on 256 readings a
side instead of as few as 8, where the peak and the trough of a day looked like two levels.

The first version required 192 readings of a side at the ends of the series too. A model that tested the fix showed with
`analyst_short_side_no_shift.py` that a counter which had been back for three days then lost its shift, and got an AR coefficient of 0.7 instead of 0.2.
There, 16 readings now decide. A twice-integrated series with three readings after a break lost its change of slope too, so a side whose values
vary 300 times more than its steps counts as trending, and three readings with steps as even as its own give a slope. In 2 of 12 seeds its variance is still 1.4 to 2, probably from a change of slope below the threshold.

**Test.** `GapRobustnessTest`, from `strayReadingsInAnOutageShiftNoOtherReading` on.

**Cost.** The coordinator caches four doubles for each phase of a break instead of one. A random walk that ends fewer than 16 readings after a
break is no longer joined, since those could be stray; its jump is then spread over the break's rows.
