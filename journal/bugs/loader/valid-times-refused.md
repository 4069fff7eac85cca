# Valid files were refused at clock changes and midnights

Found by a model reading the loader's code, without a script. Each test failed before its fix.

| File | Cause | Fix | Test |
|---|---|---|---|
| The autumn hour with two identifier columns, or series of different intervals | Only one column could name a series, and only if most times repeated | `--series-columns` names the series, and the refusal says so | `ClockChangeTest.resolvesRepeatedHourOfSeveralSeries` |
| An empty row at the skipped spring time, with a meter number | The number counted as a reading | Columns of `--series-columns` do not count, and the refusal says so | `ClockChangeTest.numericIdentifierIsNoReadingAtSkippedTime` |
| Months, years or days with a gap, at `00:00` | Steps that differ by a day looked like a midnight that ends its date | `KeyOrder` considers only steps shorter than a day | `AmbiguousInputTest.acceptsPeriodsOfUnequalLength` |

Failed attempt (e2d80b84): inferring the identifiers from the rows. A model testing it found that readings of low resolution passed for labels and were
dropped at the skipped time (`readings_at_skipped_time_dropped`), and that duplicated readings paired the repeated hour wrongly
(`repeated_hour_paired_by_reading`). Both guesses are removed: `ClockChangeTest.refusesReadingsOfLowResolutionAtSkippedTime` and
`refusesRepeatedHourOfOverlappingExports`.

562a77dc added the detected column to those of `--series-columns`, which split a series whose other column changed between the two passes
(`guess_overrides_series_columns`). 255ea72c applied them alone, but only if they separated all sampled rows. A model testing it found that one
duplicate, or a file of only that hour or day, discarded them (`load_series_columns_ignored`). Named columns now always define the series
(`namedSeriesAreNotSplitByAnotherColumn`, `namedSeriesApplyToSingleDayOfPeriods`, `RepeatedHourPropertyTest`). Cost: columns that name only a group of
series, such as a site, are refused at the repeated hour.
