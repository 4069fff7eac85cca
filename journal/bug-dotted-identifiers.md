# The feeders 1.1 and 1.10 became one series

Case: `loader_dotted_identifiers_merge`. Found by a model testing the loader. Partly fixed.

The column was inferred as `double precision`, so loading 1.10 with `--replace --series-columns feeder` deleted all 480 rows of 1.1. The guard
for identifiers knew only cells of digits.

A floating-point column now refuses a fraction with a final zero if `--series-columns` names it, or if the first 1,000 rows have an equal
number with another text at the same time. `--column-type` resolves both. Tests: `ReplacedSeriesTest` and `EqualNumbersTest`.

## Open

If 1.10 is loaded without `--series-columns`, and not beside 1.1, it is stored as 1.1. A later replacing load of 1.1 then deletes it
(`ReplacedSeriesTest.keepsSeriesWhoseFinalZeroWasLoadedWithoutSeriesColumns`). The first file is byte for byte that of a constant price of 1.10,
and the second load is a correction of the stored series 1.1, so neither load can tell.

Failed attempt: refusing every fraction in a series column closed this order too, but refused the identifiers 1.5 and 2.5, which load rightly.
Three tests of `LoadCommandTest` failed.

A model testing the fix found that a file sorted by feeder still merges the two (`loader_grouped_dotted_identifiers`;
`ReplacedSeriesTest.refusesEqualIdentifiersBeyondTheSample`). A fix is left to try: compare the rows of `KeySample`, which covers the whole file.
It also found that the first version refused the readings 0 and 0.0 of two zones (`loader_valid_files_refused`). Integers, and rows with
different labels, are no longer compared.
