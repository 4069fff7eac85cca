# The feeders 1.1 and 1.10 became one series

Cases: `loader_dotted_identifiers_merge`, `loader_grouped_dotted_identifiers`. Found by a model testing the loader.

The column was inferred as `double precision`, so loading 1.10 with `--replace --series-columns feeder` deleted all 480 rows of 1.1. The guard
for identifiers knew only cells of digits. Four checks now apply to a floating-point column, and `--column-type` resolves each:

| Check | Test |
|---|---|
| `RowEncoder` refuses a fraction with a final zero in one of the `--series-columns` | `ReplacedSeriesTest.refusesIdentifierWithFinalZeroUnlessItIsText` |
| `Replacement` deletes a stored row with a fraction in such a column only if the files have an identical row | `ReplacedSeriesTest.refusesToDeleteReadingsByFractionThatMayHaveLostItsFinalZero` |
| `MergedIdentifierCheck` refuses one fraction in two texts at the same time and labels, anywhere in the load's files | `EqualNumbersTest.refusesEqualIdentifiersInFileSortedBySeries`, `ReplacedSeriesTest.refusesEqualIdentifiersInTwoFiles` |
| `FinalZeroCheck` refuses a final zero in the only column that separates a file's series | `EqualNumbersTest.refusesIdentifierWithFinalZeroWithoutItsEqualNumber` |

Cost: correcting a series such as 1.5 in a floating-point column needs `--column-type`, and two tests of `LoadCommandTest` now pass it. Files
whose times repeat, and whose column has final zeros and fractions of different lengths, are read twice more. Equal readings of two precisions at one
time can need `--column-type` if only numbers identify their series, and those report at different times. Beyond 2^18 final zeros, a sample of them is compared.

Failed attempts: refusing every fraction in a series column also refused new series and unchanged repetitions. Comparing the first 1,000 rows missed a
file sorted by feeder, and at first refused the readings 0 and 0.0 of two zones (`loader_valid_files_refused`). Comparing only the rows of `KeySample`
was rejected, as it would miss a feeder with few rows. Ignoring the time in columns with few values (e2d80b84) missed short series and refused readings whose
precision changed (`merged_identifiers_no_longer_refused`).

A model testing the fix found that a text that differs in each row, such as a record name, counted as a label and hid the merge. Beside a possible identifier, a label must now have
the same values at the sampled times (`refusesEqualIdentifiersOfShortSeriesBesideTextThatDiffersInEachRow`). Such a column of numbers is a label for the readings
beside it (`acceptsEqualReadingsOfNumberedSeries`).
A model testing the loader also saw the identifiers 1 and 1.0 merge (`refusesIntegerIdentifiersInTwoForms`).

The file of the feeder 1.10 alone is byte for byte that of a constant price of 1.10. Failed attempt: c2a765a3 refused both. A model testing it
showed that tariffs, coordinates and a steady battery voltage then failed a nightly load on some days (`loader_constant_reading_refused`), so that part was undone. It also
ignored the names of sparse meters beside their readings (`acceptsSparseMetersWithDifferentPrecision`). Inferring `text` instead was rejected: it would silently change the type of the price.

A model testing that found a price refused beside two labels that together separate the series (`loader_price_beside_two_labels`). Such a file loads again.

## Open

1.10 is still stored as 1.1 if nothing in its load sets it apart from a reading, and 1.1 is absent at its times:

- the file has one series, one time or under four rows (`ReplacedSeriesTest.keepsSeriesWhoseFinalZeroWasLoadedWithoutSeriesColumns`);
- the file's series share no times, or only two columns together separate them.

Rows of 1.1 then join that series. A replacing load deletes its rows only if the files have identical ones, or with an option that says so. Refusing
these files would refuse a reading such as 12.50 in every ordinary file of two numeric columns.

A model testing these checks found two more:

- Beside a record name, 1.1 and 1.10 still merge if the feeders differ between the times, since the column then counts as readings
  (`FinalZeroCheckTest.refusesEqualIdentifiersAmongChangingFeedersBesideRecordNames`). Ignoring such names refused sparse meters. Left to try: ignore only a text that is unique in the whole file.
- A latitude of 52.50 that alone separates the series needs `--column-type`, unlike in 1aa1bb47 (`acceptsLatitudeThatAloneSeparatesSeries`).
