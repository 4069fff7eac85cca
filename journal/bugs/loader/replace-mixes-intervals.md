# --replace mixed hours with quarter hours

Case: `loader_replace_mixes_intervals`. Found by a model testing the loader.

An hourly file over stored quarter hours was refused alone, but accepted beside a longer quarter-hourly file: the step was one median over all
files. The same held for two intervals, or two series, in one file.

Two times of a series are now also consecutive if they are one step of their own file apart, or among eight equal spacings in a row. Fewer
hourly rows inside a quarter-hourly file count as scattered corrections. Each key is sorted once more.
Test: `ReplacedSeriesTest.refusesLongerIntervalBesideMoreRowsOfShorterOne`.

A model testing the fix found that four corrections with two similar spacings counted as regular beside another file (`loader_valid_files_refused`).
A file of under nine times now has a step of its own only if all its spacings are similar, or most are equal
(`ReplacedSeriesTest.acceptsScatteredCorrectionsBesideRegularFile`). A series of four to eight evenly spaced times beside a finer series is now refused too.

No rule can tell a few hourly rows among the same series' quarter hours from corrections at full hours: the files are identical. Such a load
replaces exactly the rows at its times.

## Resolution

The counts of spacings are deleted. `--replace` keeps no stored row of the series between the first and last time of a file, and scattered corrections pass
`--replace-times` (`ReplacedSeriesTest.refusesFewHourlyRowsInsideQuarterHourlyFile`).
See [the rules of the loader](../../loader-rules.md).
