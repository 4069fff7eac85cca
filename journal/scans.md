# Scans of shuffled tables

Every block of a shuffled table overlaps every key range. The first ordered scan opened a block when the merge reached
its first key, one round trip at a time, so `ORDER BY ts LIMIT 1000` made 1,000 sequential calls. It also limited pages
by value count, which does not bound text.

Both scans now prefetch the first pages of up to 64 blocks, in a window that grows with each block taken, and fetch a
block's next page while the current one is consumed. In an ordered scan, pages grow from 4 KiB to the block's share of
48 MiB. These changes were measured together only.

3,000 fully interleaved blocks of 2,000 rows, on three workers in the coordinator's JVM, on a 32-core machine with a
load average near 32. Three alternating runs, in milliseconds; the timed runs checked row counts only.

| Scan | Before | After |
|---|---|---|
| Descending, limit 10 | 103, 45, 48 | 30, 23, 20 |
| Ascending, limit 1,000 | 4,695, 4,319, 3,263 | 701, 454, 228 |
| Ascending, all 6e6 rows | 54,389, 61,721, 56,578 | 12,202, 10,612, 10,509 |
| Unordered, a range of 10,001 rows | 2,080, 2,039, 1,543 | 1,016, 916, 617 |

A full ordered scan of such a table is still slow, at about 6e5 rows/s. Merging each worker's blocks on that worker
would reduce both the calls and the coordinator's merge width. It was not tried.
