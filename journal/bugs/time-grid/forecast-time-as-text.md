# A forecast's time was compared as text

Cases: `forecast_time_compared_as_text` and `sql_array_parameter_compares_time_as_text`. Found by a model testing the clients, and again by the models that tested each failed attempt.

## Symptom

With a bind parameter or another function call as `fit_id`, `time > '2024-04-09 9:00'` matched 6 rows instead of 35, and `ORDER BY time` put
1000 before 999. CREATE TABLE AS stored text. The same held for the times of `arima_gaps`.

## Cause

A driver needs the result's types before the fit is known, so the column is text for the client. The translator treated it as plain text too.

## Fix

The column has a type of its own, `SqlType.TIME_TEXT`. It resolves overloads and parameters as text does, so a query has one translation, and nothing to fall back to.
In DuckDB, a value is a sort key followed by the text, so every sort, aggregate and window orders it as a time. A cast, a function of text and the statement's result remove the key.
A comparison derives keys from both operands (`TimeKeys`). The type names the calls that a value can come from, and their real type is a parameter of the execution.

Text that is no time is unequal to every time, sorts last, and is an error under `<` and `>`. A prefix such as `'2020-02'` precedes the times that start with it, as it did as text.
CREATE TABLE AS defines its table again once the functions have run.

A comparison with a typed value, as in `time > (SELECT max(ts) FROM t)`, fails with 0A000 and asks for a cast. Accepting it was rejected, since the types of other
parameters would depend on the unknown time type.

## Tests

In `ModelFunctionsTest`: `forecastTimeKeepsItsOrderBesideAnyOtherUse`, `textThatIsComparedWithTheForecastTimeIsReadAsATime`,
`comparesTheForecastTimeInItsTypeBesideAnArrayOfAParameter` and `createTableAsStoresTheForecastTimeInItsTypeIfTheFitIsAParameter`.

## Cost

Each time and each compared value takes a call to Java. CREATE TABLE AS now needs a cast with `WITH NO DATA`, with such times of several types, and for a time merged with text.
So does comparing four or eight digits with a column that merges integer and calendar times. A statement's tables and calls share 29 bits, so two calls that are 29 positions apart are read in their common type.

## Failed attempts

The first version of this fix read all calls of a statement in one common type, so a `timestamptz` forecast moved the skipped hour of a `timestamp` one. It also failed `time::time`,
sorted `string_agg(DISTINCT time)` as text and stored `coalesce(time, '5')` as text. A model testing it found these (`forecast_time_uses_other_call_type`, `forecast_time_cast_to_time`,
`forecast_time_still_text`). Test: `eachForecastKeepsItsOwnTimeType`. With a type for each call, a USING column was converted, and no longer matched its own side in GROUP BY
(`forecast_join_using_time_grouping`, found by another model). It now keeps that side's value. Test: `groupsByTheTimeOnWhichTwoForecastsAreJoined`.

Such a column of a `date` and a `timestamp` forecast was then compared as a date, and set operations matched no date with its midnight (`sql_forecast_times_of_two_types`, found by a model testing SQL).
A column that merges several calls is now compared in their common type. Except in a USING column, its text is also converted to that type. A first version skipped that conversion where a USING column was tested for equality or merged again (`sql_forecast_using_column_unnormalized`). Test: `mergesForecastTimesInTheirCommonType`.

Release 0.5.1 translated such a query once more for each time type, and ran the text translation if the one for the real type had failed. Any use as text then made all comparisons
textual, without an error. Three versions guessed which text constants to read as times: every bare parameter, then constant operands of comparisons, then also their parts
that have a parameter. Each broke the typed translation of another query, the last that of a subscript of `string_to_array($3, ',')`.
