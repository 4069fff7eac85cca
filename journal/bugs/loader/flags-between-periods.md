# `--unpivot` stored flags as readings

Found by a model that tested the successor of 0.6.0. With the header `h1,f1,h2,f2,h3`, `--unpivot h1..h3` stored the flags as second readings. With `h1,h1_flag,h2` it numbered
the columns in order, which also moved the readings to later times.

Cause: every column of the range counted as a period. Fix: the range is refused if the words of its names alternate, or if it has more columns than its periods'
numbers and the repeated hour allow. A range with as many columns as a day has periods has no room for flags, so its words must alternate throughout; a first version refused `1 a.m.` and `H3 bis`.

Test: `TimeLayoutTest.refusesOtherColumnsBetweenPeriods`, `periodsOfWholeDayCanHaveDifferentWords` and `columnOfTheRepeatedHourCanHaveAnyName`. Cost: part of a day with irregular names, such as `1st` to `22nd`, can need `--columns`.
