# A view compared a forecast's time with a literal in the reader's zone

**Found** by a model that tested [the bindings of views](views-bound-by-reader.md), with the case `recheckrows_view_forecast_literal_uses_reader_zone`.

**Symptom.** A view of two `arima_forecast` calls with `WHERE time > '2024-01-09 10:00'` had 34 rows in New York, where it was created, and 41 in Kolkata.

**Cause.** If a second call's argument is a subquery, the type of its time column is unknown until the statement runs. Only literals of a known temporal type were converted.

**Fix.** `ViewLiterals.convertTimeText` appends the offset of the view's zone to the local time. A `timestamptz` uses it, and a date or a timestamp ignores it.

**Not changed.** A prefix such as `'2024-01'`, which only such a column accepts, still starts in the reader's zone.

**Test.** `ViewTest.comparesAForecastsTimeWithALiteralInItsOwnTimeZone`.

**Cost.** Such a literal is parsed twice more during planning.
