# The order of rows was misjudged at clock changes

Case: `loader_clock_change_order`. Found by a model testing the loader. Tests: `ClockChangeTest`.

**A final `00:00` was stored a day early** on the day of a clock change. `KeyOrder` looked for a row that is exactly 24 hours early,
but that day has 23 or 25. It now accepts those lengths. Where clocks change at midnight, the row was also deferred, and never reached
`KeyOrder`; it now does, with an approximate key.

**The repeated hours of a descending series among ascending ones were exchanged**, since one direction applied to the whole file.
The rows of a series at a clock change now decide, if they fit only one direction. If they do not, and the sampled times show series of
both directions, the file is refused.

The fixes have no cost beyond those refusals.

**Rows in the repeated hour were stored an hour off** if their order meant nothing: in a shuffled file that has the hour once, or beside a few rows of
a series that the sampled times did not show. Any step back counted as the clock change. A model found this with generated files. If the times step back
more than once, one that occurs only once is now refused (`refusesRepeatedHourThatAnotherSeriesPutsOutOfOrder`). Otherwise an unordered file has the second
occurrence (`readsSingleHourOfUnorderedFileAsSecondOccurrence`).
The first attempt (93c80322) took such times as second occurrences and refused the others. A model testing it found that this shifted jittered times and
refused meters that report at different minutes (`refusesJitteredHourWithLateRow`, `resolvesSeriesThatReportAtDifferentMinutes`).

**With two or three rows a day, a final `00:00` was stored a day early** (`midnight_of_long_intervals`, found by a model testing the loader). Those rows
made the file seem unordered, which disabled the check. It now also applies if a fifth of the rows are early (`refusesMidnightThatEndsDayOfFewRows`).
Cost: `00:00` and `12:00` of descending dates need `--midnight start`.
