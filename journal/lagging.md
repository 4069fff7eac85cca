# Plain lagging, correction and seeding

## Problem

Chunks run at once, so each starts from a stale state. The fit must still match the sequential one to 1e-6, and an order
search usually includes an over-differenced order, whose MA root is so close to 1 that a wrong state never decays.

## Options

1. Plain lagging: repeat passes at fixed coefficients until the states settle.
2. Correction: one pass for end states, a scan, one pass for sums.
3. Correction, with chunks seeded from the rows before them where decay is fast.

All three are in the code. Whole fits from the zero start, on 2e6 rows in 400 chunks, one seed each. The series start
from zero, which puts the over-differenced minimum on the bound: the hardest case. Every run took exactly as many
optimizer steps as the sequential fit, and no coefficient differed from it by more than 6e-12.

| Series, fitted order | Steps | Passes: plain | corrected | corrected and seeded |
|---|---|---|---|---|
| ARMA(2,2), (2,0,2) | 7 | 16 | 16 | 8 |
| MA(1) with -0.999, (0,0,1) | 9 | 37 | 20 | 17 |
| AR(1), (1,1,1) | 15 | 2,207 | 32 | 29 |
| AR(1), (1,2,2) | 9 | 21 | 21 | 18 |
| AR(1), (3,1,2) | 43 | 2,822 | 94 | 89 |

Correction alone gains nothing on an ordinary order and up to 69 times near the unit circle. Seeding alone halves the
passes of an ordinary order and does little near the unit circle. The default is both.

At 3e9 rows (2,861 chunks drawn at random from 400 distinct ones, in one process), (1,1,1) on an AR(1) series from the
summary's start took 18, 20 and 22 passes. With a series that starts from zero, so that the fit ends on the bound, it took
38 in each of three runs.

## Repeated roots

Mismatch after each pass of one evaluation with the Hessian, 3e9 rows, twice-differenced noise, a double MA root at `r`:

| 1 - r | `A^L` computed in double-double, applied in doubles | Also applied in double-double |
|---|---|---|
| 1e-4 | 1, 2e-4, 9e-8, 1e-7 | 1, 3e-5, 9e-8, 8e-8 |
| 1e-6 | 1, 2e-4, 1e-7, 5e-8 | 1, 6e-8, 2e-7 |
| 2e-8 | 1, 4e-2, 6e-4, 8e-5, 1e-5 | 1, 4e-5, 6e-5 |
| 1/N | 1, 1, 1, 0.3, 7e-2, 2e-2, 2e-3, 2e-3; failed | 1, 2e-4, 1e-3 |

The first guess was that rounding the weights to doubles is harmless because later passes refine the result. It is not:
the weights are about `L` and nearly cancel. (The lane count went from 16 to 8 between the two columns.) The floors that
remain are the recurrence's own rounding, so a fixed tolerance cannot work. A simple root, real or complex, settled in two
passes at every distance down to 1/N, with a mismatch of at most 8e-11. A triple root at 1 - 1e-4 stalled at 7e-3; closer
to 1, rounding the coefficients moves a root outside the circle and the recurrence overflows.

## Seasonal factors

The first version corrected each MA factor by its own transfer and let further passes settle the coupling between
factors. That was enough while the weekly coefficient was -0.85: `(2,0,1)(1,0,1)[48](0,1,1)[336]` on 1e9 rows of that model
took 6 passes and 5.2 to 5.5 s in one process on 32 hardware threads. On the load-shaped series, whose weekly cycle is
deterministic, the coefficient goes to -0.998, and an evaluation took 4 passes of several sweeps each.

A transfer for the whole cascade needs polynomials of degree above 1,000. Instead the scan runs the filters without input
over both ends of a range, for as long as the fast factors take to decay, and skips the middle. On 1e8 load-shaped rows,
with 8 threads each, side by side on a loaded machine: 52 passes and 54 s before, 30 passes and 16 s after. The guess that
this works for any one slow factor was wrong; a test showed that it must be the last in the cascade.

## Checking seeds without traffic

Sending six state values out of each of 2,861 chunks for twelve fits is 1.6 MB a pass, and the start states double that.
Instead each chunk adds a random projection of its end state to the sums and subtracts that of its start state. The merge
tree cancels equal states, and the check costs two doubles per filter per worker. A test shortens the seeds so that they
are wrong by 7e-8, and the check rejects that pass.

## Derivatives at the start of the series

The derivatives by one factor's AR coefficients are lags of a single filtered signal, except that each starts from zero at
the same row. The difference is a transient, and near a unit root it lasts for the whole series. Chunks within the decay
length of the start therefore run one filter per AR coefficient, and later chunks run the shared one.

## Not built

- Composing the seasonal states of consecutive chunks on their worker. They pass through the coordinator, under a limit.
- One pass per evaluation near the unit circle, by returning the sums as a quadratic in the start state. It needs more
  signals in every sweep, and two passes met the goal of 40.
