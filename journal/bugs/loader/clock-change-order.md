# The order of rows was misjudged at clock changes

Case: `loader_clock_change_order`. Found by a model testing the loader. Tests: `ClockChangeTest`.

**A final `00:00` was stored a day early** on the day of a clock change. `KeyOrder` looked for a row that is exactly 24 hours early,
but that day has 23 or 25. It now accepts those lengths. Where clocks change at midnight, the row was also deferred, and never reached
`KeyOrder`; it now does, with an approximate key.

**The repeated hours of a descending series among ascending ones were exchanged**, since one direction applied to the whole file.
The rows of a series at a clock change now decide, if they fit only one direction. If they do not, and the sampled times show series of
both directions, the file is refused.

The fixes have no cost beyond those refusals.

**Rows in the repeated hour were stored an hour off** if their order meant nothing: in a shuffled file that has the hour once, or beside a few rows of
a series that the sampled times did not show. Any step back counted as the clock change. A model found this with generated files. If the times step back
more than once, one that occurs only once is now refused (`refusesRowOfAnotherSeriesOnlyWithinRepeatedHour`). Otherwise an unordered file has the second
occurrence (`readsSingleHourOfUnorderedFileAsSecondOccurrence`).
The first attempt (93c80322) took such times as second occurrences and refused the others. A model testing it found that this shifted jittered times and
refused meters that report at different minutes (`refusesJitteredHourWithLateRow`, `resolvesSeriesThatReportAtDifferentMinutes`).

**With two or three rows a day, a final `00:00` was stored a day early** (`midnight_of_long_intervals`, found by a model testing the loader). Those rows
made the file seem unordered, which disabled the check. It now also applies if a fifth of the rows are early (`refusesMidnightThatEndsDayOfFewRows`).
Cost: `00:00` and `12:00` of descending dates need `--midnight start`.

**Jittered times and resent rows were stored an hour off in ordered files** (`load_jitter_in_repeated_hour`, found by a model testing the loader).
The second occurrence began at the first step that did not advance the clock. An hourly series with jitter may lack such a step, and a resent row
or a second series adds one. `RepeatedHour` replaces those rules. A row gets an occurrence only from a suffix, from a complete hour of pairs, or from
the only direction and split that fit the order and interval of its series within 12 hours. Otherwise the default applies if the series has the hour
once, and any other file is refused. Test: `RepeatedHourPropertyTest`.

| 10,000 files of that test's generator | Correct | Incorrect | Refused | Refused although clean and ordered |
|---|---|---|---|---|
| 0.5.0 | 3,784 | 3,713 | 2,503 | 210 |
| Before this fix | 4,582 | 2,239 | 3,179 | 154 |
| After | 6,087 | 0 | 3,913 | 0 |

279 of the refused files were correct in 0.5.0. All are shuffled or jittered. For 243, an enumeration found other instants with the same text, as ordered and
as regular as the true ones, so 0.5.0 had guessed. Of the other 36, 32 have several series that `load` does not detect, and 4 have only that hour, without its first occurrence.
The default remains the second occurrence for a series that ends within the first.

Costs: an hour that is not a complete set of pairs makes each pass read the file once more, in one thread. Irregular series and undetected jittered
series without a backward step are refused, as are files sorted by local time that lack a row, also where the default happened to be correct. The limits on jitter and regularity are thresholds, not proofs.

Failed attempts: the first version treated all identical rows as resent, which shifted constant readings beside a missing row
(`resolvesConstantReadingsWithMissingRow`), and inferred interval ends from a resent `02:00` (`REGRESSION_SEEDS`).

A model testing that fix found that it refused ascending hourly files: those of one day with two numeric columns, and those with gaps or special reports
(`loader_sorted_hourly_file_refused`). Four neighbors that strictly ascend, mostly by a quarter of an hour or more, now show one sorted series
(`RepeatedHourPropertyTest.loadsSortedHourlySeries`).
Hourly stations at :51, :53 and :56 were refused too (`loader_stations_at_own_minute`). Failed attempt: f3a29e31 let pairs with their own labels follow the file's direction.
A model testing it found descending stations exchanged (`loader_station_direction_ignored`). Stations spread over the hour had that bug already. If any column may
label the pairs, each now takes the direction of the neighbors at its own minute (`resolvesHourlyStationsAtAdjacentMinutes`, `resolvesEachStationInItsOwnDirection`).

**A single `02:00` that ended an interval before the clock change was stored an hour late**, without a notice. A model found it with generated files. A single row at the
end of the hour always counted as the second occurrence. In a file that shows interval ends, it is now treated like any time of the hour
(`resolvesSingleIntervalEndThatPrecedesSecondOccurrence`, `reportsDefaultForSingleHourlyIntervalEnd`). Suffixed rows after it, or an exact interval of over an hour, also
decide it (`resolvesSingleBoundByIntervalOrOrder`).

| 8,000 generated files: stations at their own minutes, mixed directions, interval ends, gaps | Correct | Incorrect | Incorrect by the default, with its notice | Refused |
|---|---|---|---|---|
| 0.5.0 | 4,538 | 1,491 | 518 | 1,453 |
| 0.5.1 | 4,545 | 529 | 438 | 2,488 |
| After both fixes | 5,399 | 50 | 478 | 2,073 |

No file that was correct or refused in 0.5.1 became incorrect, and no correct one is refused. Cost: such files are read once more in each pass.

## A suffix on the last row, and a file that ends in the hour

The model that made the previous fixes found both in its generated files.

