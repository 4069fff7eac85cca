# Two passes for a long series with gaps

## Problem

A fit with gaps started at the filled series' minimum, which is up to 7e-2 from the maximum, and each step gained about two digits towards a tolerance of 1e-7. So an order took three to
five evaluations and then its Hessian. Then it fitted its nested order, and that order its own, one after another: on feeders with single gaps, (4,1,3) took 17 passes in sequence, and no nested fit changed a result.
On 100 workers, each pass is also a barrier.

The figures below are from one process on four cores of a busy machine. "Vic" and "AEP" are windows of real load, scaled up to a hundredfold and joined. "Days" lacks 0.5% of the days, "singly" 1% of the
rows, and "mixed" the days plus single rows in a quarter of the feeders.

## The design

1. **One task on a sample** of each chunk's gaps estimates what the gaps add to the filled sums, for the order and for its nested order.
2. **A surrogate** is a multiple of the filled summary plus a quadratic function. Its minimum through the sample's gradient is the start.
3. **The first pass** gives the gradient and [the Hessian](analytic-hessian.md) of all rows. The surrogate through those gives the next point.
4. **The second pass** shows a negligible step, by the optimizer's unchanged rule.

Twelve orders on 3e7 rows, one after another. Each variant has the Hessian from an ordinary pass, which cost about 3.3 evaluations. The variants ran alternately.

| | Plain evaluations; Hessians | Most passes of an order | CPU ns a row, three runs |
|---|---|---|---|
| Feeders, days: before | 27; 15 | 9 | 298, 270, 260 |
| The sample alone | 19; 12 | 4 | 234, 199, 210 |
| The surrogate alone | 15; 14 | 6 | 215, 200, 191 |
| **Both** | 12; 12 | 2 | 177, 181, 162 |
| Feeders, singly: before | 40; 15 | 13 | 410, 398, 412 |
| The sample alone | 27; 14 | 5 | 331, 329, 342 |
| The surrogate alone | 29; 16 | 10 | 369, 358, 371 |
| **Both** | 18; 12 | 3 | 250, 277, 261 |
| Vic, days: before | 29; 12 | 10 | 257, 236, 261 |
| The sample alone | 24; 12 | 9 | 216, 238, 247 |
| The surrogate alone | 14; 16 | 7 | 255, 207, 234 |
| **Both** | 15; 13 | 6 | 218, 215, 207 |
| AEP, mixed: before | 31; 12 | 5 | 271, 263, 288 |
| The sample alone | 24; 14 | 4 | 258, 283, 262 |
| The surrogate alone | 14; 17 | 3 | 237, 265, 256 |
| **Both** | 15; 12 | 3 | 164, 218, 218 |

