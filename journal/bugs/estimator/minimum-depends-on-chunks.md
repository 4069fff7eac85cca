# The chunk size selected the minimum

Case `numerics_minimum_depends_on_chunks.py`, found by a model that tested the numerics.

**Symptom.** `(0,0,5)` on a twice-integrated series ended 19 units of log-likelihood apart on clusters with two values of `--chunk-rows`,
and `fit --sequential` followed each. In 9,000 random pairs of one chunk against 2 to 13, six fits differed, all with p = 5.

**Cause.** The summary's rounding errors depend on the chunks, and a long path amplifies them until it ends in another minimum. The
sequential fit hid that by cutting the cluster's chunks.

**Fix.** The path runs on *reference chunks* (`ReferenceSeries`): one chunk for up to 2^20 rows, and otherwise those of the default size.
A cluster with other chunks reads the rows to its coordinator for that path, and then iterates from its end on its own chunks.

At first a long series skipped this if its own summary gave the minima of the order and of all nested ones, as on neither side of those six pairs. That was wrong.
In 21,879 pairs of 1.1 million rows, two fits of `(0,1,2)` on twice-integrated series differed, by 5 and 81 units of log-likelihood. The skip is removed.
The end of the path was also converted to coefficients with the mean of the series' own summary. Its last bit changed the SSE of a cycle without noise so much that the
check of a ridge failed, in 3 of 534 fits. The conversion now uses the reference's summary (`PeriodicSeriesTest.cycleWithoutNoiseGetsTheSameMeanOnAnyChunks`).

| Option | Why not |
|---|---|
| Tiles at multiples of the row index, for every length | A default cluster would need the slow path, or a heuristic to avoid it, where it now has the reference's bits |
| The zero start after a sensitive path | Two clusters that disagree about the sensitivity would end in different minima |
| A second layout with the default size | It waits for memory while the search holds the first |

**What remains.** Above 2^20 rows, the default chunks at the ends of a time range depend on the table's other rows, equally in the sequential fit.

**Test.** `LongSeriesTest` has those two fits. `SequentialStartTest` again requires equal bits at 8,192 rows a chunk.
`StartingRuleTest.chunkedFitEndsInTheSequentialMinimum`, `RidgeTest`, `ChunkRowsTest` and `bench survey` all compare with one
sequential fit for every chunking. The history checker and the benchmarks no longer read the cluster's chunk size.

**Cost.** None for a series that has its reference chunks. Otherwise the coordinator reads the series for each summary and for each pass of
the path: up to 8 MB for a short series, and all rows of a long one on a cluster with another `--chunk-rows`.
