# Sorting a million series ids ended a coordinator

Found by a model that tested 0.6.0 (`stress_sorting_series_ids_kills_coordinator`).

**Cause.** Each call of `arima_gaps`, of an `_each` function with `fit_id`, and each merged search made an entry and a byte array for every id, unreserved.

**Fix.** A segment of the dictionary sorts one int array in place, which all readers share while any of them runs. A reader merges the segments as it goes.

**Tests.** `SeriesDictionaryTest.concurrentSortsShareTheirMemory` and `sortsTheIdsOfAllSegments`.

**Cost.** Four bytes an id, once, remain outside the budget during such calls.