- In `01:15 02:00 01:45*`, 45-minute interval ends with a suffix, `02:00` was stored an hour late. One step forward and one back gave the hour no direction, so
  `resolveByNotation` ignored the order. It now also accepts an order that gives an exact interval (`resolvesIntervalEndBeforeOnlySuffixedRow`).
- An export taken during the first occurrence, such as `00:00 00:30 01:00 01:30`, got the default, so its last rows were an hour late and collided with the next export's.
  A series that ends in the hour is now refused if only the second occurrence would leave a gap (`refusesSeriesThatEndsInHourUnlessItHasOffsets`), and it has a row at least
  15 minutes before the hour. Failed attempt: 2d89d987 took the first occurrence instead. A model testing it showed that a source with that hour only once then got other instants in
  a day's file than in a week's, so `--replace` kept superseded rows (`replace_duplicates_final_repeated_hour`). Cost: such a file needs offsets; in Santiago, that is a calendar day's.

## Intervals of six hours or more

A model testing the rule for long intervals found a six-hourly reading of the first occurrence stored an hour late (`six_hourly_reading_stored_late`).
The rule needs four neighbors, and the 12 hours on each side hold at most three. A series whose neighbors are inconclusive now uses its four nearest times
on each side, within 30 days (`resolvesLongIntervalAtEveryPhase`). They must fill half of the interval's times, since irregular whole hours can all be even
(`keepsEndOfHourInSparseSeriesWithoutExactInterval`). A wider window for all series was rejected: its memory grows with the rows of dense series.
Cost: one more read of such a file in each pass, and eight times in memory for each such series.

## Ambiguous files, and stations with different intervals

A model found these with generated files. Tests: `AmbiguousHourTest`.

| File | Cause of the wrong occurrence | Now |
|---|---|---|
| Stations with different intervals or phases | They share too few times to be detected, so `01:00` of one and `01:00` of another counted as a pair | `MergedSeriesCheck` resolves each regular series of a possible label separately. If the results differ, and the order does not decide, the file is refused |
| `01:00 01:30 01:30`, sorted by local time | It is also an ordered file that lacks the second `01:00` | Refused, unless a step back in another series or year shows the order of instants |
| A resent row in a series of two hours or more | It counted as two hourly readings | Refused, or resolved by a step back |
| An additional row minutes after a reading of such a series | The short step counted as the clock change | Refused |
| Such a series that starts or ends in the first occurrence (`loader_long_interval_ends_in_repeated_hour`, found by a model testing the loader) | An hour is less than the half interval that counted as a gap, so the default applied | Refused |
| Suffixed interval ends of a series against the file's direction | The order was ignored | Resolved in its own direction |

| Generated files, before and after | Correct | Incorrect | Incorrect by the default, with its notice | Refused |
|---|---|---|---|---|
| The 8,000 above | 5,398, 5,357 | 50, 16 | 369, 189 | 2,183, 2,438 |
| 8,000 with two to four stations of different intervals, with other seeds than those that set the thresholds | 3,695, 3,670 | 155, 14 | 321, 159 | 3,810, 4,138 |
| 6,000 of one series with up to eight status columns, and late, corrected or additional rows | 5,505, 5,491 | 17, 2 | 301, 137 | 168, 361 |

No correct or refused file became incorrect. Cost: 86 files that were correct are refused. Most are ambiguous, and were guessed correctly; in a few short ones, a reading looks like a label.
A file with several columns and no detected series is read once more in each pass.

Failed attempt: taking any column whose values are each sorted for a label refused 128 of the single series, since a status can separate a late row by chance.

A model testing deb41859 found four regressions. With their fixes, 14 of the refused files of the first row load correctly, and one of the second incorrectly.

| Case | Cause | Test |
|---|---|---|
| `loader_suffixed_hour_with_gap_refused` | A missing row was refused although suffixes determined the others | `resolvesMissingRowBySuffixes` |
| `loader_period_gap_ignores_other_series` | Periods are resolved for each series and day, which hid the step back of another | `resolvesMissingPeriodIfAnotherSeriesShowsOrderOfInstants` |
| `loader_complete_hourly_file_refused` | Beside a series of interval ends, the single `02:00` after two `01:00` counted as an incomplete pair | `resolvesHourlySeriesOfIntervalStartsBesideOneOfEnds` |
| `loader_wide_file_exhausts_heap` | `MergedSeriesCheck` held all cells of 60 hours. It now holds 8 columns of at most 10,000 rows | Only the case |

## Left open in 0.5.2

- Undetected stations with too few rows to show their intervals, mostly in files of 12 hours or less (`refusesUndetectedStationsWithFewRows`). The check also skips hours of over 300 rows, and labels after the eighth column.
- A single `02:00` that ends an interval of a two-hourly series, as its first or last row. Nothing shows that convention, and `02:00` is a valid local time, so a refusal would hit ordinary files.
- A series that has the hour once gets the documented default, also if it lacks the second occurrence.

A model testing the limit of eight columns showed its effect (`load_ninth_column_label_shifts_hour`). `AmbiguousHourTest.refusesUndetectedStationsInTheNinthColumn` was expected to fail. Keeping eight candidate columns, wherever they are, is untried.

## Resolution

The heuristics above are deleted. The hour needs offsets, suffixes, an exact interval in each declared series, or `--repeated-hour`.
Tests: `RepeatedHourTest`, which replaces `AmbiguousHourTest`, and `RepeatedHourPropertyTest`.
See [the rules of the loader](../../loader-rules.md).
