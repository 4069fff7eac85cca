# A row on Saturday became Monday's reading

**Found by** a model that tested 0.6.0 (`analyst_saturday_row_replaces_monday`). A series of workdays near 100 got one Saturday with the value 20. The forecast skipped Monday, and was 27 for Tuesday.

**Cause.** A grid from Monday to Friday collapses the weekend onto the start of Monday, and `GridSelection` kept the nearest row of a grid time at any distance.

**Fix.** A row over half a step from its grid time is left out, and the warning counts it. Under `on_gap => 'consecutive'` such a row stays a reading, and the forecast continues with the next grid time.

Workers scan the chunks of one series, so they must agree. The rule therefore needs cluster version 3. An analysis now takes its rules from the cluster's version and not from the fit's,
so that the models of 0.6.0 get the fix too. Forecasts from the end of a stored fit do not change.

**Tests.** `WeekendRowsTest`, on one chunk and on several, for one series and for many; `EarlyRowsTest.weekdaysKeepOnlyTheRowsWithinHalfAStep`.

**Cost.** One comparison for each row that is off the grid.
