# The optimizer

Trust-region Newton on `ln(SSE) / 2` over `atanh` of the partial autocorrelations, with the exact Hessian and an active set.
The first version converged on all 4,608 fits of `(0..3,0..2,0..2)` on eight kinds of series of 40 to 3e4 rows. Longer series
exposed three problems.

**Curved valleys.** An over-parameterized order has a valley of canceling AR and MA factors. It narrows with the row count, and
is straight in the coefficients but curved in the coordinates. A poor step now switches between straight lines in the two.

| AR(1) series, 1e6 rows, two seeds | Steps before | After |
|---|---|---|
| `(2,1,2)` | 136, 30 | 15, 18 |
| `(3,1,2)` | 47, 27 | 31, 14 |

The first of these four now ends in another local minimum.

**Slow approach to the unit circle.** There the objective resembles `cosh(2 (u - minimum))`, whose Newton step never exceeds
0.5. Inverting that relation, after a step that gained more than predicted, gave by itself:

| Fits | Steps before | After |
|---|---|---|
| `(1,1,1)` on AR(1), 2e7 rows, six seeds | 36 | 24 |
| Double-seasonal on load-shaped, 1e7 rows, two seeds | 14 | 10 |
| `(2..3,1,1..2)` on load-shaped, 1e7 rows | 12 | 12 |

**A diverging mean.** As an AR root approaches 1, the best mean grows like `1 / (1 - root)`. With its linear coordinate it moves one
standard deviation per step, and `(2,0,2)` on a random walk of 1e5 rows failed after 1,000 steps (one seed of four).
With an `asinh` coordinate, 1,152 such fits converged within 22 steps. That change is not merged yet.

**Not solved.** With `d = 0` on a twice-integrated series of 3e4 rows or more, 10 to 20% of `(0..3,0,0..2)` do not converge: the
Hessian's condition number exceeds double precision. Counting the rounding of the coefficients in the acceptance test did
not cure that. These fits fail with a message that suggests changing `d`.
