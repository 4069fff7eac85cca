# The Hessian of a series with gaps

## Problem

[Standard errors must come from all rows](bugs/estimator/hessian-from-filled-series.md), so a fit with gaps ended with one evaluation for each coefficient, in a pass of its own: 48 evaluations for twelve orders,
where all steps need about 26. The goal was the same guarantee for 1 to 1.5 evaluations an order, inside a pass that runs anyway.

Times are CPU ns a row and order for twelve orders in one pass on feeders, with workers' JVM options, on a Zen 5 with one to six runnable threads a core. Compare them only within a table.

## Options

With the corrections `c` of the missing rows, SSE is `min_c F(t, c)`, so its Hessian is `F_tt - F_tc F_cc^-1 F_ct`. The log determinant is that of `F_cc`, and depends on no value.

| For SSE | Verdict |
|---|---|
| Differences on a sample of the chunks | Not built. One stray reading beside a gap can dominate the Hessian |
| Autocovariances of `w / theta(B)^2`, and partial fractions for the mixed derivatives | Not built. It has about half the multiply-adds, but squares the condition of slow roots, and is not exact at the end of a window |
| The summary's filled Hessian, plus windows around all gaps | Not built. With missing days I estimated 40% less than the choice below, and nothing for single gaps. Each window runs filled and corrected, and each fallback needs a filled twin |
| **Six filtered signals of the corrected rows** | Chosen. Their lagged products are `F_tt`, their values around each missing row are `F_ct`, and eight right-hand sides go through the solver's elimination as one vector |

| For the log determinant | Verdict |
|---|---|
| A model from the counts of run lengths | Not built. It neglects the interplay of gaps, which a flat direction amplifies |
| Differences on all chunks, without sweeps | They cost 0.4 to 0.6 of an evaluation with missing days, and 0.7 to 1.3 with single gaps. Series of up to 16 chunks take this |
| **The same on 16 to 32 chunks, scaled by the log determinant of the others** | Chosen. A chunk's probability grows with its missing rows, so one with all gaps is certain. The gradient on all rows checks the scaling |

A pass returns the gradients at the points of the finite differences, to first order. So the directions, the mean's coordinates and the check of symmetry stay as they were, and any chunk can evaluate those points instead.
One that the row filter takes does so. The driver refuses a Hessian that is asymmetric, has a condition above 1e9, or depends too much on the scaling. Finite differences then run as before.

## Each change by itself

| Change | Missing days | Single gaps |
|---|---|---|
| First version, as extra evaluations | 2.2 | 1.9 |
| The orders advance together over one decoded block, and factor `F_cc` again afterwards. The solver's own elimination replaced a scalar stand-in | 1.4 to 1.8 | Not timed |
| One buffer of signals, and corrections in place instead of a copy of each tile | 1.0 to 1.8 | 1.4 |
| Corrections listed once for both sweeps; the first sweep omits what fast roots forget | 1.2 to 1.3, beside 1.5 to 1.6 | 1.5, beside 1.5 to 1.6 |

The evaluation itself became faster meanwhile, so the ratios understate the gains. On the reference cluster (Zen 4) the third row cost 2.1 evaluations.

| Tried | Result |
|---|---|
| Signals aligned to cache lines | No gain |
| Tiles of 64 or 128 steps, to stay in the L1 cache | 9 to 40% slower than 256. Tiles of 512 and 1,024 equal it |
| Differences for orders with one coefficient | Reverted. They share no read with the other orders |

The whole pass, three alternating runs:

| | An evaluation | With differences | With this Hessian | On a chunk of the sample |
|---|---|---|---|---|
| 0.5% of days | 1.9 to 2.0 | 8.5 to 9.1 | 4.6 to 4.8 | 5.5 to 6.0 |
| 1% singly | 2.7 to 2.8 | 12.6 to 13.0 | 6.6 to 7.3 | 8.5 to 11.1 |

## Long gaps and the first rows

The sweeps ignore segments. Their errors are local, so the same sweeps on a copy of the rows after a long gap have the same errors, and finite differences on that copy replace them (`SegmentPatches`).

**A wrong guess:** that such a patch costs in proportion to its rows. Each of its evaluations has fixed costs of about a fifth of a whole chunk's. With one long gap a chunk, the pass takes 7.5 where differences take 9.4.
With three it took 11.9, so the plan now counts those costs. A series of one chunk gained nothing, and keeps them too.

## Accuracy

On 3.6e7 rows of feeders and of real load, with both kinds of gaps and 14 orders, the standard errors were within 4e-4 of those from finite differences, and the coefficients within 1e-7.

Random fits on small chunks had surplus orders, canceling and slow roots, means, seven kinds of masks and stray readings. The reference was finite differences at the end point. Fits of more than 30 or 60 passes were stopped.

| Fits that ended with this Hessian | Count | Median | 90% | Largest |
|---|---|---|---|---|
| Requested near the end, 3 to 52 chunks | 285 | 2e-6 | 5e-5 | 7e-4 |
| The same on 2 to 9 longer chunks, most with long gaps | 226 | 5e-7 | 2e-5 | 1e-3 |
| Requested at the start, for [the surrogate](gap-sample.md) | 185 | 1e-5 | 3e-4 | **1.2e-2** |

The last row showed two mistakes, which differences in compensated arithmetic confirmed. After both fixes the largest error in 174 of those cases was 3.7e-3.

- **The error of the scaling is not parallel to the scaled matrix.** Next to canceling roots it was 14 times its estimate, so the limit fell from 2e-3 to 2e-4. Feeders and real load had at most 4e-5.
  The estimate is no bound. Of 66 random fits on 30 to 79 chunks, half of them with surplus or canceling roots, 20 now take the differences.
- **A Hessian followed the filled series over a step of 0.2,** since the filled Hessian of an AR order never changes. The step's length now counts too.

## Memory

The first version reserved 102 to 166 MiB for a chunk of 2^20 rows, and an evaluation had grown from 19 to 22 MiB to 28 to 31. A worker with a heap of 110 MB grants at most 36 MiB, so it refused fits that it had run before.
The estimate added phases that never coexist, and assumed a fifth of the rows missing. The pass now reserves 25 to 27 MiB, and an evaluation 21 to 24. No limit depends on the heap, so no bit does.

| Change | Cost |
|---|---|
| The Hessians that share a read take at most 10 MiB. A chunk whose own Hessian exceeds that evaluates each neighbor | Finite differences beyond about 55,000 missing rows a chunk for `d` = 1. With 1% of 600,000 rows missing, about eight orders share a read instead of twelve |
| A patch has at most 2^18 rows, and the solver's buffers are released before the next phase | A chunk with a longer patch evaluates each neighbor |
| The sparse solver takes at most 2^17 missing rows and 1,024 pattern nodes, and its evaluations hold 2.5 MiB | A full chunk goes to the row filter beyond an eighth of its rows missing, instead of a fifth |

These costs follow from the counts and were not timed. A regression's gradient pass on a full chunk still reserves about 4 MiB more than before the speed work, 43 instead of 39.
At that heap, twelve orders with missing days or single gaps, a tenth of the days missing, outages, an MA root of 0.9992 and a needless difference gave the earlier log-likelihoods to 14 digits.

## What still stands in the way

- The filters and products are over half of the cost, and the second elimination and the corrections a third with single gaps.
- Orders whose roots outlast the longest overlap keep their differences, as do nine coefficients, p above 5 and q above 3.
- **A table with a long gap every 200,000 rows is slower in this pass:** 10.4, where differences take 7.9. A chunk's differences and patches share no read with the other orders. It saves only the barrier.
