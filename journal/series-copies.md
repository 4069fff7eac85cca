# Merged series on a cluster

This supersedes "Rebuild all" of [the first design](many-series-fits.md#merged-series) where it says that a series is read twice.

## Problem

The goals for `series_mode => 'concatenate'` on 1e5 series of 3e4 rows and 100 one-core workers were 8 s for the first search, 1 s warm, and 3 s after a day's
append to every series. It had never run there. An append shifts the position of every later series, so all chunks are built again.

A series has 26 partitions, on as many workers. Describing read 17 series in a task, and a build one chunk, so by count a worker would make about 4,500 calls
and receive its 60 MB twice. One such exchange in 160 calls takes 4 s in [a sort](cold-search.md). So no design that fetches the series again can meet 3 s.

## Options

| Option | Outcome |
|---|---|
| Fetch once for the description and the build, in large batches, and keep nothing | Rejected by the figure above |
| Build the new chunks from the old ones | Rejected. A chunk has positions, not times, and lacks the rows off the grid, so the grid could not be inferred again. Outdated chunks are also dropped within a second |
| Cache slices by block, as corrections are | Rejected. A response does not say which block a slice is from, and clustering replaces the blocks |
| Keep decoded series off the heap | Rejected. 8 bytes a row, whose first touch costs more than encoding them |
| **Keep each series compressed on one worker, by partition** | Chosen. About 2 bytes a row for decimals |

That worker is the series' *owner*. It describes the series and builds its chunks. A request names, for each series, the oldest version whose copy will do, and the first
changed partition. I first meant to name a copy by the search that made it. But a search cancels the preload that follows an append, and would then have asked for copies that the
preload had just replaced. With a range of versions, it uses them.

Only the partitions before the first changed one are kept, which needs one number for each series. An append keeps nearly all, and a correction of a few series is cheap anyway.

The new fields are hints, which an earlier release ignores, so they need no cluster version.

## What the cluster showed

| Finding | Change |
|---|---|
| The first search was stopped after 60 s. Describing took 35 s on the mean worker, 18 of them in Java | A load by meter has blocks of 35 series, each of which spans all partitions. Every call searched 87 blocks for 940 ranges. A block now remembers the gaps that a search found, and a call skips from gap to gap. The local runs had hidden it, on a table that was already clustered |
| 47 of the 100 descriptions were hedged, since their workers waited for sources for a second. Each hedge fetched 1,000 series again, and so did the builds | An owner is hedged once it has not answered for 3 s, or not computed for 20 s. With 4 s for both, 37 were still hedged |
| The first search then took 28 s, with 5 s of Java on the mean worker before any description had ended | Each worker had asked 33 sources to count 26,000 intervals, and cut each fetch into 940 ranges to bound its decoding. It now reserves memory for an estimate, counts only if that fails, and decodes a bounded number of rows at a time |
| Second copies took about a fifth of each worker during searches, since each needs 26 sources | None are built while a search uses the chunk |

With 0.5% of days missing, inferring a series' grid took 1.6 ms, five times as long as all else, in the description and again in the build. A copy now keeps the positions that its description found.

## The change log

A commit for each meter overflows the log's 4,096 entries between two searches, after which everything counts as changed. Folding old entries together would
fold the load, which covers all keys, into the commits after it, and would change which commits conflict. So the driver follows the log four times a second, as it does for chunks,
and keeps the union in 1,024 ranges. The catalog is unchanged.

The driver's random number is part of a copy's name, so a table that changes its driver is fetched again. Such tables therefore no longer start on the leader while they are unsorted.

## Result

On three local workers, reading and building after an append fell from 1.1 to 0.4 s of a worker's processor time for its 3e7 rows, with the same sums of log-likelihoods.

| Seconds on 100 workers, three sets of machines | First | Warm | After a day's append |
|---|---|---|---|
| With the copies | Over 60 | | 6.8 |
| With the gaps of blocks, and no second copies in a search | 28.0 | 0.7, 1.4 | 6.8, 4.3 |
| Without the count | 17.2 | 0.8, 0.9 | 5.3, 4.3 |
| Goal | 8 | 1 | 3 |

The search is `(0..3,1,0..2)`, and the first one begins at the load's commit. Equal versions of the table gave equal sums in all runs. Locally, a search that lost a worker
after a restart also gave the sum that the copies had given.

**The first search** describes for 11.2 s, builds for 2.5 s and fits for 2.7 s. The mean worker is busy for 6.5 s of the description, which is Java for 4.3 s, against 2.7 s in a sort of as many bytes; no warm-up
covers this code. It is idle for the rest, while one machine is saturated throughout. In a load by meter, about five of the 33 sources have rows of a group, but every group calls and waits for all, since the manifest has only
a block's first and last key. With each block's range of ordinals in the catalog, it would call five. That was [the next step](million-series.md).

**After an append,** the mean worker computes for 2.4 s of the 4.3: 0.45 s to describe, 0.35 s to build, and the rest for two levels of the summary, the moments and the pass. Each of those six steps waits for its slowest
machine, which takes 1.5 to 2 times the mean. Owners have equal shares whatever their speed, since moving a series costs an exchange.
