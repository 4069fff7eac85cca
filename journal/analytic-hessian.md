# The Hessian of a series with gaps

## Problem

[Standard errors must come from all rows](bugs/estimator/hessian-from-filled-series.md), so a fit with gaps ended with one evaluation for each coefficient, in a pass of its own.
