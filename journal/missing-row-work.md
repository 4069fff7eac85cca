# The sparse solver's work outside its sweeps

## Problem

Between its two sweeps over all rows, [the sparse solver](sparse-solver.md) works for each missing row, each piece and each evaluation. For twelve orders of `(0..5,1,0..3)` that was 38% of a pass with 0.5% of days missing, and 40% with 1% missing singly.
The goals for 3e7 rows were 0.05 s and 0.3 s. **Both are missed:** on a busy core it now takes 0.15 to 0.21 s and 0.32 to 0.55 s.

Gaps of varied lengths were worse than days, since no two shared their matrices. And the tape held 40 to 64 doubles for each row of a gap, so by its formula the row filter took over from about 2% of days missing.

## Each change by itself

The times are CPU ms outside the sweeps for twelve orders on one chunk of 596,523 feeder rows, as the profile's share of the median pass. 1 ms is 0.05 s for 3e7 rows. Old and new ran alternately on each of three cores of a Zen 5 with
a worker's JVM options. The machine had one to five runnable threads a core, so compare only within a row. *Varied* gaps have log-uniform lengths from 1 to 128, and remove 0.5% of the rows.

| Change | Gaps | Before | After | Bits |
|---|---|---|---|---|
| One array for the boundaries of all pieces | Days | 6.5, 6.9, 7.6 | 6.7, 7.6, 7.7 | Kept |
| A repeated gap is one step; bases are cached; tables and tapes share buffers (not timed apart) | Days | 7.8, 8.1, 8.5 | 3.9, 4.5, 4.6 | The step is new in version 3 |
| The same | Single | 11.0, 11.2, 12.3 | 9.3, 9.7, 9.8 | |
| Gaps of different lengths share their rows | Varied | 15.9, 16.4, 16.7 | 8.6, 9.0, 9.4 | Version 3 |
| One jump for readings beyond the decay length; no products with powers of 0 | Days | 3.0, 3.8, 4.2 | 3.0, 3.2, 3.7 | The jump is new in version 3 |
| The same | Single | 7.2, 8.2, 8.8 | 6.4, 6.5, 7.4 | |
| Prefetching a cached pattern's rows | Days | Their smoothing: 2.6 to 3.1% of a pass | 1.1%, but no change in the total | Kept |
| Skipping zeros in double-double products | Days, 16,384 rows | 11% of a pass (one run) | 7% | Kept |

| All changes, against 4d5ce984 | Before | After |
|---|---|---|
| Days | 7.8, 8.4, 9.9 | 3.5, 4.0, 4.2 |
| Days, AVX2 | 8.2, 8.8, 10.0 | 4.1, 4.6, 4.8 |
| Days, chunks of 16,384 rows | 2.2, 2.3, 2.4 | 1.0, 1.1, 1.1 |
| Varied | 12.9, 13.8, 14.7 | 6.1, 7.5, 7.8 |
| Single | 9.6, 11.1, 13.4 | 10.1, 10.6, 10.9 |
| Single, AVX2 | 12.1, 12.2, 13.9 | 10.4, 10.5, 10.8 |
| `(4,1,2)` alone with a root of 0.996, days | 1.8, 1.8, 1.8 | 1.2, 1.3, 1.3 |
| The same, single | 1.9, 2.1, 2.1 | 1.9, 2.1, 2.1 |

**Single gaps gain little.**

## A gap as one step

The matrices of a gap depend on the information `M` that later gaps leave, so they were shared only if that was negligible. At a root of 0.98 a fifth of the days have a neighbor within the decay length, and at 0.996 most do.

Extend the state by a constant multiplier for the gap's end state, and eliminate the rows once from `M = 0`. That gives three 3 x 3 matrices (`PatternTransfer`), from which any `M` follows with one 3 x 3 solve. The same extension does the rest:

- The scores of all gaps of one pattern no longer depend on each other, so they run in vector lanes (`PatternLanes`).
- The derivatives of the log determinant are linear in the smoothed covariances, so the rows are smoothed once, on the sum over all gaps.
- Eliminated backward, a shorter gap is a prefix of a longer one. A trie of the patterns (`PatternTree`) therefore has about as many rows as the longest gap.

A dense inverse for each pattern was not built: the second sweep checks residuals, which an explicit inverse would raise by its condition number.

400 random cases (p up to 5, d up to 2, q up to 3, 40% of the MA roots from 0.9 to 0.99997, mixed gaps, seeds and scans) were compared with the sequential filter in double-double. Under version 2, every pass had the bits of 4d5ce984. Under version 3, AVX2 and AVX-512 had equal bits.

| Error | Median | 90% | 99% | Largest |
|---|---|---|---|---|
| 4d5ce984, version 2 | 8e-14 | 9e-11 | 5e-8 | 1e-6 |
| Version 3 | 8e-14 | 8e-11 | 2e-8 | 1e-6 |

## Wrong guesses

- **That allocation stalled the scan of the pieces.** A step takes 14 ns in a loop alone, and took 200 ns in a pass without any allocation. The sweeps of the other orders evict the boundaries, and each step waited for a cache miss. Loading them in a loop first
  cut those steps from 5.1% of a pass to 2.0%.
- **That the tables should be cached for a worker's chunks.** Built first: reading up to 600 KB an order from memory took longer than writing them again to a buffer that the orders share. The scores' responses fell from 7.5% of a pass with single gaps to 3.0%, and the
  tables cost 0.8%. Only the basis, its powers and small tries are cached, in one entry of 11 MB of the worker's budget.
- **That the code that runs once for each evaluation was not yet compiled.** After 600 passes its share was 27%, and after 24 it was 32%.
- Adding rows in scalar code, to avoid a stalled vector load, gained nothing.

## The row filter's share

No check sent a chunk to the row filter in 480 evaluations of feeders and real load with d of 0 and 2, or in 33,648 evaluations of feeders with single gaps, where the nearest limit was 2,600 times away.

The limit on the count of missing rows did, so version 3 raises it from a twelfth to a fifth. That reserves about 0.35 more doubles a row, and more for a Hessian or a regression. Single gaps still fill the tape before 10%.

| Seconds for a pass of twelve orders over 3e7 rows, one run each | Sparse solver | Row filter |
|---|---|---|
| 10% of days | 2.9 | 6.0 |
| 20% of days | 4.2 | |
| Weekends, with the limit at a third | 5.7 | |
| 15% in varied gaps | 4.0 | 5.7 |
| 7% singly; 10% singly | 3.7 | 6.8 |

A search of `(2..5,1,0..2)` on 1e7 rows with 12% of days missing took 22 s cold and 10 s warm on one worker with three cores. 4d5ce984 took 29 s cold.

With weekends missing, two of three such workers failed to compile one of the row filter's largest loops, and their first search did not end in 32 s. `-XX:PerMethodTrapLimit=5000` seemed to prevent that in four runs, and then did not.

## What stands in the way

| Work | Cost | Not built |
|---|---|---|
| The jumps of single gaps | 27 ns a missing row at q = 0, and 44 to 58 otherwise, in a loop alone. The covariance's 140 scalar operations run at the processor's limit | Eight stretches in lanes need 12 gathers and 12 scatters a jump, and would gain an estimated factor of 2. Skipping the columns that are 0 for q below 3 would gain about a sixth |
| Days | The scan of the pieces has 6% of a pass, mostly cache misses. No other part exceeds 4% | Fewer or smaller boundaries |
| Each evaluation | About 50 to 90 µs, much of it in double-double objects | |
