# MADlib's tables did not describe the given rows

Case `analyst_madlib_rows.py`, found by a model that tested the analyst's functions.

**Symptom.** After a concurrent DELETE, a model of 2,000,000 rows had 1,300,000 residuals. Rows off the grid had none, and skipped ids got drawn values.

**Cause.** The residuals come from the current rows, since a finished search pins no snapshot. The fit used the default `on_gap`.

**Fix.** `madlib.arima_train` fails with `40001` if a write has touched the fitted range by the time the residuals are written. It fits the rows as they
are, with `on_gap => 'consecutive'`, as MADlib does.

**Test.** The two `madlib` tests of `FittedRowsTest`.

**Cost.** A call that races with a correction must be repeated. Appends after the last reading do not fail it.
