# `--unpivot` stored flags as readings

Found by a model that tested the successor of 0.6.0. With the header `h1,f1,h2,f2,h3`, `--unpivot h1..h3` stored the flags as second readings. With `h1,h1_flag,h2` it numbered
the columns in order, which also moved the readings to later times.

Cause: every column of the range counted as a period. Fix: the range is refused if the words of its names alternate, or if it has more columns than its periods'
numbers and the repeated hour allow.

Test: `TimeLayoutTest.refusesOtherColumnsBetweenPeriods`. Cost: periods with irregular names, such as `1st` to `24th`, need `--columns`.
