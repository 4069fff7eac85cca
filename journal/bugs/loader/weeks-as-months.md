# Weeks 1 to 12 were stored as months

A documented limit of 0.6.0: an append of `202405` without `--iso-weeks` was stored as May, with a notice. A new table got the same.

Cause: `FormatDetector` defaulted to months.

Fix: a column of such values is refused with `--compact-months` or `--iso-weeks`, unless it creates the table and has a period 12 and the first of the next year, between which a series of weeks would have forty more.

Test: `TimeSpellingTest.compactMonthsAreWeeksWithOption` and `januaryAfterTheTwelfthPeriodShowsMonths`. The first asserted the notice, and `CellConversionTest.readsDateOrMonth` a lone `202404`.

That rule was applied to each file, and refused yearly files that show months together. `CompactMonthCheck` now collects the periods of all files (`filesOfANewTableShowMonthsTogether`).

Cost: every append of such months, and a first load within one year, need the option. A first file of only the weeks 1 to 12 of consecutive years is still read as months, with a notice:
it has the bytes of an ordinary monthly file.
