# Maximizing the likelihood of the observed readings

## Problem

Drawn values moved a true model's coefficient by up to 90 standard errors, so a fit now maximizes the likelihood of the readings. The
[filter and the gap solver](../docs/missing-readings.md) give that likelihood and its gradient, but no Hessian, and the summary cannot hold
the terms of gaps. So every step costs a pass, and the Newton optimizer for SSE had nothing to run on.

## Decision

- **Reuse the optimizer.** `G = SSE exp(ln det / r)` has the likelihood's maximum as its minimum, and equals SSE without gaps. The trust region,
  the coordinates, the bounds, the stopping rule and the formula of the standard errors all apply to it unchanged. The optimizer gained one
  hook, by which the function replaces its Hessian.
- **One path.** It always runs on the reference chunks, and any other evaluator confirms its end. The CSS estimator has three variants of this.
- **Start at the filled series' minimum and Hessian, from the summary.** No CSS pass is spent on the filled rows unless a nested order needs one.

## Evaluations

A cell is batches / gradient evaluations for the whole search, nested orders and the Hessians for the standard errors included. vic_elec has
52,608 rows, and the generated series 1e5. The simulated one is a (2,1,1), so most of its twelve orders are wrong or too large.

| Missing | 0.01% | 1% | 10% | 0.5% in runs of 48 |
|---|---|---|---|---|
| vic_elec, `(0..3,1,0..2)` | 37 / 56 | 55 / 74 | 78 / 97 | 44 / 63 |
| Feeders, the same | 36 / 55 | 52 / 71 | 79 / 98 | 44 / 63 |
| Simulated, the same | 45 / 64 | 79 / 103 | 130 / 221 | 48 / 67 |
| vic_elec, (2,1,1) with its nested order | 6 / 9 | 9 / 12 | 12 / 15 | 9 / 12 |
| vic_elec, (1,0,1)(0,1,1)[48] | 4 / 6 | 5 / 7 | 7 / 9 | 5 / 7 |
| vic_elec, (2,0,1)(1,0,1)[48](0,1,1)[336] | 4 / 9 | 5 / 10 | Not run | 5 / 10 |

| Hessian between the first and last step; evaluations with 1% and 10% missing | vic_elec | Feeders | Simulated | Weekly, 1% |
|---|---|---|---|---|
| **BFGS** | 74, 97 | 71, 98 | 103, 221 | 10 |
| Symmetric rank one | 74, 97 | 70, 109 | 169, 211 | 10 |
| The filled series' Hessian, unchanged | 78, 138 | 70, 137 | 165, 242 | 11 |
| Finite differences at every step | 124, 161 | 124, 158 | 161, 237 | 21 |

On 1e7 rows with 1% missing, 44 of 45 plain orders on four generated series took 1 to 15 evaluations. A (3,1,2) on a simulated (2,1,1) took 97, along a valley.

All but the last fall back to differences after `k + 1` steps that fail to halve their predecessor, and halve that allowance each time.
With 1% missing, 19 of the 74 evaluations on vic_elec are final Hessians. Computing standard errors on demand would save them, but a stored
model has no rows, and without that Hessian nothing shows that a small quasi-Newton step means convergence.

## Local maxima

R's `arima` and `method => 'ml'` fitted 797 orders on 16 of R's series, each complete and with 10% missing. Both estimates were scored by our likelihood.

| Starts | R higher by 0.05 | By 1 | Ours higher by 0.05 | By 1 | Passes |
|---|---|---|---|---|---|
| The filled minimum, and nested maxima | 28 | 9 | 85 | 52 | 31,193 |
| **Also zero, up to 4,096 rows** | 5 | 1 | 96 | 55 | 66,916 |

On a short series the CSS minimum often has an MA root on the bound, where the exact likelihood always has a stationary point. LakeHuron's
(1,1,2) ended there, 4.6 below R. A run from zero takes about ten times the evaluations of the first run, so long series do without it.

