# Rules instead of guesses in the loader

## The problem

Four patch releases answered each misread file with another heuristic: a count of dates, a list of column names, a number of equal
spacings. Each had a boundary, and files just beyond it were stored wrongly. Nine such bugs were open in 0.5.2. Two deleted readings
(an append without its time of day, and one without its zone), and the autumn hour alone took 1,294 lines and was still wrong for a
station in the ninth column.

In every case two different sets of readings can give the same bytes. No heuristic can be right for both, so the loader now accepts
what the file determines, and refuses the rest with the option that says which is meant.

| Ambiguity | Rule | Option | Deleted |
|---|---|---|---|
| Midnight, or an omitted time of day | Refuse an append of only midnights beside several other columns | `--time-column` | Names and date counts for appends |
| UTC, or an omitted zone | Refuse a time without an offset for `timestamptz` | `--time-zone` | The default of UTC, and the check of mixed offsets |
| The occurrence of the autumn hour | Offsets, suffixes, or one exact interval through both | `--series-columns`, `--repeated-hour` | Series detection, `MergedSeriesCheck`, `SamplingInterval`, the default occurrence |
| Corrections, or a longer interval | `--replace` keeps no row of the series inside a file's range | `--replace-times`, `--replace-range` | The counts of equal spacings |
| `1.1` or `1.10` | Never delete by a fraction in a floating-point series column | `--column-type` | The exception for equal rows |
| `1.234` | Refuse unless a number shows the convention, or a point is between commas | `--decimal-separator` | The evidence of small integers, and the default for semicolons |
| A trailing delimiter, or a split number | Refuse more cells than the header | `--trailing-delimiters` | The pattern of split numbers |
| A subtotal, or a long reading | Refuse a range that contains a shorter one | `--subtotals` | Three checks by form and by count of days |
| Two columns of times | Refuse candidates that disagree | `--time-column` | |

The autumn hour now takes 362 lines. `cli/load` went from 9,400 to 8,700, including the new options and spellings.

## Choices

- **`--repeated-hour` takes a list.** One value does not describe a real file. PJM's hourly load for AEP has one row in that hour for 2004
  to 2013, and both occurrences from 2014, in unsorted days. `ascending,first` gives the same 121,273 rows as the heuristics did.
- **Two neighbors on each side.** With one, an hourly series that lacks both rows at 01:00 (`00:00 02:00 03:00`) is an exact series of
  two hours. The encoder keeps them while it reads, so the resolver no longer reads the file again.
- **The rule is exact, and the option ignores seconds.** An hourly meter that is late by 3 s and then by 7 s never steps back, so
  `ascending` splits at a step of under a minute.
- **`--trailing-delimiters` takes a count.** A flag would also accept the one row whose number is split.
- **Interval ends are no second time column.** Refusing every `start,end` file would gain nothing, since intervals are stored at their
  start. A column counts as the end if its earliest value is the second time.
- **`202423` needs `--iso-weeks`.** It may be a counter, and `202405` is also a month.
- **The final zero of an identifier gets no further check.** Requiring `--column-type` for every `1.10` would refuse most files of prices.

## Wrong guesses

- That a suffix settles its hour. In `01:45 02:00 01:15*` the unmarked 02:00 is an interval end whose `02:00*` is missing. It is refused
  unless the interval is exact.
- That `first` and `second` need no check. On the AEP file `first` would store both occurrences of 2014 at one instant. A repeated time now
  makes them inapplicable.
- That the exact interval is never wrong. In 4 of 1,505 generated files it was, and each covered only about that hour: two undeclared
  series with one occurrence each, or a resent row, had the local times of one complete series. 0.5.2 refused them by looking at other
  cells. They are [refused again](bugs/loader/short-repeated-hour.md).

## Results and cost

The six real files and 19 invented ones give the same rows or refusals as in 0.5.2, except that AEP with `--time-zone` needs the option.
Files of several series in local time now need `--series-columns`, and scattered corrections need `--replace-times`.

Seconds for three alternating runs, with four cores of a busy machine and the C1 compiler:

| File | 0.5.2 | Rules |
|---|---|---|
| 2,000,020 local times of 20 series | 5.2, 4.4, 3.8 | 4.3, 4.6, 4.7 |
| 500,000 ranges of 5 series | 9.6, 8.2, 7.8 | 11.4, 10.6, 11.8 |

The check of ranges parses both ends of every row on one thread, and holds each distinct range in memory.

## Limits

- `1.10` and `1.1` from separate loads still become one series in a floating-point column.
