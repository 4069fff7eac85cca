# Valid files were refused at clock changes and midnights

Found by a model reading the loader's code, without a script. Each test failed before its fix.

| File | Cause | Fix | Test |
|---|---|---|---|
| The autumn hour with two identifier columns, or series of different intervals | Only one column could name a series, and only if most times repeated | `RepeatedHourSeries` takes the columns that give each series exactly two rows at each repeated time, and one at each sampled time | `ClockChangeTest.resolvesRepeatedHourOfSeveralSeries` |
| An empty row at the skipped spring time, with a meter number | The number counted as a reading | A column is a label if one sampled time has all its sampled values. A row whose other numbers are all missing is skipped | `ClockChangeTest.numericIdentifierIsNoReadingAtSkippedTime` |
| Months, years or days with a gap, at `00:00` | Steps that differ by a day looked like a midnight that ends its date | `KeyOrder` considers only steps shorter than a day | `AmbiguousInputTest.acceptsPeriodsOfUnequalLength` |

Cost: a constant reading beside missing ones, at a time that does not exist, is skipped with a notice instead of being refused.
