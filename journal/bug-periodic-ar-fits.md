# Pure AR orders failed on a periodic series

Case `numerics_slow_or_failed_fits.py` (K22), found by a model that tested the numerics. **The failures are fixed; the pass counts are open.**

**Symptom.** `(13,0,0)` on a fixed cycle of 12 plus noise "did not converge". `(5,0,5)` on a twice-integrated series took 271 passes.

**Cause.** The minimum has two or more partial autocorrelations on their bounds. The others then hardly change the model, and the optimizer follows
a curved valley in them: its last 1,000 steps gained 5e-7 units of log-likelihood.

**Failed attempt.** Up to six corrective steps back to the valley's floor, each an eighth or a sixteenth as long as the last, from step 0 or 100.
They went about ten times as far along the valley, and both periodic fits still failed.

**Fix.** An order without MA terms ends once 40 steps on the bound have gained under 1e-6 units (`StallCheck`). The fit is `at_boundary`, and is
treated as a ridge: the sequential fit follows the same path, and checks SSE. The point is not a strict minimum.

**Test.** `PeriodicSeriesTest.pureArOrdersCompleteOnAFixedCycle`.

**Cost.** `(49,0,0)` on 17,520 rows completes in 3 s, where it failed after 178.

**Open.** The case allows 100 passes. `(13,0,0)` takes 51, but `(24,0,0)` takes 281, and the twice-integrated fit 178, of which 137 are for two
nested orders. The corrective steps raised the latter to 219. The summary cannot resolve two missing differences, so the rows must.
`PeriodicSeriesTest.twoMissingDifferencesTakeFewPasses` is expected to fail.
