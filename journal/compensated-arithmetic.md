# Compensated arithmetic

## Problem

Rounding error depends on the chunking. In doubles it made some fits wrong and others fail:

- (3,0,0) on a twice-integrated series of 2e5 rows had a mean that was 2.2e-6 from the sequential fit's.
- The [probes](boundary-check.md) refused (2,2,3) on white noise after 10 zeros in 19 of 24 chunked fits at 3e5 rows,
  although the sequential fit completed.
- (2,0,1) and (3,0,2) on a random walk with drift of 1.1e6 rows failed on 6 of 6 seeds.

## Options

1. **Refuse more fits.** Rejected: the rows determine these models.
2. **Double-double for every fit.** Rejected for its cost, below.
3. **Double-double once an estimate says that rounding affects the step.** Chosen. The estimate may be pessimistic, since a
   false alarm now costs time instead of a fit, so the probes are gone.

The coefficients are double-double too. On a trend of 1e6 rows the AR polynomial at 1 is about 3e-10, and the mean is inversely
proportional to it, so rounding a coefficient to a double moves the mean in its sixth or seventh digit. An evaluation in
doubles is moved from the rounded coefficients to the exact ones by its own gradient and Hessian.

The merge tree adds doubles. Compensated sums therefore return with each chunk's end state, and the coordinator adds them.
That doubles the traffic of a corrected pass, roughly, and changes nothing for other tasks. Fixed-point bins would survive the
tree, but take about 66 doubles a sum.

## Cost

An evaluation of (2,1,2) with the Hessian and an MA root at 1 - 1e-5, on 2^20 rows in one thread. The machine was overloaded,
so these best CPU times are noisy.

| ns/row | Doubles | Compensated |
|---|---|---|
| One chunk, 8 lanes, two sweeps | 6 to 15 | 41 to 48 |
| Sequential | 9 | 134 |

The compensated kernels run one filter at a time. Generating fused loops for them was not tried.

From the zero start, over `(0..5,0..2,0..5)` on two seeds of 1e4 rows, 9 of 216 fits switched on an AR(1) series, 29 on a
trend and 43 on a twice-integrated series. Of 48 fits of `(0..3,0..1,0..2)` on 1e6 rows of AR(1), none did.

## Where to continue after the switch

The first version continued from the current point, with a new trust region. Its estimate includes the boundary mismatch,
so a chunked fit switches earlier than the sequential one, and the paths then differ by far more than rounding. From the zero
start, (4,2,5) on 5.6e5 rows of white noise and (0,0,4) on 7,787 twice-integrated rows each reached two different minima. A fit
from zero now repeats its whole path in compensated arithmetic. Other starts continue: either they are next to their minimum,
or they run on the canonical tiles, whose rounding is the same for every fit.

## False alarms on twice-differenced load

On 6e7 feeder rows, (5,2,3) has MA roots at `1 - r` = 1.8e-6 and near 0.018. The estimate put the error at 4e4 times the step
tolerance, while the step that the rows gave from the summary's minimum was 0.004 times that tolerance. The estimate treats the
errors of the sums as independent, but those of the MA gradient are lags of one slow signal. Three changes:

| Change | Effect |
|---|---|
| Boundary tolerances grow with the transient gain of the MA roots | (2,2,3), (5,2,2) and (5,2,3) lose 1, 1 and 2 passes that only measured rounding noise |
| A first step below a tenth of the tolerance confirms an exact start | (5,2,3) loses its 2 compensated passes; all of `(2..5,2,2..3)` take 2 passes |
| Compensated evaluations take the summary's Hessian | (3,1,2) on 1e7 rows of white noise takes 3 gradients instead of 2 Hessians; not timed |

Agreement alone was not enough, although the survey found no difference in 6,792 pairs. The two errors lie along one
direction, so they can cancel: on 1e5 rows of white noise, the sequential fit of (2,2,3) confirmed a start that was 1.35e-6 from
the minimum. A confirmation now also needs an estimate that treats the errors as correlated: each standard error times the
relative error of the filters, at their peak gain. That is 0.4 of the tolerance for the (5,2,3) above, and 40 seeds of the
failing case then agreed exactly.

The same estimate might replace the independent one for fits that need a step, such as (3,1,2) on white noise, which takes 12
passes on 5e7 rows. That was not tried.

## Result

`bench survey` with the default start gave 55,824 pairs: 41,424 on generated series of 30 to 1e7 rows, nearly all below 2e5, and
14,400 on R's datasets and six load series. The largest difference was 1.1e-7. No fit failed, and none was above a nested
order. One column of R's `Seatbelts` was left out: an indicator that changes once, on which (1,1,q) has a ridge of exact minima.

With both partial autocorrelations of (0,2,2) on their bound, on 3e9 rows (2,861 chunks drawn from 40), the mismatch after
each pass was 1, 1e-16 and 7e-23. In doubles a double root at `1/N` had [stalled](lagging.md#repeated-roots) at 1e-3.

## Faster sweeps, instead of a kernel in the delta basis

Over-differenced white noise still switches. Fourteen switches on three series of 4e7 rows were logged. Most had a coefficient below 5e-4, which must
have 7 digits, beside a root within 1e-8 of 1 or a nearly double one. In six the independent errors of the sums alone exceeded the tolerance, and
the delta basis was not expected to remove those ([it does](delta-basis-kernel.md)). So it was again not built, and the fallback was made cheaper.

The wrong guess was that its cost is arithmetic. Each step of an MA filter waited for the store of the previous one, and the differences were
scalar. With the previous output in registers and vector differences, the bits are the same. Best of 12 on a loaded machine, in ns/row:

| A state sweep of the gradient | (1,1,1) | (3,1,2) | (5,2,3) |
|---|---|---|---|
| Before | 12.8 | 12.5 | 13.6 |
| After | 7.2 | 10.5 | 8.5 |

Generated loops would have twelve times the operations of those in doubles, so compiling one would probably take longer than the pass.
