# Columns named by the clock were stored an hour late in spring

Case: `loader_clock_columns_shifted_in_spring`. Found by a model testing the loader.

**Symptom.** With `--unpivot 00:00..23:00`, a placeholder at the skipped 02:00 and an empty 23:00, the later readings of that day were an hour late, even with `--period-numbering clock`.

**Cause.** `PeriodResolver` took the filled period for elapsed numbering, before it looked at the option, and never looked at the names.

**Fix.** With that option or such names, a spring day does not show elapsed numbering. The file is refused unless `--period-numbering elapsed`, `--null` or its other days resolve it.

**Test.** `TimeLayoutTest.refusesClockColumnWithReadingAtSkippedTime`.

**Cost.** A file that has 23 elapsed hours under clock names needs `--period-numbering elapsed`.
