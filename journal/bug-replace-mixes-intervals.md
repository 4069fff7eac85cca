# --replace mixed hours with quarter hours

Case: `loader_replace_mixes_intervals`. Found by a model testing the loader.

An hourly file over stored quarter hours was refused alone, but accepted beside a longer quarter-hourly file: the step was one median over all
files. The same held for two intervals, or two series, in one file.

Two times of a series are now also consecutive if they are one step of their own file apart, or among eight equal spacings in a row. Fewer
hourly rows inside a quarter-hourly file count as scattered corrections. Each key is sorted once more.
Test: `ReplacedSeriesTest.refusesLongerIntervalBesideMoreRowsOfShorterOne`.

Cost, found by a model testing the fix (`loader_valid_files_refused`): a file of four corrections with two similar spacings counts as regular
beside another file too, and needs `--replace-times`.
