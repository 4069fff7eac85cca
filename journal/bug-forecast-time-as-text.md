# A forecast's time was compared as text

No script. Found by a model testing the clients.

With a bind parameter or another function call as `fit_id`, `time > '2024-04-09 9:00'` matched 6 rows instead of 35, and `ORDER BY time` put
1000 before 999. The same held for the times of `arima_gaps`. A driver needs the result's types before the fit is known, so the column is text.

`QueryVariants` now also translates such a query for each time type, with the column parsed and the result formatted again, and an
execution chooses by the type that its function found. A text constant in a comparison is then read as a string literal is. A first version did
that only for a bare parameter, and everywhere; a model testing it (`forecast_time_text_fallback`) found both wrong. Tests:
`comparesTheForecastTimeInItsTypeIfTheFitIsAParameter` and `forecastTimeOfANestedCallServesAsATimeAndAsText` in `ModelFunctionsTest`.

The second version missed a parameter inside an operand, as in `time >= coalesce($2, time)`, and a scalar subquery (`forecast_time_compared_as_text`, found by another model).
Both are now read as times, also in `greatest` and `least`. Test: `textThatIsComparedWithTheForecastTimeIsReadAsATime`.

A query that is valid only for text, as with `left(time, 4)` or `time < '2020-02'`, keeps its meaning, so its comparisons are still those of text. So are those of a
statement whose functions return several time types. Refusing all comparisons was rejected, since it breaks `ORDER BY time`.

A comparison with a typed value, as in `time > (SELECT max(ts) FROM t)`, failed with 42883 (`forecast_time` in `sql_valid_queries_fail`). It now fails with 0A000 and asks
for a cast. Accepting it was rejected, since the types of other parameters would depend on the unknown time type. CREATE TABLE AS stores the column as text.

**Open.** If any comparison of the query subscripts a text array that comes from a parameter, the time is compared as text: 24 rows matched instead of 42
(`sql_array_parameter_compares_time_as_text`, found by a model that tested the third version). By reading, `ComparedConstants` removes that array's type, so no typed
variant translates. No fix was tried. `comparesTheForecastTimeInItsTypeBesideAnArrayOfAParameter` is expected to fail.

Cost: four more translations when such a query is prepared.
