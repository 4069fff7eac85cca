# The feeders 1.1 and 1.10 became one series

Case: `loader_dotted_identifiers_merge`. Found by a model testing the loader. Fixed, except for the order below.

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
