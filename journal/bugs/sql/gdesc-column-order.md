# psql's `\gdesc` listed columns in a wrong order

**Found by** a model that tested the clients.

**Symptom.** `(meter, ts, forecast, ...)` was described as `upper_bound, ts, lower_bound, ...`.

**Cause.** psql calls `format_type` on a VALUES list without ORDER BY. That function was a correlated subquery, whose join reordered the rows.

**Fix.** It looks the type up in a map that an uncorrelated subquery builds.

**Test.** `CatalogOrderTest.formatTypeKeepsTheOrderOfAValuesList`.

**Cost.** A query of one table's column types took 65 ms against 57 ms, and 300,000 calls 69 ms against 79 ms (medians on an overloaded machine).
