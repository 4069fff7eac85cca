# Loading files

**Problem.** `load` must accept files as analysts save them, name the line and value of a bad cell, commit many files as
one transaction, and reach 2e7 rows/s on 32 cores.

All timings are for 5e7 rows of a timestamp and a double (1.4 GB of CSV), on a 32-core machine that other work kept at a
load average of 20 to 50. Wall times are therefore pessimistic, and none was taken on an idle machine.

## Where to parse

A transaction belongs to one connection, so several COPY streams would need a commit protocol between sessions. The client
parses instead, on all its cores, and sends one binary COPY. It also knows file names and line numbers, which the server
does not. One thread per file cuts the text at line ends outside quotes, and FastCSV parses the blocks.

Parquet is decoded by DuckDB, which is already a dependency, and cast to text, so that one set of rules converts every
cell. That is the slow choice: encoding took 6.8 s and 177 s of CPU, against 3.7 s and 45 s for the same rows as CSV.

## Delimiter detection

| | DuckDB `sniff_csv` | univocity 2.9.1 |
|---|---|---|
| 700-row files with commas, semicolons, tabs and decimal commas | all right | all right |
| Three 2-row files with semicolons and decimal commas | 0 right | 2 right |
| A comma file with an unclosed quote | wrong | right |

univocity did better unaided, but would be a second CSV library. DuckDB is right on the tests' short files once it sees
only the second half of the sample, without quoted text and decimal commas. Titles with punctuation misled it until the
first half was dropped. It takes 0.9 s to load, so it is skipped when the sample holds no other delimiter than commas.

Types are not left to a sniffer, because one bad cell must be an error and must not make its column text. For the same
reason the first integer column is not always the time: beside dates saved as spreadsheet serial numbers, that column is
the readings.

## Checking the time column

**Problem.** The first date or integer column became the time even if it was constant, or if 48 periods shared each date.
The load succeeded, and the fit then advised averaging the duplicates, which gave daily means or the mean of all zones.

| Option | Result |
|---|---|
| Look for repeats in the first 1,000 rows | Misses a file sorted by zone and then by time, and zones in separate files |
| Count duplicates with a query after the COPY | Not tried: it groups the whole table, and cannot name a file's columns that the table lacks |
| Keep the rows of the 32 times with the lowest hashes | Chosen. All parts and files pick the same times, for one multiplication and comparison per row |

The sample misses a second series that covers less than about a tenth of the times; the fit still reports duplicates. A
partial time is refused, since no fit of such a table is right. Several series get only a notice, since that table is
valid for queries. A date and an hour number are not combined unasked, because the zone decides what the hours mean.

Advice is tested by parsing the options out of each message and loading with them. That found a wrong guess: the hour `02X`
looked like a number with a unit, and the message advised `--unit Hour=X`.

## Replacing rows

**Problem.** `--replace` deleted each file's whole time range. A file with one feeder deleted the other feeders of its table,
and two corrections months apart deleted the 3,601 rows between them. DELETE takes only conditions on the time.

| Option | Result |
|---|---|
| Refuse if more rows are deleted than loaded | Not built: feeder B still overwrites feeder A, and the two corrections cannot be loaded |
| Delete each of the files' times | Not built: a transaction holds about 100,000 ranges, and 8,000 days of half hours are 384,000 times |
| Treat all text columns as the series' key | Not built: a status that changes from estimated to actual would keep both rows |
| Delete runs of consecutive times, match each stored row in them to a row of the files, and refuse if one has no match | Chosen. With `--series-columns`, the other series' rows are inserted again |

The first version guessed the columns that name a series from the file: text, and integers with no more values than a time has
rows. The claim that a guess could only cause a refusal was wrong, since a missed identifier causes a deletion: feeder 2.5
overwrote feeder 1.5. The burden of proof is now reversed. Every column is a label until the stored rows show otherwise.

| Evidence that a column holds readings | Result |
|---|---|
| None: always require an option if there are two columns beside the time | Sound, but refuses every correction of a table with load and temperature |
| Each stored time has one row | Not built: also true of a table that so far holds one feeder |
| That, and the column varies | Not built: also true of feeders that follow each other or alternate |
| Most values occur once | Too strict alone: rounded temperatures recur |
| Most values occur once, or at irregular times of a full grid; and there are more values than rows for each time | Chosen. Without the grid condition, meters that report at random times would pass |

An unproved column can have a value for each row, so rows are matched by a 64-bit hash of the time and the labels, and not in a
map of labels at 640 bytes each. The refusal proposes all labels for `--series-columns`. It used to propose the first, and
following that advice deletes another series if the first is a constant such as a unit.

Reading the stored rows, for 8,000 random days (384,000 rows) in a table of 2,880,000 rows, on one worker of a loaded machine,
one run each:

| | Whole load |
|---|---|
| One query with every run in an OR | 69 s. OR is not pushed down, so every row meets every range |
| One query for each run | Not run: a query takes about 40 ms, so about 280 s |
| Join the closest runs until there is one query for every 100,000 stored rows, and filter in the client | 6.4 s. Chosen |