The six passes on Vic include a nested fit for (5,1,3), which the later [rules](#nested-orders) avoid. The sample's task takes 3 to 4.5 ms a chunk for twelve orders, about a fifth of a plain pass.

## The surrogate

I had expected the sample to be the main gain. But with the exact Hessian, one step to the surrogate's minimum leaves only the third derivative of the gaps' part:

| (4,1,2), largest relative error of a coefficient | Filled minimum | After one such step | After two |
|---|---|---|---|
| Feeders, days | 2e-3 | 2e-7 | 3e-12 |
| Vic, days | 2e-3 | 2e-5 | 4e-10 |
| Feeders, singly | 5e-2 | 4e-5 | 3e-10 |

That error is quadratic in the start's, so the sample needs to remove only 90 to 97% of the distance, and needs no Hessian. Scaling the filled gradient by the ratio of the two Hessians, instead of adding a quadratic,
halved the error on Vic. It changed little elsewhere, and does not hold on a bound, so it was dropped.

**The standard errors** use the first pass's Hessian, plus the filled Hessian's change over the last step. The assumed error is that change times the gaps' share of the Hessian, and above 4e-3 the next pass computes
the Hessian again. With a limit of 2e-3, about 250 fits of load were within 7e-4 of finite differences at the maximum. With 4e-3, 225 simulated fits were within 2e-3.

## The sample

| Option | Verdict |
|---|---|
| Every 32nd chunk, calibrated | Not built. It needs 1e9 rows and a pass for the weights, and loads the workers unevenly |
| A slice of every chunk | Not built. With missing days, over 90% of its rows would be far from any gap |
| **Windows around gaps of every chunk, drawn by their energy** | Chosen. It needs no history and no totals |
| The sample on the driver | Not built. It saves the barrier, but I estimated 1 s of the driver's CPU for each search |

On load, most of the gaps' effect comes from the few that lie beside a jump, and from the largest feeders. A probability proportional to the squared differences around a gap draws those. Multiplying a window by the root of its
weight lets the ordinary evaluator sum the windows as one short series.

The distance from the sample's minimum to the maximum, relative to that from the filled minimum, on 100 chunks (four draws, five orders):

| | Vic, days | Feeders, singly | Vic, singly | AEP, mixed | Feeders, days |
|---|---|---|---|---|---|
| **1/64 of a chunk's cost, and the energy of 4 rows on each side** | 0.13 | 0.11 | 0.15 | 0.18 | 0.05 |
| A second round from there | 0.11 | 0.11 | 0.15 | 0.17 | 0.05 |
| The energy of 1 row | 0.13 | 0.25 | 0.34 | 0.19 | 0.07 |
| Of 8 rows | 0.10 | 0.13 | 0.19 | 0.18 | 0.11 |
| 1/16 of the cost | 0.03 | 0.04 | 0.07 | 0.08 | 0.01 |
| With a second round | 0.02 | 0.04 | 0.07 | 0.06 | 0.01 |

- **A larger sample does not pay.** At 1/16 it saved one to nine evaluations on 80 chunks, and cost about five to eight.
- **A second round does not pay.** With the sample of 3e9 rows, one round left two passes for all six slow orders on feeders with single gaps. On Vic, where the gaps are 9% of the Hessian, a second round saved three of
  five orders their third pass, for a barrier of its own.
- **Margins matter.** With 128 rows at an MA root of 0.98, the sample's minimum on Vic was further off than the filled one. So margins are five time constants, and a root beyond 0.9992 has no sample.
- **The log determinant cannot be weighted by scaling.** A ratio of gap counts in each chunk was biased on mixed gaps (0.2 to 0.3 of the distance remained). A ratio of group counts was noisy with 5% missing singly (61 evaluations instead of 47). The
  latter, corrected by the gap counts of all chunks, has neither fault.
- **The recurrence's kernel** first gave the filled sums. Every worker then compiled a scalar loop for each order during the search. A plain adjoint replaced it.
- **Complete pooled series** have no sample. It saved no pass there, and on segments of 1,500 rows one fit took 16 steps instead of 10.

## Nested orders

The earlier margin was four times the gaps' effect on the order. It was too wide with single gaps, where that effect is 1% of SSE for every order. It was also too narrow: on Vic the gaps change (4,1,3) by 2e-5 of SSE, and its
distance from (4,1,2) by 7e-4. The sample gave that distance to 7e-5. Two rules now exclude a nested order:

- **It lies in a convex region around the order's minimum,** by the filled Hessians at both ends and that of the rows. This covers a surplus coefficient, whose loss no sample could tell from 0.
- **Its sampled loss exceeds the sample's errors.** Those are the variance between chunks, and the errors of the sample's value and gradient that the order's own passes have measured. Counting the whole error of the
  value fitted a nested order in half of the searches on 50 chunks, although similar models share nearly all of it.

The few remaining nested orders are still fitted afterwards. Fitting them concurrently would need threads that count in the driver's barrier.

## Checks

225 fits of 59 simulated series with 1.1e6 rows had single, daily, mixed or long gaps, some in one chunk only, with stray readings or hundredfold scales. They took 3,316 passes instead of 4,259 without the sample, the surrogate and the
Hessian's pass. Seventeen took more than one further pass, at worst 203 instead of 157. One ended at another maximum, higher by 1.8: (2,0,1) on white noise, whose roots cancel along a ridge. The others agreed to 1.2e-7.

## What remains

- Orders with slow roots take a third pass on up to a few hundred chunks, where the sample is small. With 5% missing singly, some take four, and some fit a nested order.
- Without a Hessian from an ordinary pass (p above 5, q above 3, a scan), the sample only gives the start. Differences in the first pass would save about two of their 10 to 15 evaluations.
- Seasonal orders have the surrogate but no sample, since their margins would be longer than a chunk.
- Two thirds of the sample's time is the sparse solver's fixed cost on a few thousand rows.
