# Starts that the summary did not reach

**Problem.** A fit whose start is exact takes one evaluation on the rows. In release 0.2.0, three kinds of order took 20 to 70 passes,
because the order and all its nested orders iterated on the rows. Traces of each step's length and of the summary's SSE beside that of the rows
showed the causes. The figures are passes, including those of nested orders, in one process. They do not depend on the machine's load.

## Over-differenced orders

`(0..3,1,0..2)` on white noise took 72 passes for (3,1,2) at 3e9 rows. The [delta basis](modal-form.md#the-delta-basis) removed most of
them. After it, a start with a root on the bound was still 4e-11 off in SSE: the filter's energy is a sum of n terms that cancel to about 1, and
the form multiplies it by n. With the summary of d = 0 and the difference in the AR polynomial, that weight is `1 - r` instead, and
the summary equals the compensated rows in 16 digits. Orders with d = 2 already did this for one difference.

| Most passes for one fit, on 3e7 rows | Seed 77 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Delta basis | 6 | 6 | 4 | 4 | 6 | 6 | 4 |
| And the summary of d = 0 | 4 | 4 | 4 | 4 | 4 | 4 | 4 |

Those four passes take no step; two of them repeat the evaluation in compensated arithmetic. On 3e9 rows of other noise, each of
`(1..3,1,1..2)` took 2 passes.

Building the summary of d = 0 for every order with d = 1 would slow down cold searches on load. The differences' own products give the
variogram of the series, and only a series whose variogram stops growing gets the second summary. The long levels of the order's own
differencing are now built on demand, so such an order needs one of them instead of two.

## Under-differenced orders

With d = 0 on a random walk, the lagged products agree in their first `log10(n)` digits, so the summary's SSE has an error of about `1e-15 n`.

| Option | Verdict |
|---|---|
| Expand `phi / theta` into a constant and a filter of the differences, as the prototype did | Not built again. It needs lags for every root, and such orders often have a slow one |
| **Subtract `c[0]` from all products, and take the remainder from the summary of d = 1** | Chosen. Both forms are linear in the products, so they stay as they are, and the filter energies convert in closed form |

The AR polynomial gets a delta basis of depth 2; the full one would have weights of 1e9 at p = 32.

| `(1..5,0,0..3)` | Passes before | After | Most for one fit | Log-likelihood |
|---|---|---|---|---|
| Random walk, 3e6 rows | 172 | 32 | 21 / 5 | 19 equal, 1 higher |
| ARIMA(1,1,1), 3e6 rows | 178 | 40 | 33 / 7 | 19 equal, 1 higher |
| Random walk with drift, 1e6 rows | 444 | 47 | 53 / 3 | 17 equal, 3 higher |

**Why the minimum can change.** The prototype had ended 3,970 units lower in one of 792 fits. The first guess was its lack of filter
energies, but removing them from this form changed no minimum in 75 fits. That series was not available, so the prototype was run on five
load-shaped series with integrated noise, `(3..5,0,2..3)`:

| Of 30 fits, against the form without it | Equal | Higher log-likelihood | Lower |
|---|---|---|---|
| The prototype | 17 | 13, by up to 70,000 | 0 |
| This form | 17 | 13, by up to 112,000 | 0 |

The two differ from each other in two fits, by 112,000 in this form's favor and by 4,300 in the prototype's. The rows confirm every one of
those points as a minimum. So the arithmetic is not at fault: an order has several minima, one for each set of harmonics that its complex roots
can take, and the form's errors and limits decide which of them the runs from the fixed points reach.

Not cured: d = 0 on a twice-integrated series, where `(1..5,0,1..3)` fell only from 1,937 to 1,533 passes, and the products of the differences cancel too.

## Roots at seasonal frequencies

On `shape => 'load'`, whose weekly profile never changes, the weekly MA coefficient of `(2,0,1)(1,0,1)[48](0,1,1)[336]` is -0.996 at 2e7 rows.
Its distance from -1 falls as `sqrt(336 / n)`, so 3e9 rows would need 5e7 lags. Five orders each took 3 to 5 evaluations.

| Option | Verdict |
|---|---|
| Filter energies in `B^336` | Rejected on paper. The other factors need thousands of lags at each of 32 nodes, which is 32 summaries |
| A summary of the residuals at the current root | Rejected on paper. It costs more than a pass, and no other search can use it |
| **Taper the products at any root, and scale the edge terms by `1 / (1 - r^2)`** | Chosen. The start is 0.007 from the minimum in that coordinate, at 2e7 and at 2e8 rows |

| Change, on 2e7 rows | Passes |
|---|---|
| Before | 42 |
| The extrapolated form, and skipping a nested order that is 10% worse even if its run stopped short | 28 |
| And comparing nested orders on that form with its edge terms, to 0.2% | 14 |

At 2e8 rows, the first of these changes gave 14 passes, where release 0.2.0 took 48 and 0.1.0 took 20.

Two guesses were wrong. Edge terms were assumed to be a share of about `sqrt(336 / n)`, but with daily AR and MA roots of 0.97 they are 9% of SSE,
and the runs that omit them prefer that basin. So an extrapolated order also refines from its nested orders' results, and takes the lower. And one
expansion of the edge terms does not serve a whole descent: it made a jump of 1.3% at which the optimizer stalled for 25 steps. It is now
recomputed after a coefficient moves by a tenth of its distance from 1.

Ten seasonal orders on two such series of 4e6 rows take 224 passes instead of 544. Nineteen reach the same minimum and one a higher
likelihood. On feeders, nothing changes. What remains is the nested order without the daily MA term, which is within 1e-6 of SSE and so must be
fitted, and the Hessian in each evaluation.

## Sharing within a search

An order whose start is inexact used to iterate twice: for its own fit, and for the larger orders. They now wait for its run. If a larger order
was first, the fit repeats the run, because `arima_iterations` reports each fit's own passes. `pass_count` still includes the nested orders' passes,
so that it does not depend on the search.

## At a client

Warm searches through psql on 3e7 rows, with two workers of two cores each, in three alternating runs on a machine at a load of 24 to 32.
The second version, 64ef16e, also has the changes to the kernels, so only the passes above show each change's gain alone.

| Search | 0.2.0, seconds | Passes | 64ef16e, seconds | Passes |
|---|---|---|---|---|
| `(0..3,1,0..2)` on white noise | 1.8 to 2.1 | 34, at most 14 | 0.23 to 0.29 | 20, at most 2 |
| `(1..4,0,0..2)` on a random walk | 10.2 to 10.7 | 203, at most 36 | 0.86 to 1.03 | 18, at most 3 |
| `(2,0,1)(1,0,1)[48](0,1,1)[336]` on `shape => 'load'` | 4.5 to 4.9 | 46 | 2.7 to 4.3 | 12 |

The seasonal search gains least. Its start takes about 1.7 s of the coordinator's CPU, measured on 2e7 rows, mostly for edge terms on 2^19 rows.

## Not built

| Idea | Estimate |
|---|---|
| Reuse the Hessian after a step below 1e-5 | Two of seven Hessians in the seasonal fit. In a narrow valley it could change the standard errors |
| Reuse the edge terms in every seasonal descent | They are 70% of the 0.15 to 0.7 s that such a start takes on feeders |
| Explore an order's nested orders in parallel | `(5,d,3)` takes about 2,200 evaluations and 0.1 s on a loaded core, with no dominant method in the profile. Twelve orders already occupy four cores for about half of that |