A check followed by a DELETE is a race, since a DELETE also removes rows that others commit before it does. Comparing the
table's version just before the COMMIT would only narrow that. The load now runs in [REPEATABLE READ](savepoints.md), whose
commit fails on such a write. Of two simultaneous loads of different feeders, one committed and the other was told to retry.

## Rows that only the whole file explains

Each of these loaded with exit status 0. The checks run on every row, since a sample of 1,000 minutes may hold no midnight.

| Case | Rule | Rejected |
|---|---|---|
| Only the rows at a clock change name a zone | A column's times all have an offset or all lack one, unless `--time-zone` is given | Inferring the region: CET fits dozens, whose histories differ |
| 00:00 ends its date | A midnight that would continue its neighbors' steps if it were a day later is refused until `--midnight` decides | Any midnight after 23:00 of its date: the next series of a one-day file starts so too |
| A total with a valid time | The last row repeats the earliest or latest time, and holds the sum of at least three readings | The sum alone: 1, 2, 4, 8, 15 is a valid series |
| The autumn hour without a zone | A step of zero, or less than an hour backwards, in an ordered file gets a notice | The sample of 32 times, which rarely holds that hour |

Their cost is not resolved by the noise of a loaded machine. Loading 2,880,000 rows, alternately, took 12.5, 13.2 and 9.7 s of
client CPU without them, and 13.3, 12.5 and 13.6 s with them.

## Clock changes

**Problem.** Both readings of the repeated autumn hour got the same instant. Their order tells them apart, but parts of a
file are parsed in parallel, and whether a day's hours count elapsed time or follow the clock shows only at its end.

A sequential scan before the load would read every zoned file twice on one core. Instead, a parser sets aside the rows at a
clock change, and they are encoded when their file ends. That is a few hours of rows per year, or two days with period
numbers. A first version knew only interval starts for a year whose repeated hour was absent; files of interval ends have
such years, so evidence from one clock change now applies to the others in the file.

Zone abbreviations come from the JDK's names and not from PostgreSQL's table, which would silently read China's `CST` as
Chicago's.

## Workbooks

fastexcel-reader streams a worksheet, and with its dependencies is 3.3 MB. Apache POI would also read `.xls`, and was not
tried, as it is several times larger. DuckDB's Excel extension is downloaded on first use, which a closed network forbids.
The reader leaves it to the caller to tell dates from numbers by the cell's format. It rejects ISO date cells and has no
hook for them, so such a workbook is read from a temporary copy in which they are text. It also hides whether an empty
formula result is a stored empty string, so that is trusted only if the workbook does not ask to be recalculated.

## Speed

| | Seconds | Rows/s |
|---|---|---|
| The client alone, discarding its output | 3.7 | 1.3e7 |
| End to end, the server parsing on the session's thread | 13.5, 8.7 | 3.7e6 to 5.8e6 |
| End to end, the server parsing in parallel | 7.0, 8.7, 6.4, 6.7, 5.7 | 5.7e6 to 8.8e6 |
| The same as 16 files | 7.7, 11.4, 13.3 | 3.8e6 to 6.5e6 |
| The same as Parquet | 19.3 | 2.6e6 |

The goal was not reached under these conditions. Three stages are serial, and each used 2.2 to 2.6 s of CPU: splitting one
file, the client's main thread (start-up and sending), and the server's session thread. That bounds one stream at about
2e7 rows/s; more needs several streams in one transaction.

The checks above first raised the client's CPU time for 1e7 rows by a quarter to a half, spread over many small costs. Three
changes recovered it: recognizing `2024-01-31 13:30:00` by a few characters, and caching the last date and the UTC offset
for each part. They were measured only together, on a machine with a load average above 30, three alternating runs each:

| | Without the checks | With them |
|---|---|---|
| Local times, encoder CPU per row | 203, 204, 194 ns | 168, 205, 184 ns |
| Times with offsets, encoder CPU per row | 203, 194, 208 ns | 196, 213, 192 ns |
| `--time-zone`, client CPU for 1e7 rows | 15.4, 13.6, 15.7 s | 12.2, 10.9, 12.2 s |
| `--period-column`, client CPU for 1e7 rows | 12.6, 18.8, 11.0 s | 10.3, 8.3, 8.3 s |
| Local times, client CPU for 1e7 rows | 8.5, 8.9, 9.1 s | 8.3, 11.1, 10.1 s |
| Times with offsets, client CPU for 1e7 rows | 9.1, 9.6, 10.7 s | 11.6, 11.4, 14.1 s |

Tried without gain, and removed:

| Change | Before | After |
|---|---|---|
| Finding line ends with the vectorized `String.indexOf` (splitter CPU per row) | 42, 46, 139 ns | 39, 40, 41 ns |
| Parsing a timestamp once where it cannot have an offset (encoder CPU per row) | 421, 433, 644 ns | 418, 448, 457 ns |
| The parallel collector instead of G1 (client alone) | 3.7 s | 3.8 s |

Several of these heuristics were later replaced by [rules](loader-rules.md).
