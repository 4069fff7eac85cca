# With gaps, an early outlier ranked the worst order first

Case `analyst_rank_with_gaps.py`, found by a model that tested the analyst's functions.

**Symptom.** With a first reading of 999999 and 1% missing, `(0,1,0)` ranked first, at 11 times the best order's variance.

**Cause.** `CommonRows` subtracted the squares of the first residuals from a sum that the readings' share had already reduced. The
difference was negative and was clamped to almost 0. That share also depended on the order's lags, which favored long ones.

**Fix.** Subtract from the whole sum, then discount by the readings' share of the common rows.

**Test.** `GapRobustnessTest.outlierBeforeTheCommonRowsDoesNotDecideTheRanks`.

**Cost.** None. Stored searches keep their ranks.
