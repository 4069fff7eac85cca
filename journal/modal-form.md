# Slow MA roots on the summary

**Problem.** On real load most orders with p of 2 or more have a real MA root near `1 - r = 0.01`, and every order with
`d = 2` has one at 1e-3 to 1e-6. A summary of 1,024 lags reaches neither, so those fits took 10 to 60 passes. The nested starts
make that worse: (5,2,3) needs the minima of (5,2,1) and (5,2,2) first.

**Options.** Only the last was built; the others failed on paper.

| Option | Why not |
|---|---|
| More lags alone | 2^18 lags end at `1 - r = 2e-4`, and an evaluation on them takes tens of milliseconds, of about 100 for each order |
| Divide one slow root out of the summary, and difference numerically in that root | One root only. Twice over-differenced orders have a complex pair at 45 degrees, and load with `d = 2` has two real roots |
| A quadrature of the periodogram with graded nodes | The best conditioned, but its low bands need decimated signals across workers, and the first and last rows need three more measures |
| **Partial fractions in all roots** | Chosen |

In partial fractions, a root sees the series through three power sums: of the lagged products, of the first rows and of the
last rows. Everything else is a closed form, which is differentiated automatically. A power sum comes from the lags by
Horner's rule, or near 1 from a table over `ln((1 - r) / (1 + r))`. In that variable the unit disc is a strip of half-width
pi/2, so 32 nodes spaced 1/8 apart interpolate real roots to rounding error, and complex ones with a loss that grows with the
angle. Ranges of rows merge exactly, and need no history.

Three details decide the precision.

- The table holds the filter's *energy*, not `sum c[k] r^k`, whose terms cancel on an over-differenced series.
- Its center is 0 unless the mean dominates. Any other constant becomes a ramp of height `center / (1 - r)`.
- For `d = 2` the summary of `d = 1` is used, with the second difference in the AR polynomial. Otherwise two slow modes have
  weights of `1 / (r1 - r2)` and cancel.

Against the recurrence on 3e6 rows of AR(1) plus a daily cycle, with 1,024 lags. The gradient's error is scaled by the
curvature, and the times are from a loaded machine.

| Order | `1 - r` | SSE | Gradient | Hessian | Microseconds |
|---|---|---|---|---|---|
| (2,1,2) | fast | 0 | 8e-17 | 3e-16 | 15 |
| (1,1,1) | 1e-2 | 2e-16 | 5e-14 | 9e-12 | 14 |
| (1,1,1) | 1e-6 | 1e-14 | 5e-12 | 2e-8 | 8 |
| (0,1,1) | 3e-8 | 7e-13 | 4e-10 | 2e-7 | 7 |
| (2,2,2) | 1e-2 and 1e-5 | 3e-12 | 3e-12 | 5e-12 | 18 |
| (2,2,2) | 2e-3 +- 1e-3 i | 1e-12 | 2e-11 | 2e-10 | 22 |
| (2,2,2) | 2e-3 +- 2e-3 i | 4e-10 | 2e-9 | 2e-8 | 30 |

On 1e7 rows spliced from vic_elec, 53 of the 54 orders `(0..5,0..2,1..3)` then needed no step on the rows, and one needed one.

**Cost.** Running all 216 filters would take 650 multiply-adds a row. Within 2,048 rows the 164 slowest are polynomials in
`r`, so 14 Chebyshev filters stand for them, which leaves 198. [Moments](chunk-rebuild.md#energies-without-filters) later replaced all filters.

**Limits.** Partial fractions fail at repeated roots, the zero start among them; the Toeplitz form serves there, and for
seasonal orders. Roots near -1 or at other frequencies still need lags. On white noise, orders with q of 3 or more chase such
roots, and about one in five of them ends on the rows.

## The delta basis

**Problem.** On 3e5 rows with an AR root of -0.99999, a standard error of (0,1,5) was 1.2% off. The Hessian of a confirmed start
comes from the summary. With a root next to 1, all its elements by the MA coefficients are nearly equal, and doubles lose their differences.

The form is now differentiated by the coefficients of `theta` in powers of `1 - B`, and converted in double-double. For
`(0..3,1..2,1..5)` on 3e5 rows, against the Hessian of the rows in compensated arithmetic:

| Series | Largest error of a standard error, before / after | Passes, before / after | Most for one fit |
|---|---|---|---|
| AR root -0.99999 | 1.2e-2 / below 1e-4 | 270 / 118 | 37 / 9 |
| White noise | below 1e-4 | 119 / 49 | 33 / 3 |
| MA root -0.99999 | below 1e-4 | 208 / 75 | 43 / 32 |
| MA roots -1 and -0.9 | below 1e-4 / 2.4e-4 | 99 / 107 | 42 / 28 |

The survey now checks standard errors to 1e-3, and found one sibling in 4,800 fits: 0.25% off, with a slow complex pair and three small
roots. The first guess was cancellation between the pair's terms, and an error bound for that changed nothing. In fact the small roots were
close enough to each other to select the Toeplitz form, which has no delta basis. A polynomial with a slow root now stays in the
modal form down to a separation of 0.01 instead of 0.1, and that error is 5e-11.

## Truncation on integrated series

**Problem.** (5,0,4) failed on 2.8e6 rows with seven level shifts of up to 1.8e5 standard deviations. The trace showed an SSE of 1.6e7 on the
summary where the rows give 5.4e10. The lags beyond the summary's are 1e6 times SSE there, so a root that decays by 14 over the lags
is far from accurate, and the optimizer followed the truncation error to a start in a narrow valley.

| Decay subtracted from each root's | Level shifts | 144 fits on 3e6 rows of feeders |
|---|---|---|
| None | Fails after minutes | |
| `ln(last product / energy of the differences)` | Converges in 9 s | (0,0,2) ends 12,700 units worse, on both series: its SSE is far above that energy |
| **`ln(last product / SSE)`** | Converges in 8 s | (0,0,2) is unchanged |

## A summary that the rows contradict

A survey found a standard error of (1,1,1)(1,0,0)[48] 0.2% off. Seasonal orders have no modal form, and the slow root had amplified the
summary's error to 2e-6 of SSE, where the estimate was 3e-10. A better estimate needs the gain of the whole filter, which cancelling roots
make hard to bound. The first evaluation on the rows measures the error for free, so above 1e-10 the later ones compute their own Hessian.
