# The feeders 1.1 and 1.10 became one series

Cases: `loader_dotted_identifiers_merge`, `loader_grouped_dotted_identifiers`. Found by a model testing the loader. The loss of readings is fixed.

The column was inferred as `double precision`, so loading 1.10 with `--replace --series-columns feeder` deleted all 480 rows of 1.1. The guard
for identifiers knew only cells of digits. Three checks now apply to a floating-point column, and `--column-type` resolves each:

| Check | Test |
|---|---|
| `RowEncoder` refuses a fraction with a final zero in one of the `--series-columns` | `ReplacedSeriesTest.refusesIdentifierWithFinalZeroUnlessItIsText` |
| `Replacement` deletes a stored row with a fraction in such a column only if the files have an identical row | `ReplacedSeriesTest.refusesToDeleteReadingsByFractionThatMayHaveLostItsFinalZero` |
| `MergedIdentifierCheck` refuses one fraction in two texts at the same time and labels, anywhere in the load's files | `EqualNumbersTest.refusesEqualIdentifiersInFileSortedBySeries`, `ReplacedSeriesTest.refusesEqualIdentifiersInTwoFiles` |

Cost: correcting a series such as 1.5 in a floating-point column needs `--column-type`, and two tests of `LoadCommandTest` now pass it. Files
whose times repeat, and whose column has final zeros and fractions of different lengths, are read twice more. Equal readings of two precisions at one
time need `--column-type` if only numbers identify their series. Beyond 2^18 final zeros, a sample of them is compared.

Failed attempts: refusing every fraction in a series column also refused new series and unchanged repetitions. Comparing the first 1,000 rows missed a
file sorted by feeder, and at first refused the readings 0 and 0.0 of two zones (`loader_valid_files_refused`). Comparing only the rows of `KeySample`
was rejected, as it would miss a feeder with few rows. Ignoring the time in columns with few values (e2d80b84) missed short series and refused readings whose
precision changed (`merged_identifiers_no_longer_refused`).

## Open

If 1.10 is loaded without `--series-columns`, and not at the times of 1.1, it is stored as 1.1. Rows of 1.1 that another command appends join that series, and
rows with identical readings replace it (`ReplacedSeriesTest.keepsSeriesWhoseFinalZeroWasLoadedWithoutSeriesColumns`). The first file is byte for
byte that of a constant price of 1.10, and the second load is the repetition of the stored rows, so neither load can tell.

The same holds in one file if a text column, such as a record name, differs between the two rows of each time, since it counts as a label
(`EqualNumbersTest.refusesEqualIdentifiersBesideTextThatDiffersInEachRow`). A model testing the fix noticed this. Left to try: count only text columns with
few values as labels.
