# Ordinary files were refused, or got wrong advice

Case: the second and third tables of the files that 0.2.0 refused. Found by a model testing the loader.

| File | Result | Test in `FileDialectTest` |
|---|---|---|
| `space_before_quote.csv` | Loads. Trimming was chosen from the file's first 64 KiB and only after a delimiter; each part now decides | `readsVariantLikeCleanFile`, `dropsSpacesAroundQuotesAnywhereInFile` |
| `two_column_preamble.csv` | The header is found: a detail with a number is too short for a data row | `findsHeaderAfterDetailsWithNumber` |
| `unlabelled_total.xlsx` | Loads with the advised `--last-row total` | `skipsTotalWithoutLabelOnlyOnRequest` |
| `numeric_header.csv` | Advises `--header-line` | `advisesHeaderLineForNumericNames` |
| `nem12_without_header.csv` | Names the format | `namesUnsupportedFormats` |
| `sparse_periods.csv` | Advises no length from two periods | `TimeLayoutTest.advisesNoPeriodLengthForFewPeriods` |

`--column-type` accepts `timestamptz`, and an encoding that has failed is not advised again.

`day_sections.csv`, `short_last_row.tsv`, `date_on_first_row_only.csv` and `duplicate_column_name.csv` stay refused, with their line or
column. The manual promises none of these layouts, and each needs a guess that could hide a truncated or shifted row.

## The sampled check for repeated times

`KeySample` examines 32 times, so the notice about a second series was missing when under a tenth of the times repeated.
`DuplicateKeyFinder` now checks every time of a load of up to 2^21 rows, and a million or more times of a larger one, in 16 MiB
(`DuplicateKeyFinderTest`). An exact check of any size was rejected: 3 billion rows would need 24 GB on the client.
No row or result depends on the notice. All rows are stored either way, `--replace`
compares every row, and a fit checks every time and refuses a duplicate unless `on_duplicate` says otherwise.
