# A seasonal root next to the unit circle

**Problem.** On `shape => 'load'`, the weekly profile never changes, so the weekly MA coefficient of `(2,0,1)(1,0,1)[48](0,1,1)[336]` is
-0.996 at 2e7 rows and -0.9987 at 2e8. The fit took 14 passes, and [16 s warm](seasonal-seeding.md#not-cured) at 3e7 rows for each one-core worker.
Feeders take one pass and 0.9 s.

The series has `ar => ARRAY[1.3,-0.33], ma => ARRAY[0.2], seed => 3301`. All figures are from one process. Times are thread CPU times on a heavily
loaded machine, and repeat within about 15%. No change below was timed on one-core workers.

## Where the passes went

The passes were seven evaluations of two passes each, all in doubles and all with the Hessian. The [start](slow-starts.md#roots-at-seasonal-frequencies)
is too inexact for the summary to supply one.

| Order, on 2e7 rows | Evaluations | Largest change of a coefficient in each step | State pass, ns a row | Sum pass |
|---|---|---|---|---|
| Nested, without the daily MA term | 3 | 6e-5, 3e-8 | 7 | 15 |
| The order itself | 4 | 7e-3, 1e-4, 4e-9 | 10 | 22 |

- Each last evaluation confirmed a step that exceeded the tolerance only because the daily coefficients are 0.004 and 0.02.
- The state pass ran every filter of the Hessian over every row.
- In chunks of 600,000 rows, the sum pass repeated that sweep, because the lanes' states exceeded the capacity of their cache.

`(2..5,1,1..3)` on the same 2e7 rows needs no change. It takes 14 passes for twelve orders, none with a step or a Hessian: ten take one pass, and two
with a complex pair of modulus above 0.999 take two.

## Changes

| Cumulative change, 3e7 rows in chunks of 2^20 | Passes | ns a row, range of four warm fits |
|---|---|---|
| Before | 12 | 174-187 |
| The last step is not evaluated; a larger cache | 10 | 139-143 |
| The lanes' first sweep is a fold | 10 | 116-120 |
| The scan after a fold skips its attempt without coupling | 10 | 99-108 |

At 2e7 and 2e8 rows, the passes fell from 14 to 10. The coordinator's start takes 1.3 s, as before. Eighteen seasonal orders on each of two other
such series of 6.3e6 rows took 160 passes instead of 186. Their coefficients changed by at most 7e-14 of their values, and their standard errors by 1.2e-6.

**The last step.** A Newton step with the exact Hessian is taken without an evaluation if no coefficient moves by more than 1e-7, SSE falls by less
than its rounding error, and the next step would be within the tolerance even if convergence were only linear. The coefficients above kept all
their digits. The stored residuals and the Hessian are those before that step. Only orders with an extrapolated start do this, so others keep
their bits. The sequential fit evaluates every step, and so checks the result.

**The cache** of a seasonal order holds an eighth of a chunk's size instead of 1/32. In chunks of 600,000 rows, that cut the nested order's sum pass
from 15 to 11-13 ns. In chunks of 2^20 rows, the old capacity held the states of one such order, but not of two.

**The fold.** [Folded seeds](seasonal-seeding.md#folded-seeds) fail at this root: the periods that stand for three chained filters are 1e4 times the
residuals, or more. `FoldedLaneStates` builds one seed for each chain length, and takes each filter's state from the shortest seed that is exact for it.
It folds only a lane, so it needs no history, and the scans and their checks stay as they are. The state pass fell from 12 to 5 ns.

The price is a boundary mismatch that is 6 to 22 times larger: 5e-12 instead of 4e-13 at a root of 0.9997. It enters the estimate that selects
compensated arithmetic, so a fit with a coefficient very near 0 switches more often. On 3e7 rows, this fit stayed in doubles with its mismatch multiplied
by 100, and switched at 1,000. None of the 36 fits above switched.

## Rejected

The first two were measured on 2e7 rows without the cache and the fold, beside 10 passes and 186-194 ns a row for the unevaluated step alone.

| Option | Result |
|---|---|
| The first evaluation takes the extrapolated summary's Hessian | 14 passes, 183-217 ns. It needs one more step in each order |
| Reuse the Hessian after a step below 1e-3 | 10 passes, 142-158 ns. A standard error changed by 3e-5, with no bound in a narrower valley, and the unevaluated step loses its exact Hessian |
| Predict the states from the previous evaluation | Not built. After a step of 1e-4, a first-order prediction is off by about 1e-8, and the check requires 1e-12 |
| Evaluate the nested order only once, for a lower bound | Not built. It would save 2 passes and about 17 ns, but add an evaluation to a search that lists both orders |

## The remaining bottleneck

Five evaluations remain, two of them for the nested order. Three quarters of their time are sum passes with the Hessian, at 12 to 19 ns a row. Each
evaluation still takes two passes whose groups [hand states on](state-handoff.md), so workers still wait for each other. One pass would need start states from
coefficient-free moments for each of the 336 phases, as [prediction](one-pass.md) has for plain orders. Fewer evaluations would need
better edge terms in the summary: the start is 0.007 off along the valley of the daily AR and MA coefficients.
