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
With an `asinh` coordinate, 1,152 such fits converged within 22 steps, but that coordinate has a plateau between the two
signs of the intercept. Eliminating the mean in closed form needs third and fourth derivatives from every kernel. Instead a
step now changes the intercept, in which the residuals are linear together with the AR coefficients. Points still hold the
mean, so that its [bound](feasible-region.md) is a box; while it is on that bound, steps hold the mean instead.

**Condition numbers above 1e16.** With `d = 0` on a twice-integrated series of 3e4 rows or more, 10 to 20% of
`(0..3,0,0..2)` did not converge. Counting the rounding of the coefficients in the acceptance test did not cure that. The
coefficients, the chain rule and the factorization are now double-double, as are the [sums](compensated-arithmetic.md) when
they need to be. An eigendecomposition in doubles loses the small curvatures, so the trust-region subproblem is solved by
shifted Cholesky factorizations. A step with 8 coefficients takes about 25 microseconds, on an overloaded machine.

**The logarithm on the walls of a valley.** `ln(SSE)` is concave where the SSE is more than twice its value on the floor. One
step that left the floor then shrank the radius to the valley's width, as low as 3e-8, and it took 25 steps to recover.
Mean evaluations from the zero start, over `(0..5,0..1,0..4)` on two seeds of 2e4 rows:

| Model | AR(1) | `vic_elec` | Trend | Twice integrated |
|---|---|---|---|---|
| Logarithm always | 11.0 | 11.1 | 18.4 | 38.6 |
| SSE always | 11.5 | 11.7 | 19.6 | 36.8 |
| **SSE on lines in the coefficients, otherwise the logarithm** | 11.1 | 10.9 | 15.9 | 27.3 |

**Crawling on a face of the box.** Of 4,320 fits of `(3..5,0..2,4..5)` on 30 and 100 rows, 4 did not converge in 1,000 steps.
The first guess was a curved valley, for which a second, corrective step after each poor one is the usual cure. That raised
the failures to 36, and their traces showed the real cause: a line in the coefficients bends to keep a coordinate on its bound,
and its model omitted that curvature. With the curvature, none failed and the longest took 217 steps. The corrective step
then saved only 3 to 10% of the evaluations, and was removed. It is back from step 100 on: (4,2,5) on 14,844 rows of
zero-start noise (seed 1083), from the zero start, follows a valley that is curved along both lines. It exceeded 1,000 steps
without the correction and takes 628 with it. Tolerating more bend in a line in the coefficients did not help.

**Bounds in narrow valleys.** Projecting a step onto the box leaves the valley, so a step may instead stop where it meets the
bound. Allowing arbitrarily short stops made 3 of 4,320 fits alternate between two bounds forever; a stop must now cover 1e-3
of the step. A coordinate leaves its bound by the sign of its Lagrange multiplier, since the gradient points at the floor.
