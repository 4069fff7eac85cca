# Loads on all cores and workers

## The problem

One CSV file of `(meter_id, ts, kwh)` loaded at 2.3e6 rows/s into a table with a primary key, on 32 idle cores. The goal is 3e7, which allows 33 ns for each row
in all serial stages together, and about 1,000 ns of processor time. For 3e7 rows, the client took 2,200 ns a row and the coordinator 2,000. Three stages were serial:

- One thread decoded and cut the file, twice: once for the forms of its cells, and once to encode it.
- The session's thread looked up each row's series and buffered the row.
- After the last row, it read every key back from the workers in order, to check the primary key. That was 2.3 of 13.1 s.

## Who encodes

| Option | Outcome |
|---|---|
| Workers parse the text | Not built. The loader's rules need the whole file, and its messages the line. The coordinator would also relay 36 bytes a row |
| The client writes blocks to the workers | Not built. It would need the nodes' network and certificates, and a worker must decode a foreign block to trust it |
| Several COPY connections in one transaction | Not built. It divides the coordinator's work, and does not remove it |
| **The client sends compressed columns, and each frame is a fragment task** | Chosen. A frame is a few bytes a row. The coordinator keeps it until a worker has written it, so retries and hedges come from the scheduler |

A worker treats a frame as a client's input: it checks the types, each count before it allocates, and every value's range.

Only the coordinator assigns ordinals. A frame therefore lists its distinct ids, and its rows hold indexes into that list. The coordinator's work is one lookup for each
series of a frame. That is a tenth of the rows with 1e5 meters in time order, but every row with 1e6.

For `INSERT ... SELECT` nobody knows a task's ids beforehand. A task gets the ids of the last one that listed its own, which is right for a source in time order. If it meets
another id, it only lists its ids and runs again. Copying the dictionary to the workers was rejected: it grows during the statement, and a restarted worker would need it again.

## The primary key

A worker finds a key that one block repeats while it sorts. It also reports the block's least and greatest key in two orders, by time and by series. Two blocks can share a key
only if their bounds overlap in both, so a file that is sorted either way needs nothing more. Ranges of packed keys cannot show that, since they overlap for both orders.

The stored blocks are scanned with filters on the new times and ordinals. If no row passes, they are done. Whatever remains is exchanged by key and counted, by the operators of GROUP BY.
A small load into a large table keeps the coordinator's probes.

## The client

Each step, for 3e8 rows of 1e5 meters in one file, on 32 idle cores with one coordinator and three workers beside the client:

| Change | Rows/s | Client, ns a row |
|---|---|---|
| Before, on 3e7 rows | 2.3e6 | 2,200 |
| Frames, workers' key check, and parts found in parallel, with a faster parser of rows | 1.1e7 to 1.6e7 | 1,250 |
| Parts read by column | not resolved: the host was busy | 850 to 980 |
| Lower compilation thresholds, and no hashing of a frame's ids on the workers | 1.3e7 to 2.2e7 | not measured |

The goal is missed: after the first load, a file by meter reaches 2.1e7 to 2.2e7 and one by time 1.75e7. Both include the client's start and its two passes before the first row is sent, and
the workers take their processor time from the same cores. The last two changes were timed only together. A client with a machine of its own was not measured.

**Parts.** A thread cannot know whether a line feed in the middle of a file is quoted. So each assumes that it is not, and reports whether its part ends outside quotes, which proves the
next part's start. If one does not, the file is cut by one thread, as before.

**Columns.** The first attempt kept an object for each row and cell, and only made them cheaper. Its profile was flat. A regular part is now tokenized into offsets, and a column of plain numbers or ISO
times is parsed from the bytes. Any other column goes cell by cell through the old rules, and a part with an invalid row is encoded again row by row, which writes the message. So the
rules exist once. In steady state on three threads, the pass for the forms takes 135 ns a row and the encoding 220 to 280.

**Strings.** Rows wait for their frame, and copying a string for each took 1.4 s of collections. Sharing them through a hash map cost 250 ns a row in cache misses. Trying the
string that followed the previous one first took the encoding from 500 to 220 ns.

