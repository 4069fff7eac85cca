# Messages about a series gave its times in UTC

**Found by** a model that followed the analyst's steps. A fit with `time_zone => 'Australia/Melbourne'` reported a gap at a time eleven hours from its local one.

**Cause.** `SeriesColumns` knew the zone, but formatted a time by the column's type alone.

**Fix.** Gaps, rows off the grid, duplicates and missing regressors are reported on the fit's clock, with the offset. `arimadb forecast` keeps printing UTC, which 0.6.0 documents and scripts may rely on.

**Test.** `TimeGridOptionsTest.namesAGapOnTheClockOfTheTimeZone`.

**Cost.** None. During a rolling upgrade, a message has the form of the release that wrote it.
