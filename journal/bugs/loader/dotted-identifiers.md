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

That fix (f3a29e31) took all columns with few values for labels, so four quantized readings hid the feeder (`loader_readings_count_as_labels`, found by a model testing it).
Labels must now recur as a combination, or be constant for each feeder (`FinalZeroCheckTest.refusesIdentifierBesideQuantizedReadings`). `SampledSeries` also recognizes feeders
of which each time has only some: their values recur, yet never collide within a time, as readings would.

Beside a record name, 1.1 and 1.10 merged if the feeders differed between the times. A text that is unique in the whole load is no longer a label
(`refusesEqualIdentifiersAmongChangingFeedersBesideRecordNames`), for one more read of such files. A latitude of 52.50 that alone separates the series differs from a feeder only
by its column's name, which now exempts it (`acceptsLatitudeThatAloneSeparatesSeries`). A depth of 0.10 in that role still needs `--column-type`.

| Generated files | 1.1 and 1.10 at one time, accepted (of 1,305) | 1.10 without 1.1, accepted (of 1,315) | Prices and readings, refused (of 2,831) |
|---|---|---|---|
| 0.5.0 | 350 | 1,315 | 220 |
| 0.5.1 | 73 | 645 | 195 |
| After | 36 | 455 | 195 |

Failed attempt: one definition of a label, that of `SampledSeries`, for `MergedIdentifierCheck` too. That version accepted 29 and 420, but refused 54 more valid files.
No single rule can replace the four checks, since their evidence differs: an option, the stored rows, two texts of one number, and the role of a column.

That version (67187f5f) took quantized readings for labels if each feeder had its own level, since they recur and never collide (`disjoint_readings_hide_identifier`, found by
a model testing it). A numeric column now counts as the other identifier only if it has no more values than the column with the final zero
(`refusesIdentifierBesideDisjointReadings`, `refusesIdentifierBesideNearlyConstantReadings`). The comparison adds 2,302 generated files with such readings to the 5,524 above:

| Version | 1.10 without 1.1, accepted (of 1,856) | Prices and readings, refused (of 3,998) |
|---|---|---|
| 0.5.1 | 883 | 281 |
| 67187f5f | 853 | 284 |
| Chosen | 598 | 290 |
| Rejected: the same limit for texts and for all combinations of columns | 586 | 317 |
| Rejected: that limit, or 1.5 values per row of a time | 637 | 292 |

Every generated identifier file that 0.5.1 or 67187f5f refuses is still refused. Cost: six valid files that 67187f5f loads need `--column-type`. All have numbered series that report at
40% of the times or fewer.

## Names of columns

A model testing that rule found that it refused a tariff of 0.10 beside numbered meters if a meter's number changes within the file (`changing_numeric_ids_refuse_prices`), which 0.5.1 loaded.
The cells are those of a feeder beside a capacity that changes once, so only the header can separate the two. A column of integers that is named like an identifier, and precedes the
price, is now exempt from the limit (`FinalZeroCheckTest.acceptsTariffBesideExchangedMeter`, `refusesIdentifierBesideDisjointReadingsInEitherOrder`).
Exempting all columns whose values never return was rejected, since a slow counter would hide a feeder again.

Conversely, a constant or recurring 1.10 is now refused in a column named like `feeder` or `bay_id`, even in a file of one series or beside a constant reading
(`refusesSingleSeriesInColumnNamedLikeIdentifier`, `refusesIdentifierBesideConstantReadings`). That prevents the load whose rows `--replace` of 1.1 deleted.
`refusesToDeleteReadingsByFractionThatMayHaveLostItsFinalZero` therefore stores its 1.10 with `--column-type`. All 7,826 generated files, whose names are neutral, keep their result.
Cost: a constant reading with a final zero needs `--column-type` in a column of such a name.

## Left open in 0.5.2

A price with a final zero still needs `--column-type` beside changing numbers whose column has another name, or follows it.

1.10 is still stored as 1.1 if nothing in its load sets it apart from a reading, and 1.1 is absent at its times:

- the file has one time or fewer than four rows (`ReplacedSeriesTest.keepsSeriesWhoseFinalZeroWasLoadedWithoutSeriesColumns`).

The same holds for a column that is not named like an identifier if:

- the file has one series;
- the file's series share few times, or only two columns together separate them;
- another column looks like their identifier, such as a reading that is constant and distinct for each series at the sampled times (`refusesIdentifierOfUnknownNameBesideConstantReadings`);
- or 1.1 is present, but a recurring column, such as a status, differs between the two at each shared time.

Rows of 1.1 then join that series. A replacing load deletes its rows only if the files have identical ones, or with an option that says so. Refusing
these files would refuse a reading such as 12.50 in every ordinary file of two numeric columns. The second load cannot detect the merge either, since the table
holds the same bytes after 1.10 as after 1.1.

## Columns named `meter`, `contract` or `circuit`

A model testing the use of column names found that an integer register named `meter` or `contract` let the identifier `1.10` beside it pass as a price (`load_meter_reading_hides_identifier`).
That part is undone, since a refusal is the lesser harm: these two names no longer count, while `meter_id` does. `FinalZeroCheckTest.acceptsTariffBesideExchangedMeter` was expected to fail again.

Recurring readings named `circuit` are refused beside a text series column (`load_refuses_circuit_readings`). No fix was tried; `acceptsRecurringReadingsNamedCircuit` was expected to fail.

## Resolution

No load deletes by a fraction in a floating-point series column without `--column-type`, even beside equal rows
(`ReplacedSeriesTest.refusesToReplaceEqualRowsOfSeriesThatMayHaveLostItsFinalZero`). Separate appends of `1.10` and `1.1` still merge: the printed column type is the
contract. The refusals of a tariff and of `circuit` stay, and `FinalZeroCheckTest` loads both with the advised option.
See [the rules of the loader](../../loader-rules.md).
