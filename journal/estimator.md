# Summary, starting rule and optimizer

This entry was written afterwards, from the code and the commit messages. No timings or pass counts were recorded for
these changes alone, so it gives reasons and no gains.

## Problem

Each evaluation on the rows is at least one pass over the cluster. SSE has several local minima, so a good fit needs
several starts, each of many evaluations. The chunked and the sequential fit must also reach the same minimum within
1e-6, although their sums round differently.

## Summary

SSE is a Toeplitz form in the lagged products, plus terms in the first and last values. The coordinator therefore
minimizes on those, in a time independent of the row count. With 1,024 lags they are about 3 x 1,024 doubles, or 24 KiB.

- The AR filter is applied before a smooth taper truncates the lags, so the error depends only on the MA roots.
- A chunk centers its products on its own rows, so its cached part stays valid when other chunks change.
- Series of at least 2^20 rows get 1,024 lags instead of 512, because a pass then costs more than the additional lags
  that often save it.
- The first version converted a chunk to row order and back. That cost as much as the FFTs and allocated three copies
  of the chunk. The FFTs now read the interleaved lanes.

The summary is inaccurate for an MA root near the unit circle, so only the rows' gradient can end a fit. The summary
still supplies the first three Hessians where it is accurate, since a Hessian costs several gradients on the rows.

## Starting rule

The eight starts are a greedy cover of the best minima of 630 fits. Neither those series nor the share of minima that
the starts reach was recorded. Eight starts and one refinement of at most 100 steps each take up to 900 steps, and none
reads a row.

The summary's rounding error depends on the chunking, and must not select the minimum. Three rules prevent that:

- A later start wins only if its SSE is lower by more than 1e-12 relative.
- The fit starts from zero if the series' energy exceeds SSE by a factor of `1e13 / N`, clamped to 1e4 to 1e8, for `N`
  differenced rows. The error must stay well below one squared residual, the typical difference between local minima.
- A start at the limit of the summary's usable region is rounded to multiples of 2^-8, because the long path from there
  can amplify the error.

## Optimizer

| Decision | Reason |
|---|---|
| Use `atanh` of the partial autocorrelations as coordinates | The feasible models form a box, and a step of fixed length changes the distance to the unit circle by a fixed ratio |
| Stop on the Newton step, not on the change in SSE | Rounding hides that change long before the coefficients have seven digits |
| Solve for the Newton step by Cholesky | Unlike an eigendecomposition, it is unaffected by curvatures that differ by many orders of magnitude |
| Extrapolate steps towards the unit circle | The objective there resembles `cosh(2 distance)`, so a Newton step is below 0.5 however distant the minimum |

Two faults of the first version were fixed:

- An over-parameterized order has a valley of canceling AR and MA factors, which is curved in the coordinates. The step
  count grew with the row count. A poor step now switches between straight lines in the coordinates and in the
  coefficients.
- At a repeated unit root, noise in the gradient made one step negligible by chance, up to 1e-4 from the sequential fit.
  `RoundingCheck` now fails such a fit; see [the boundary check](boundary-check.md).
