# Slow MA roots on series with gaps

## Problem

Overlaps ended at 4,096 rows, so an MA root above 0.9903 took two passes, a serial scan in double-double on the driver, and up to 25 MB of boundaries for each evaluation of 3e9 rows.
Such passes were not shared between searches. One of twelve orders on feeders has roots of 0.996, and the slowest order sets the wait.

Times are from three cores of a Zen 5 machine with one to two runnable threads a core. Three numbers are three alternating runs.

## Which orders have slow roots

| Series | Orders with q above 0 | Slowest root | Scans now |
|---|---|---|---|
| Feeders, four seeds, both kinds of gaps | All 18 of `(0..5,1,1..3)` on one, the eight largest on the others | 0.9964, in (5,1,3) | None |
| Scaled windows of five real loads, in 18 combinations of window, noise and gaps | All 18 | 0.9983, a complex pair | None |
| Feeders and vic_elec | `(2..5,2,1..3)` | 1 - 5e-7 | 6 to 12 of 12, before the longest overlap below |
| Three stationary ARMA series | `(0..5,1,1..3)` | 1 - 8e-10 | 14 or 15 of 18 |

The first two rows have up to 3e7 rows. A root of an over-differenced order is usually 1e-5 to 5e-4 from the circle, and sometimes on its bound.

## Each change by itself

| Change | Case | Before | After | Cost |
|---|---|---|---|---|
| Overlaps of 8,192 to 32,768 rows | (5,1,3) on 1.2e7 feeder rows, ns a row | 81, 106, 98 in 10 passes | 59, 71, 71 in 5 | Workers fetch and cache up to 295 KB for each run of chunks |
| The history in all eight lanes (`HistoryLanes`) | Time with 32,768 rows of history over that with 512 | 1.33, 1.28, 1.35 | 1.00, 1.12, 1.08 | 14 more pieces for each chunk |
| An overlap of 65,536 rows, for roots up to 0.9994 | (3,2,3) on 3e7 feeder rows, ns a row | 36, 56, 49 in 8 passes | 21, 26, 28 in 2 | 590 KB |
| The three changes of [accuracy](#accuracy-decided-the-time-of-over-differenced-orders) | (2,1,3) on 3e7 rows of an AR(1), ns a row | Over 617, 581, 918: stopped after 15 s | 122, 144, 144 | About 1,000 products of 3 by 3 matrices for each chunk, if the root is slow |
| Loops instead of streams in the double-double algebra | The driver's scan of eight candidates of (5,2,3) on 5,030 chunks, s | 2.0 (one process) | 1.5 | None |
| Four candidates at once | The same, median of five | 1.36, 1.29, 1.46 | 0.90, 0.63, 0.68 | Up to 30% more processor time |

The gain of the longest overlap includes the sample and the Hessian in one pass, which only seeded orders have.

A local cluster with two workers ran release 0.6.0 with its later fixes beside all changes of that day, not only these. The sums of the log-likelihoods agreed to 15 digits.

| Search, s | Before | After |
|---|---|---|
| `(2..5,2,1..3)` on 3e7 feeder rows with missing days, after the first | 18.7, 14.6, 7.9 | 4.9, 4.5, 3.7 |
| `(1..4,1,1..3)` on 1e7 rows of an AR(1), 1% missing singly | 26.6, 22.7, 24.4 | 9.4, 8.0, 6.0 |

## Accuracy decided the time of over-differenced orders

I had expected the scan to dominate. But the worst fits spent their time on repeated rounds, in the row filter and in compensated arithmetic, which took about 90 times as long as an evaluation in doubles.

- **The jump tables drifted.** At a root of 1 - 1e-7 the mismatch was 4e-9 with q = 1, and 7e-8 with q = 2, all in the slow coordinate of the score. With one root the eigenvalue is a double. With two it is rounded, and
  a table of serial products accumulates that error with one sign: 3e-11 over a chunk, on a state of 3,000. The scan of the pieces has exact powers, so the two disagreed. Each power is now a product of one exact
  factor for each bit of its length, and the mismatch is 4e-10. Three of six such evaluations had needed compensated arithmetic, and none does now.
- **The sparse solver declined roots within about 0.3 / n of the circle.** There its SSE was within 1e-13 of that in compensated arithmetic, and the row filter's within 1e-6. My first limit, 4,096 times the old one, failed
  two existing tests: at a memory of 12,500 series the log determinant's derivative lost more digits than in the row filter. The mismatch passes 1e-8 at about 1,000 series, so the limit is now 200 to 400.
- **A second round cannot reduce errors within the chunks.** It ran whenever the mismatch exceeded 1e-8, and at best about halved it. A converged scan now ends if its mismatch is within four times that within the chunks.

## A compile storm

On the reference cluster, about one worker in ten spent 14 s in the compiler during its first pass over single gaps. **The first guess was a rare fallback to the row filter, and it was wrong:** 50,000 evaluations
on all 5,030 chunks had none. The profile showed a duration that did not depend on the number of orders.

Three of 18 local one-core processes with the workers' options then compiled `ChunkValues.countFilledRows` about 100 times. C2 had hoisted a `profile_predicate` out of its loop over a memory segment. That
trapped on each new chunk, and a worker's compilations block. A program that only counted masks did not reproduce it in 30 runs. The masks are now copied to arrays in tiles, and none of 15 processes
had a trap site with more than eight traps. `-Xlog:deoptimization=debug` shows such loops.

## What failed

The compensated row filter takes about 1,000 ns a row for (5,1,3), in about 250 interpreted operations a step. Its profile had 40% in unaligned stores, so I moved its registers to aligned native memory, kept the state in
them and sorted the operations by depth. The bits were equal, and so was the time: 604 against 644 ms a chunk, and 771 against 840. It was reverted.

## What still stands in the way

- **A root above 0.9994 has no sample, and its Hessian takes one scan for each coefficient.** Such an order takes three or more scans and then those, where a seeded one takes two passes.
- **A scan still sends all boundaries through the driver,** and is not shared between searches. The driver takes about 35 µs for each chunk and candidate of (5,2,3), as long as 100 workers need. Flat arrays instead of
  objects might gain a factor of three, but need a second form of every boundary.
- **Overfitted orders with a root on the bound still end in compensated arithmetic:** 3 of 54 fits of stationary series, all with q = 3. Their steps in doubles stay at 2 to 100 times the tolerance. By my estimate the
  noise is that of the scores at the boundaries, times the root of the memory. Canceling the root against the difference before the sweeps might remove it.
- **One chunk in the row filter is enough to start the compilation of its loops.** No series here had such a chunk among sparse ones.
