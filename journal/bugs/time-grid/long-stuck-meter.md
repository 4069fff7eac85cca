# A meter that was stuck for longer than the window gave intervals of almost width 0

Found by a model that tested [the fix for stuck meters](stuck-meter-interval.md).

**Symptom.** After 5,000 equal half hours, the 95% intervals of an order whose shortest period is 336 were 0.001 to 0.01 times as wide as the pooled ones.

**Cause.** The count of equal readings began at the window's first row. So one season from deep inside the run passed as readings, which is enough for the shortest window.

**Fix.** `ResidualWindow` also counts the values that warm up the filter.

**Test.** `RecentVarianceTest.stuckRunThatStartsBeforeTheWindowDoesNotNarrowTheIntervals`.

**Cost.** None. Stored models keep their intervals.
