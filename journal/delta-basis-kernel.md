# The delta basis in the kernel, or fewer compensated Hessians

**Problem.** Twelve random orders on 8e8 rows of white noise (`bench search --shape NOISE --seed 4`) took over 50 s on 27 one-core
workers. The goal for over-differenced orders is 1.5 s and 4 passes. **It is still missed.**

All times below are process CPU per row, in one process on an overloaded machine, and vary by about 30% between runs. Pass counts are exact.

## Where the time went

The same search in one process took 659 ns/row. Ten orders took one pass each and 23 ns together. `(2,2,3)` took 15 passes and 500 ns, and
`(5,1,3)` 3 passes and 135 ns. A [compensated](compensated-arithmetic.md) evaluation costs 60 to 105 ns with the Hessian and 30 to 60
without, against about 4 in doubles. Of 96 fits of `(0..5,1..2,2..3)` on four series of 1e8 rows, 14 switched, all with q = 3. There were four causes:

| Cause | Orders | Change |
|---|---|---|
| The summary's descent stopped when a Newton step was longer than half of the previous one and its decrease unmeasurable. In a curved valley that is no sign of noise, and the rows then took two or three steps | (p,1,3) | On an exact summary it continues for up to 8 such steps that are longer than 1e-6 |
| An ill-conditioned minimum never took the summary's Hessian in compensated arithmetic, although a confirmation in doubles does | (p,1,3) | A compensated gradient may confirm the start. If it does not, the rows' Hessian follows as before |
| At a nearly double root the scan left a mismatch of 4e-17, 460 times the tolerance, so the sums ran twice | (p,2,3) | The tolerance grows with the transient gain, as in doubles, but at 8e8 rows only to 8e-20 for residuals and 8e-16 for derivatives |
| The last evaluation computed a Hessian within 1e-5 of the previous one | Both | A well-conditioned Hessian was reused ([since removed](summary-hessian-check.md)) |

## Design 1: fewer compensated Hessians (chosen)

| Fit | Changes that apply | Passes, before / after | ns/row, before / after |
|---|---|---|---|
| (3,1,3), 1e8 rows, seed 1 | Descent | 8 / 2 | 222 / 16 |
| (3,1,3), 1e8 rows, seed 2 | Descent, confirmation | 9 / 3 | 266 / 52 |
| (5,1,3), 1e8 rows, seed 1 | Confirmation | 3 / 3 | 122 / 70 |
| (5,1,3), 8e8 rows, seed 4 | Confirmation | 3 / 3 | 135 / 106 |
| (2,2,3), 8e8 rows, seed 4 | Tolerance (four passes of 50 ns), reuse (20 ns) | 15 / 11 | 500 / 288 |

In the 96 fits, measured before the residuals' tolerance changed, compensated passes with the Hessian fell from 29 to 4, and those without rose from 14 to 26.
Fits with more than 4 passes fell from 3 to 1. The coefficients moved by at most 7e-8. All 432 fits of `(0..5,0..2,0..3)` on six feeder series
of 4e6 rows kept their bits and pass counts. `bench survey` had no finding in 3,480 pairs, 480 of them with q = 3 on 2e5 to 4e6 rows.

A wrong guess: a second pass for the states would be a cheap substitute for the repeated sums. It left the mismatch unchanged at 9e-20, because the
lanes' end states come from the same transfer. Only a sweep refines them. Reusing the Hessian from doubles was tried too; its error estimate
exceeded 1e-3 in the case that it was meant for.

## Design 2: the recurrence in the delta basis (prototype only)

With `D = 1 - B`, write `theta = D^3 + B (c0 + c1 D + c2 D^2)`. A filter keeps `w[k] = D^k x / theta`, reads the undifferenced rows, and outputs
`w[d]`. It starts from the polynomial whose d-th difference is zero and that satisfies the last d conditioning rows. The MA gradient is summed
by `c[k]` and converted in double-double. The prototype computed the gradient for q = 3 sequentially, in doubles.

| Error of the Newton step in step tolerances, 1e8 rows | (2,1,3) | (4,1,3) | (5,1,3) | (2,2,3) | (3,2,3) | (4,2,3) |
|---|---|---|---|---|---|---|
| Today's kernel in doubles | 0.75 | 1.3 | 0.13 | 0.93 | 0.13 | 8.7 |
| Delta basis | 8e-3 | 3e-3 | 1e-3 | 2e-5 | 3e-5 | 9e-6 |

A hand-written AVX-512 loop for (2,2,3) took 0.94 ns/row at best, for one sweep without boundaries. A compensated pass for those sums takes 22.

So this is the better design. The earlier conclusion that it [would not remove](compensated-arithmetic.md#faster-sweeps-instead-of-a-kernel-in-the-delta-basis)
the independent errors of the sums was wrong: it does, if the sums are in that basis too. It was not built, because the states, the transfer,
the prediction, five kernels and `RoundingCheck` all assume lags, and it could not have been tested before the release.

## The remaining bottleneck

- Any switch costs at least two compensated passes, 30 ns/row or more: about 1 s at 3e7 rows for each worker, for each such order.
- The summary gives no Hessian and only an inexact start for the (2,2,3) above, probably because its complex pair next to 1 is beyond the angle that
  the filter energies reach. Its first step on the rows is 0.04, and four compensated evaluations follow. The delta basis would make
  each about ten times cheaper, but only a better start gives 4 passes.
- The search was not repeated on a cluster of separate machines.
