# Pure AR orders failed on a periodic series

Case `numerics_slow_or_failed_fits.py`, found by a model that tested the numerics.

**Symptom.** `(13,0,0)` on a fixed cycle of 12 plus noise "did not converge". `(5,0,5)` on a twice-integrated series took 271 passes.

**Cause.** The minimum has two or more partial autocorrelations on their bounds. The others then hardly change the model, and the optimizer follows
a curved valley in them: its last 1,000 steps gained 5e-7 units of log-likelihood.

**Failed attempt.** Up to six corrective steps back to the valley's floor, each an eighth or a sixteenth as long as the last, from step 0 or 100.
They went about ten times as far along the valley, and both periodic fits still failed.

**Fix.** An order without MA terms ends once 40 steps on the bound have gained under 1e-6 units (`StallCheck`). The fit is `at_boundary`, and is
treated as a ridge: the sequential fit follows the same path, and checks SSE. The point is not a strict minimum.

**Test.** `PeriodicSeriesTest.pureArOrdersCompleteOnAFixedCycle`.

**Cost.** `(49,0,0)` on 17,520 rows completes in 3 s, where it failed after 178.

## The pass counts

The case allows 100 passes. With one AR polynomial and no MA term, SSE is exactly quadratic in the coefficients and the intercept, so the passes of a long path
told nothing new. `ArExpansion` runs the optimizer on the expansion from one compensated evaluation. It evaluates the rows again where cancellation
could exceed 1e-15 of SSE, and the rows confirm the end.

| Passes | `(13,0,0)` | `(24,0,0)` | `(5,0,5)`, twice integrated |
|---|---|---|---|
| Before | 51 | 281 | 178 |
| The expansion, with a limit of 1e-20 | 20 | 253 | 150 |
| A limit of 1e-15, and at most 25 steps in doubles | 20 | 28 | 102 |
| No evaluation in doubles at a nested minimum whose residuals are too small for them | 20 | 28 | 97 |

Those are on one chunk. The case's chunks add the passes that confirm the end, which omit that evaluation too: 99 in all, close to the limit. Eight other twice-integrated series take 37 to 61. The orders with MA terms still take a pass for each step, 56 of them for `(5,0,1)` here.

**Test.** `longCycleTakesFewPasses` and `twoMissingDifferencesTakeFewPasses`, which took 176 and 125 passes before.

## A cycle without noise

A model that tested the first fix saw these still fail: 36 of 72 fits of random, sine and square cycles did. With more lags than the cycle determines, SSE falls
towards 0 without stalling in log-likelihood. A run that does not converge now counts as a ridge if its SSE is below 1e-12 of the values' and its lags are linearly
dependent. All 72 complete. A floor in the stall check would be simpler, but a twice-integrated series has as small a share of true residuals.

From the zero start, the sequential fit has its own rounding errors, so the end of a stalled run differed: in 7 of 534 cycles without noise, and with the expansion
by 3e-6 in 1 of 534 noisy ones. An order without MA terms that ends on the bound or without a minimum now repeats its path on the reference chunks.

**Test.** `pureArOrdersContinueACycleWithoutNoise`.

**Cost.** That repetition, on the coordinator, for a zero start on other than the reference chunks.
