# Regression with ARIMA errors

## Problem

On vic_elec, the best order without regressors had a day-ahead MAPE of 4.5%, and R reached 2.6% with temperature, holidays, Fourier terms and a logarithm. A
regression had to work on chunks, with missing readings, for up to 256 terms, and without slowing other searches.

## The errors are a series

`ErrorSeries` presents `transform(y) - X b` as an ordinary `ChunkedSeries`. It wraps any task in an `ErrorTask`, which computes the errors of a chunk and of its history
and runs the task on them. So the starting rule, both likelihood evaluators, the end state, the rank, backtests and correlograms are unchanged, and no search without
regressors runs new code.

| Rejected | Why |
|---|---|
| A cached view of the errors for each `b` | Every evaluation would add 8 bytes a row to the workers' caches |
| Regressors in the kernels' recurrences | The boundary state grows with the number of terms, and the likelihood's two evaluators would need it too |
| The table's rows in the catalog record | vic_elec's table is 31 MB. The search pins a second snapshot instead |

One mistake: I assumed that only the start reads the value of a filled row. The gap solver also needs it to be the same in a chunk and in the next chunk's history. A test
that cut chunks inside a gap gave sums of squares of 1,439 and 1,545. The comparison of the two filters refused the point, and `ErrorTask` now checks that a chunk ends in a reading.

## Variable projection

The optimizer sees only the ARIMA coefficients, so its dimension, bounds and starts are those without regressors. The likelihood's gradient at the best `b` is that of the
errors, and the inverse of the profile's Hessian is the ARIMA block of the joint inverse. The regressors' variance adds `J V J'`, with `J` from finite differences of `b`.

The best `b` needs the products of the filtered columns. The gains of a Kalman filter do not depend on the values, so `ColumnFilter` reads them from one scalar filter,
by giving it a unit error, and applies them to all columns. Against R's `arima(xreg)`, with CSS on complete series and ML with gaps, coefficients agree to 1e-5 and standard errors to 0.1%.

## One pass

That form takes two passes for each of 15 to 50 evaluations of each order. For complete series, the lagged products of all pairs of columns replace them.

- **No edge formulas.** The series and an excerpt of its first and last rows have the same start-up and run-out terms. So the sum of squares is that of the excerpt, from the
  ordinary filter, plus the difference of their lagged products weighted by the filter's autocovariance.
- **One backward filter** gives the derivatives by all AR, MA and regression coefficients. A window starts its filter on the preceding rows and filters its own residuals back through them. That is the exact
  gradient of the window's own sum, so no state crosses windows, and the eight lanes of a chunk run as vectors.
- **A table costs one column.** The coordinator combines its columns, the pass returns the derivative by each row of the table, and the coordinator multiplies by the columns.

Twelve orders `(0..3,1,0..2)` on 1e7 rows, two workers on a 32-core AMD EPYC at a load of 30 to 130, in CPU seconds of the workers:

| Search | First | Warm | Passes of an order |
|---|---|---|---|
| No regressors | | 0.10 to 0.12 | 1 |
| Four stored regressors | 13.6 | 0.8 to 1.8 | 1 |
| 32 from a table of 1e4 rows | 22.9 | 0.95 to 1.02 | 1 |
| The same on a series with an omitted sine, which gives two orders MA roots within 5e-4 of the unit circle | 113 | 77 to 82, and 51 to 57 on the coordinator | 22 and 24 for those two |

