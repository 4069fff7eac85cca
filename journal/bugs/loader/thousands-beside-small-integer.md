# `1.234` beside `87` was read as a decimal

Found by a model testing the loader, as a lead without a script. In a tab-separated file, 1234 was stored as 1.234, since only an integer
of three digits counted as a sign that the point separates thousands.

Any integer from 1 to 999 now does, unless commas delimit the cells: such files rarely have a decimal comma. A zero does not count, as
writers of decimals often omit its fraction. Test: `AmbiguousInputTest.refusesThreeDecimalsBesideSmallInteger`.

Cost: such a file needs `--decimal-separator` if no other number shows its convention.

## Resolution

A file without such an integer was still misread. If no number shows the convention, only a point in a comma-delimited file now loads without the option
(`AmbiguousInputTest.refusesNumbersThatAllFitBothConventions`).
See [the rules of the loader](../../loader-rules.md).