**The JIT compiler.** The same code took 2,000 ns a row in its first pass over 2e7 rows on 32 threads, against 700 on three. Threads in profiled code share each method's counters, and
overwrite each other's counts. A loop that one thread takes to the optimizer in milliseconds stayed there for 0.6 to 1.4 s, at each of several stages. Lower thresholds for the loader's
packages gave 900 to 1,000 ns. `-Xbatch` alone made it worse, and the default inlining limits changed nothing.

**Time zones.** The rule for the repeated hour needs each series' neighboring rows. Merging a map of series for each part was serial work for every row of a file in time order. Parts now
log their rows, and the merge follows each series to its successor, at 30 ns a row. That still limits such a file to about 2e7 rows/s.

## Parquet

A cell becomes text only for a message or for a conversion that has rules, such as a double into an integer column. The file is read twice, but a text id only once.

Parquet first loaded at two thirds of CSV's rate. The causes, in the order in which profiles showed them:

| Cause | Evidence | Cure |
|---|---|---|
| The JDBC driver takes a lock or a native call for each value | 29% of the client for 2e7 rows | Whole vectors are copied through the C API |
| A part of 175,000 rows decoded two row groups | Found by reading | Parts end where row groups do |
| Each part is a query, and a query visits every row group of its file, for 27 µs each. That is quadratic | 73% of the client for 1.5e8 rows was native, and 29% after the cure. With 2e7 rows it did not show | Parts grow with the number of row groups, as far as the heap allows. Without the optimizers that read all statistics, a visit takes 18 µs |
| Larger parts kept a string for each row alive | Collections were 21% of the client | Each vector's strings are shared at once |

`bench load --rows 1e8 --inputs BY_TIME,PARQUET --runs 2`, alternately on an idle 32-core machine, gave these million rows a second. The old version has two runs and the new one three, as the run that wrote the files timed out.

| | CSV on a new cluster | CSV again | Parquet |
|---|---|---|---|
| Before | 7.1 to 7.8 | 10.7 to 11.3 | 6.9 to 7.5 |
| After | 7.3 to 8.5 | 11.6 to 12.8 | 8.0 to 10.3 |

So Parquet is still slower than CSV. Loading DuckDB delays its first row by about a second, and the file's two passes still visit all row groups for each part. The last version was not profiled.

`LIMIT` with `OFFSET` prunes no better than a filter on the row number. One streaming query for the whole file has no quadratic term, but its parts would own native memory,
and many small files would be decoded by one thread. It was not built.

`export` gives DuckDB the rows of a binary COPY as a table function, so nothing is staged. One connection and one thread decode them.

## What limits the rate

For 1.5e8 rows of CSV by time on a warm cluster, 20 to 28 of the 32 cores were busy after the client's first second. The client took 840 to 1,100 ns a row, and the three workers together about 330. The goal allows 1,070 for all, so
no serial stage is the limit, and on a shared machine the client would have to take a third less. Its profile is flat: tokenizing twice is 18%, the frames 13%, finding the parts 9%, and the cells' forms 8%. Parsing once would need the forms before the first row is sent, or
rows that can be withdrawn. Rows in no order also parse every time, hash every id, and exchange their keys: they took 15 to 17 s.

A frame's ids now have an open-addressing table, in place of a hash map that was 8% of the client for such rows. The client's thresholds for compiling the storage code are lower too. Neither was timed apart.

`export` writes 2.0e6 rows a second to Parquet and 1.5e6 to CSV, for 3.3e7 rows with a text id. For Parquet, one thread of the client decodes the rows and compresses them, and a third of its profile is the driver's calls for each value.
For CSV, the session's thread formats them. A third of that was padding numbers, which now come from a table; it was not timed again.

## Lookup tables

A lookup file takes the same path with the constant key 0. Header and footer detection rest on numbers and times, and took the rows of an all-text file for titles, so both are off. It needs `--lookup`:
falling back to a lookup table when no time is found would accept a file of readings whose time format is unknown.
