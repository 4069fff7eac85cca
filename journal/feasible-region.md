# The feasible region

## Problem

Each partial autocorrelation was bounded by `1 - 1/N`. On a short series that excludes valid models: R's `austres`
(89 rows) at (1,0,1) ended on the bound with 1.93 times R's SSE. On a trending series it is wrong at any length. The lag-1
autocorrelation of a trend is within about `1/N^2` of 1, so a fit that may not go there builds the missing unit root from
further AR roots and cancels those with MA roots.

## The margin

R's `arima(method = "CSS")` fitted `(0..4,0..2,0..2)` to its 29 time series of 30 to 500 rows. In 1,098 fits its model was
stationary and invertible. The table counts those in which our fit ended on the bound with a higher SSE.

| Margin of the partial autocorrelations | More than 1e-4 higher | More than 1% higher | `austres` (1,0,1), SSE over R's |
|---|---|---|---|
| `1/N` | 45 | 18 | 1.932 |
| `1/N`, squared for the first of an AR polynomial | 12 | 1 | 0.933 |
| The same with `min(1/N, 1e-2)` | 12 | 1 | 0.932 |
| **The same with `min(1/N, 1e-3)`** | **0** | **0** | 0.929 |
| The same with 1e-4 or 1e-6 | 0 | 0 | 0.929 |

The widest margin that loses nothing was chosen. A narrower one adds steps, and plateaus: with one partial autocorrelation
next to 1, the lower ones hardly affect the model. On long series the MA margin stays `1/N`, which also keeps repeated MA
roots far enough apart for the boundary scan. No margin is below 1e-14, so that the rounded coefficient stays below 1.

In the other 207 fits R's model is explosive or not invertible, and a higher SSE is expected. `UKgas` at (4,0,0) is one:
1.14 times R's. Six of these 207 used to fail, and none does now.

## The mean

With `phi(1)` the AR polynomials at 1, the best mean is the intercept over `phi(1)`. Two roots on the bound can make that
1e24, and a stored model, whose coefficients are doubles, then has an arbitrary intercept. Options:

1. A floor on `phi(1)`. It is not a box in the optimizer's coordinates. Mixing the polynomial with the constant 1 gives a
   floor, but makes a triple root explosive. Not built.
2. Storing the intercept. Users would still see a mean and coefficients that do not reproduce the fit. Not built.
3. A bound on the mean's distance from the sample mean, which is a box. Chosen.

| Bound, in standard deviations | `austres` (1,0,1), SSE over R's | `UKgas` (4,0,0) |
|---|---|---|
| 1e2 | 0.9420 | 1.14189 |
| **1e4** | 0.9293 | 1.14018 |
| 1e6 | 0.9292 | 1.14017 |

By calculation, a bound `K` leaves `1/K` of a trend's slope in the residuals, and rounding the coefficients changes the
intercept by about `4e-16 K` standard deviations. The two are equal at `K = 1e8 / sqrt(N)`: 2e3 at 3e9 rows, 1e5 at 1e6.
