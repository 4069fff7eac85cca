# Backtests and residuals ended the fit's range at its last reading

Case `analyst_fitted_range_end.py`, found by a model that tested the analyst's functions.

**Symptom.** With the 60 readings before `time_to` missing, a backtest started 60 steps early, and after a backfill 60 residuals were absent.

**Cause.** Both took the time of the last fitted reading as the end of the range.

**Fix.** The range ends at `time_to` if the fit has one. The backtest's filter and naive forecast step over the missing times before it.

**Test.** `FittedRowsTest.rangeEndsAtTimeToAlthoughItsLastReadingsAreMissing`.

**Cost.** A fit whose `time_to` lies in the future can be backtested only on rows after that time.
