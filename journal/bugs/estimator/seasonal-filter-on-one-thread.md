# A seasonal likelihood with a repeated MA root ran on one thread

**Found by** reading the gap solver's fallback; 0.6.0 listed it as a known issue. `(0,1,1)(0,1,1)[4]` with `'ml'` on a fixed cycle plus noise ends at the double root, where the solver is inaccurate and the driver filtered all rows.

**Cause.** `FilterTask` refused seasonal orders, although its steps and its scan take any order.

**Fix.** From estimator version 3, the fallback is `ChunkedFilter` where that saves time: on over 2^20 rows in more chunks than a scan has passes, and if the scan's matrices are smaller than the values. A repeated root on such a
series always takes compensated arithmetic, since the filters in doubles differed by 9e-8 between chunkings.

In 390 random evaluations of 12 orders, with up to 300 chunks, long gaps, missing lag rows and unobserved phases, the chunks agreed with one thread to 1e-9 wherever both were compensated. A fit of 5.2 million rows took 137 passes on its chunks.

**Open.** A longest lag above 139, such as a week of half hours, stays on one thread: its scan needs 49 MB of the driver for each chunk. A lag of 49 needs 1 MB, so thousands of chunks can be refused for memory.

**Test.** `GapSolverTest.repeatedMaRootOfALongSeriesRunsOnTheChunks` and `rowFilterOnChunksMatchesTheSequentialOne`.

**Cost.** An evaluation takes two to four passes instead of one, so a cluster with fewer cores than that is slower.
