# Checking that the accepted mismatch does not move the fit

## Problem

The boundary check accepts a mismatch up to 1e-2 once correction no longer reduces it. The assumption was that this is
rounding error which the sequential fit has too. Nothing related it to the coefficients, which must agree to 1e-6.

## Survey

A case is one series, seed and order, fitted sequentially and then in one process on two chunkings: 7 to 50 chunks, and
200 to 2,000. The error is the largest relative difference in a coefficient, the mean or the log-likelihood. The series
had 1e5 to 5e7 rows, mostly 1e6 or fewer: white noise, AR(1), a double MA root at 0.999, complex MA roots at 1 - 5e-6,
load-shaped, and *zero-start noise*, whose first 30 rows are zero so that over-differenced fits end on the bound. Orders
had p, d and q up to 3; some had a seasonal factor that goes to -1.

Of 390 cases, 9 completed with a wrong model. All 9 were (2,2,3) on zero-start noise:

| Rows | Seeds above 1e-6 | Largest error | Last mismatch in that fit |
|---|---|---|---|
| 1e5 | 1 of 14 | 2e-6 | 2e-6 |
| 3e5 | 6 of 20 | 1e-5 | 3e-5 |
| 1e6 | 2 of 3 | 1e-4 | 2e-3 |

The other 353 cases were within 3e-7. No fit ended in another local minimum.

## Cause

The assumption was wrong. At 1e5 rows, seed 5, the Newton step's noise was 0.01 to 0.07 tolerances in the sequential fit
and 4 to 5 in the chunked ones. The likely reason is that sequential rounding error is smooth along the series and cancels
in the sums, whereas each chunk or lane boundary makes it jump. The optimizer kept stepping in that noise until one step
was negligible by chance: 36 steps, against 12 sequentially.

## Options

1. **A lower mismatch limit.** Rejected: the mismatch alone does not predict the error. (1,2,3) agreed to 3e-11 with a
   mismatch of 3e-3, and (2,2,3) was wrong with one of 2e-6.
2. **An error estimate from summation error alone.** Failed: it predicted 0.01 tolerances where the error was 20.
3. **An estimate from the measured mismatch, then probes in the free coordinates.** The estimate is too pessimistic to
   reject a fit, so it only selects the fits to probe. It needs the lanes' mismatch too, since with long chunks the one
   between chunks can be zero. At 3e5 rows, 3 seeds still completed wrong, by up to 1e-5. With the MA coordinates on the
   bound, the probes left the MA filters of the AR derivatives unchanged, and repeated their rounding error.
4. **The same, with probes that move every coordinate.** Chosen.

## Result

In 396 cases with option 4, including the 9 above and 128 with `InitialValues.ZERO`, the largest error of a completed fit
was 6e-7. The probes are a statistical test, not a bound.

In 63 cases at least one chunking failed although the sequential fit completed. All were on zero-start noise:

| Order | Cases |
|---|---|
| (2,2,3) | 10 of 66 at 1e5 rows, 37 of 48 at 3e5, 3 of 3 at 1e6 |
| (3,2,3) | 10, at 1e5 and 5e5 rows |
| (0,3,3) | 2 of 2 at 5e7 rows, on 50 chunks; both completed on 2,000 |
| (1,1,1)(1,1,1)[4] | 1 at 1e6 rows, where the optimizer did not converge |

The check is conservative: many rejected fits would have been within 1e-6.

In a later run, (1,2,3) on 5e6 rows of zero-start noise exceeded the 1e-2 limit on 2,000 chunks and failed, on both seeds.
On 7 chunks it agreed to 1e-11. A higher limit might now be safe, but was not tested.

Ordinary orders keep their single pass. Of 64 difficult cases at 1e5 rows, 5 were probed. Probing costs four evaluations,
8 to 16 passes in those cases. Each chunk's result grew by one double.

## Outcome

Refusing fits that have an estimate was the wrong remedy, and the probes missed the rounding of under-differenced fits.
[Compensated arithmetic](compensated-arithmetic.md) replaced them. The estimate of option 3 now selects the fits that use it.