Fitting every nested order took 60 of the weekly order's 70 evaluations. Skipping those whose filled series is clearly worse removed
all 60. I first applied that rule to plain orders too, and the survey found a (3,2,4) 19 units below its (3,2,3). So only seasonal
orders skip: a search of plain orders usually lists the nested ones anyway.

## Finite differences

The survey compares standard errors with central differences over 1e-13 in compensated arithmetic. Each change answered a finding.

| Attempt | Finding |
|---|---|
| Forward steps of 1e-6 along the eigenvectors of the previous Hessian | 0.8% off for a (4,0,3) on a random walk, from truncation |
| Steps of 1e-7 | Up to 37% off on trends with `d = 0`, and 9% in valleys of canceling roots |
| A shorter step of the mean. I took the error for truncation | Still 2% on trends: it was now rounding |
| Central steps of 1e-4 where the curvature is below 1e-4 | Valleys fell to about 1% |
| **Also steps of `1e-7 cosh(u)`, and a long central step of the mean alone,** in which the gradient is quadratic | At most 0.24% in the same cases |

A later survey of 960 seasonal fits found one more, 9% off: a (1,1,1)(0,1,1)[12] whose AR and MA roots cancel at -0.995, on a series with huge level shifts. That series was not kept.
With the differences by the intercept below, 900 seasonal fits with level shifts and 1,560 fits with gaps had no error above 1%, which does not prove that case fixed.

Without differences on a twice-integrated series, the values dwarf the residuals, and the Hessian's noise made 8 of 128 runs in doubles crawl for all 500
steps before compensated arithmetic finished them. Lengthening the steps by the square root of that ratio over 100 left 4, and removed most of the wrong standard
errors there. The root of the whole ratio left 2, but put a chunked mean 1.4e-6 from the sequential one. Such means still differ by up to 5e-7. The
rounding check of the CSS estimator did not predict that, so it is not used to raise the precision.

A fault run then found a mean that was 1.1e-6 off: a (2,0,1) on a random walk in chunks of 100 rows. I suspected the Hessian, but one chunk, three chunks and the sequential filter
agreed. Only the scan over 320 chunks was noisy, by about 3e-7 standard errors, and its confirmation followed that noise for up to three steps. Doubles may now only confirm a maximum;
a step needs compensated arithmetic. Of 150 such series, 5 had differed by 2.5e-7 to 7.8e-7, and now differ by at most 4e-8.

That left a threshold where a rule belongs: a step of rounding errors was accepted up to a length of 1e-8 in the coordinates, whatever it did to the mean, and the error of an estimated Hessian was not counted at all. Both errors, like
the boundary mismatch, are measured in standard errors. A run now ends only if they move no coefficient by more than four times its tolerance, in any direction. The searches of feeders take at most one more pass in 32 for that.

**Differences by the intercept.** Next to an AR root of 1 the mean is far from the sample's, and the objective is quartic in the two. In the intercept it is quadratic, so the gradients are converted to it before they
are differenced, and the Hessian is converted back exactly. A survey of 1,800 fits with gaps had a standard error 1.1% off before; one of 1,560, with other lengths, had none over 1%. [Regressions](regression.md#convergence) on a trend took up to a tenth of the passes.

Forward differences were also too coarse for the reference: with two roots next to 1, its answer changed by 33% with the step.

## Other choices

- **The log-likelihood counts AR lags like average residuals,** as R does for CSS and as complete series always did. The plain conditional
  likelihood drops one reading for each AR term, which lowers AIC by `ln(2 pi e variance)`: 17 for errors of 1,000, and negative in another unit.
- **`rank` subtracts the first readings from the totals,** from one run of the row filter. Excluding the lag rows of every segment would need a
  read for each segment and order, so those count like the order's average reading.
- **Seasonal orders stay in doubles.** In compensated arithmetic only the row filter evaluates them, at about 2 ms a row for the weekly order.
- **R's own differencing is no reference at 1e-5.** With `kappa = 1e8`, its rounding errors moved a coefficient by 2e-5 and standard errors by 2%. The test
  gives R the differenced series.