At 3e7 rows for each core, the warm figures mean about 3 s, against a goal of 2 s. They were not measured at that size. With [the approximate summary](#an-approximate-summary), 8e6 rows took 0.7 s with four stored regressors and 0.8 s with 32,
or 55 to 60 ns a row beyond the first chunk, which is 1.7 to 2.6 s at that size. The last row is the weak point: such roots fall back to the rows, and
beyond a memory of 2^17 rows to one thread. A reverse scan over the chunks, and cross terms in the filter energies, would remove it.

## Convergence

I fitted seven orders to six kinds of errors, with 150, 3,000 and 20,000 rows, with and without gaps, sequentially and in four chunks. No pair differed by over 1e-6, but 10 of the 252 did not converge, in both forms,
although their errors alone can be fitted. Six had `d = 0` on a trend or on a twice-integrated series, and four had a level of 1e7 times the noise. Three more took thousands of passes.

I suspected that the errors are rounded to doubles, differently at each `b`. Telling the optimizer the measured mismatch as its noise level left ten failures, so I removed that again. Traces then showed two other causes.

| Cause | Change | Effect |
|---|---|---|
| On a level of 1e7, the filter of the columns lost 1e-8 of the sum of squares, so the comparison of the two sums rejected good points | The fit subtracts a multiple of about 1,024 standard deviations from the response | No failure on a level |
| Least squares on integrated errors is inconsistent, which put the start far up a valley | It is repeated with a further difference while the errors' autocorrelation exceeds 0.9 | `(1,0,0)` on a trend of 3,000 rows: 1,908 passes before, 1,178 after |
| With the mean thousands of deviations away, the sum of squares is quartic in the mean and the AR coefficients, and finite differences misjudged the valley's curvature | [Differences by the intercept](likelihood-estimator.md#finite-differences) | 162 passes |

A new survey of the same design has 1 failure in 252: `(3,0,2)` on a trend of 20,000 residual deviations. Seven other fits with `d = 0` on a trend or a twice-integrated series take over 2,000 passes. That failure is [fixed](bugs/estimator/regression-on-trend.md).

## An approximate summary

The one pass needed a complete series and a summary that outlasts the filter. On feeders neither holds for long: 32 terms leave 1,024 lags where an MA root of 0.985 needs 2,400, and real series have gaps. Both fell back to
the scalar filter of all columns at every point: 11,000 ns a row for twelve orders with 32 terms, and 3,400 for `(2,1,1)` alone with four terms and missing days.

The summary is now only a preconditioner there. A pass gives the exact derivatives by all coefficients, and the summary's products turn those by `b` into a step. The offset of `b` from the summary's solution carries over to
the next point, so it converges together with the ARIMA coefficients. With gaps, the derivative by each row comes from [the sparse solver's](sparse-solver.md) backward filter.

| Option | Verdict |
|---|---|
| A summary of 4,096 lags for 32 terms | Not built: 18 MB for each chunk's result, and no help with gaps |
| Converging `b` at every point | Not built: about nine passes instead of three |
| **One step of `b` at a point, repeated only while it is longer than the step of the ARIMA coefficients** | Chosen. Twelve orders took one pass each with 32 terms, and 34 in all with missing days, at 460 to 570 ns a row on a machine with four threads a core |

Against the filter of all columns, the coefficients differed by at most 2e-9, and the standard errors, which keep the summary's products, by 0.06%. Half of a pass with gaps is reading each regressor twice for each order:
sharing that would hold 16 MB for each order. Seasonal orders with gaps, and MA roots above 0.99, still filter all columns.

## The summary on 100 workers

The first search with 32 terms on 3e9 rows was canceled after 60 s. From second 33, the summary had run on 7 of the 100 workers, for 22 s. A result has 4.6 MB, and
a worker's 50 chunks give about seven nodes of the merge tree, so the driver's memory allowed 16 windows in turn: about six minutes, extrapolated. Long summaries without regressors had met [the same limit](summary-reduction.md).

| Option | Verdict |
|---|---|
| Several passes, each for some of the pairs | Not built. Each would read and transform all columns again |
| A summary of a sample of the chunks | Not built. Every warm search would need two or three more passes |
| Bounds from the least-squares matrix | Not built. It lacks the errors at the joint start, and the lines across gaps |
| **Fixed-point sums, with bounds from a pass for the columns' energies** | Chosen, once all chunks have over 2^23 sums. The workers reduce them like any long summary |

The energies took a fifth of the time of the products. On 1e7 rows and three workers, `(2,1,1)` took one pass, and its coefficients were within 2e-13 of the sequential fit's.

**The goal of 2 s warm is missed by far.** On the next start of the reference cluster, all workers computed the products at once, but for 50 to 100 s each, where 17 s was expected from the first run. The
first search was canceled after 150 s in all, and its gradient passes took about 12 s each, so no warm search was timed.

I suspected the sweep over 9 MB of sums for every 1,024 rows, and built one sweep for eight blocks, with the sums in vector registers and the same bits. In three alternating runs on a busy Xeon, 33 columns
took 1,830 to 2,270 ns a row against 2,100 to 2,490, which is within the noise, so it was reverted. Five columns take 36 ns a row each, so the library's scalar transforms are over half of the time.
`BlockTransform` needs about 10 ns, and is the next step. The gradient passes were not profiled at this size.

## Periodicity

Twelve orders with `fourier => '48:12; 336:4'` still did not end in 60 s on 3e9 rows. On 1e7 rows they took 200 CPU seconds, where 7 are affordable. A profile of 160 s showed that the cross products were
not the main cost:

| Task | Seconds | Cause |
|---|---|---|
| The filter of all columns | 92 | 32 terms left 1,024 lags, so four orders with MA roots of 0.97 to 0.985 filtered every term at each point of their Hessians |
| Gradient passes | 24 | 20 s of it copied the terms of each row into lanes |
| Cross products and energies | 19 | 595 pairs |
| The errors | 11 | A chain of 32 additions for each row |

| Change | Why it works |
|---|---|
| **Sums by phase** (`ErrorReader`, `DesignWindow`) | Terms with whole periods are a table whose row is the phase, and a table costs one column |
| **Derived lagged products** (`FourierProducts`) | `x[t - l] + x[t + l] = 2 cos(w l) x[t]`, so a term's products with any column follow from lag 0 and from prefix sums at both ends. The pass has only the other columns, which leaves room for 4,096 lags. Periods need not be whole |
| **Steady runs** (`SteadyGram`) | Once the filter has forgotten the last gap or clock change, the filtered terms repeat. Their filter pauses, and replays less than a cycle when the run ends |

These three were only measured together. CPU seconds of one worker with four threads on 1e7 rows of feeders, in alternating runs on a Zen 5 at a load of 25 to 40, with the changes of the next section:

| | Before | After |
|---|---|---|
| First search | 192, 199, 187 | 6.8, 8.5, 6.3 |
| Warm | 147 (one run) | 1.8, 1.5, 1.6 |
| Passes of the slowest order | 15 | 1 |

A worker with one core took 9.6 CPU seconds for a first search on 3e7 rows, of which 1.7 were compilation. The coordinator took 4. The cost is on the driver: a derived summary of 34 columns has 19 MB. One of 16,384 lags
would have 78 MB, and is not built. Across a clock change the terms are not sinusoids, so such a series keeps the pass over all pairs.

## A Hessian without products

With missing days, the same search still took 165 s after those changes: each of the `2 k + 3` final points of an order filtered all columns, and then evaluated their errors.

| Option | Verdict |
|---|---|
| Standard errors from the filled summary, as in version 2 | Wrong for an indicator beside gaps |
| The center's products as a preconditioner, with two gradient passes at each point | Not built: `3 k + 6` passes, by estimate half of the time |
| **Gradient passes at constant `b`** (`ProfileDifferences`) | Chosen. The changes of the derivative by `b` are the mixed Hessian. With the center's products they give the profile's Hessian and the slopes of `b`, so an order needs one filter of all columns |

The center takes a gradient pass too. Otherwise the error of its `b` from a short history would be divided by a step of 1e-7. That pass checks its own seeds, so it also replaces the pass with a longer history.
A step that loses 99% of its curvature to the regressors goes back to the old differences. With this and a filter of whole steady runs, the search took 41 s, and 24 s warm. Its coefficients and the last term's standard error changed by under 1e-11.

| CPU seconds of the worker on 1e7 rows, one run each | Before both sections | After |
|---|---|---|
| 32 Fourier terms with 0.5% of days missing: first / warm | 457 / not run | 29 / 24 |
| 32 columns of a table of 1e4 rows on the complete series | 134 / 109 | 40 / 14 |

At 3e7 rows for each core, these would still take 40 to 120 s.

What remains, for 1e7 rows:

| Search | Largest costs |
|---|---|
| Fourier terms with missing days | 11 s in about 80 gradient passes, half of it to read the same times and values again for each. 7.5 s in 15 filters of all columns |
| 32 columns of a table | 13 s for the cross products. One fused loop over a pair's four products took 8.7 s instead of 9.4 and was reverted, so the sweep over 9 MB of sums probably bounds it. 9 s for the filters of all columns, which was 13.5 s before a table's row was read once for all its readings |

## vic_elec

150 terms: `fourier => '48:12; 336:27; 17531.64:3'`, and 72 columns of a table. Those are degrees above 18 and 26 and below 16 of the **observed** temperature and of its means over 6, 24 and 72 hours, holidays on workdays
and the Christmas period, with products of these and of the annual cycle with harmonics of the day. The columns were fixed once. The order and the method were chosen on the second half of 2013, after a fit on the rows before it.

| MAPE, day-ahead / week-ahead | Joint | Least squares first |
|---|---|---|
| Validation: `(3,0,0)(1,0,0)[48]` | 2.83 / 4.02 | 2.57 / 3.22 |
| `(3,0,0)(1,0,0)[48](1,0,0)[336]` | 3.37 / 3.95 | 2.81 / 3.08 |
| `(2,0,1)(1,0,1)[48]` | 2.67 / 3.23 | 2.41 / 2.78 |
| `(2,0,1)(1,0,1)[48](1,0,1)[336]` | 2.67 / 3.40 | **2.32 / 2.78** |
| 2014, after a fit on 2012 and 2013: the chosen model | | **2.46 / 2.85** |
| 2014: `(2,0,1)(1,0,1)[48]` | 2.70 / 3.18 | 2.54 / 2.84 |

Least squares first won every comparison. The joint fit halves the one-step variance, which is its objective, so I suppose that it weights the regressors for quick changes and not for the level a day ahead. It
stays the default because it is R's estimate and has standard errors.

| `(2,0,1)(1,0,1)[48]` on 35,088 rows | Elapsed | CPU | Log-likelihood |
|---|---|---|---|
| R's `arima(method = "CSS")`, which stopped at its 100 iterations, on a busier machine | 1,023 s | 936 s | 127,898 |
| Joint, with products in loops that the compiler vectorizes | 13.7 to 16 s | 16 s | 128,116 |
| Joint, with products in register tiles | 7.3 to 8.1 s | 11 to 14 s | 128,116 |
| Least squares first | 1.4 s | 2 s | 115,478 |
