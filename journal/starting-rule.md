# The starting rule

**Problem.** The CSS objective of a misspecified order has several local minima. The fit must choose a good one, and the
same one at every chunk count.

**Experiment.** 630 fits: `(0..4,0..2,1..3)` on the three real series, two load-shaped and two simulated ones, each at two
lengths. The reference for a fit is the best of 116 starts on a 512-lag summary.

| Starts | Fits above the reference by 1e-9 | By 1% | Worst |
|---|---|---|---|
| Zero only | 175 | 135 | 16.3% |
| Eight guessed starts (first version) | 37 | 19 | 13.4% |
| Zero and the best second start | 52 | 29 | 9.6% |
| Four, chosen greedily | 24 | 11 | 5.5% |
| **Eight, chosen greedily** | 10 | 2 | 3.8% |

The greedy list was chosen and scored on the same fits, so its figures are optimistic. A start costs 12 to 20 evaluations.
The guess was that real AR roots of both signs would cover most cases. Instead every useful start has a strongly negative
second AR partial autocorrelation. Orders with long lags use three starts, because each evaluation takes milliseconds.

## The same minimum for any chunking

**First design, released in 7ab38b9.** The summary's rounding depended on the chunking. A start at the summary's limit was
rounded to a grid, and a series whose energy dwarfed its SSE started from zero. About 10,000 pairs showed no difference, but
they had p and q up to 3. With orders up to (5,2,5), 15 of 19,818 fits were wrong: a run along a flat valley amplifies
1e-16 until it ends in another minimum, and no grid removes that.

| Option | Verdict |
|---|---|
| Exact integer products, which add in any order | Rejected without building. An FFT in doubles is exact only for 16-bit values, and feeders differ in scale by 1e2 |
| Tiles at multiples of the row index | Rejected. They straddle workers, and one late reading shifts them all |
| **Tiles from the keys: the default layout's chunks** | Chosen. The sequential fit cuts the same tiles and merges along the same tree. Another `chunk_rows` pays for a second layout |

A bit-identical start is not enough by itself: where the summary stops at its limit, 20 to 40 steps on the rows follow, and
those depend on the chunking again. So that path is part of the start too, and runs on the tiles. An error estimate to decide
when was dropped for a simpler rule. A fit tries two steps on its own rows, and takes the tiles if they do not converge.
Two fits that disagree about that are both next to one strict minimum, so they still end together. With the default layout the
tiles are the fit's own chunks, and nothing runs twice.

## Nested orders

On AEP_hourly, (4,1,5) ended 3,720 log-likelihood units below (4,1,4). Orders with a smaller q have the same conditioning
rows, so their minimum is a point of the larger order, and starting there bounds the result. Orders with a smaller p are only
hints: on over-differenced series one more conditioning row moves SSE by hundreds of units.

`(0..5,0..2,1..5)` on vic_elec, AEP_hourly, taylor, Great Britain 2024 and two series of 3e6 rows spliced from windows of
real load: 540 fits. The count is of fits more than 10 units below the best of all variants run together.

| Starts besides the chain in q | Fits | Largest loss |
|---|---|---|
| 8 fixed points | 22 | 36,405 |
| Smaller p, zero | 121 | 255,558 |
| Smaller p, 2 fixed points | 63 | 98,618 |
| Smaller p, 4 fixed points | 34 | 38,451 |
| Smaller p, 8 fixed points | 6 | 16,892 |

The guess was that the lattice of nested orders would make the fixed points unnecessary. It does not: a complex AR and MA pair
enters two terms at a time. Refining every order of the lattice also built long summaries and ran passes for orders that
nobody had asked for (1,342 passes against 359 on white noise). So the lattice only explores, on the first level, and just
the chain in q is refined. In a second comparison that left 8 such fits, against 18 without the smaller p. All 72 orders of
`(0..5,0..2,0..3)` take about 0.3 s on one core of a loaded machine.

## Ridges

Column `law` of R's Seatbelts is one step, so its difference is an impulse, and every model whose AR and MA roots cancel has
SSE 1. Newton's method divides rounding noise by a zero eigenvalue there. Whether a run converged, and where, depended on the
chunking, even from a bit-identical start. The first large surveys had left that column out.

`(0..5,0..2,0..5)`, 108 orders, in chunks of 7 rows:

| Design | Different coefficients | Only one completes | Sequential failures |
|---|---|---|---|
| A confirmed start needs no step, without a bound on the rounding error (unsafe elsewhere) | 0 | 2 | 7 |
| With that bound, and the run on the tiles decides whether a fit fails | 6 | 4 | 14 |
| Also, a start that ties with a nested minimum moves there, and only the tiles may step from it | 0 | 0 | 0 |

A threshold on the Hessian's condition was rejected on paper: sound fits next to a unit root are ill-conditioned too. A ridge of
cancelling roots always contains a nested order, so the tie identifies it. An unneeded coefficient ties by chance in about one
fit in a thousand; the sequential fit then checks the sum of squares, to 1e-8, instead of the minimum.

A related case came up once in 62,160 pairs: (5,1,5) converged on the tiles, and the chunked run from that point took 23 steps
without changing a digit of the SSE, and failed. Such a run now returns the point of the tiles.

## One path

Release 0.2.0 had two paths through the estimator, because a search could choose its own chunks. In its surveys, ten of 186,000
fits ended above a nested order, all with d = 0 on a trend or a random walk; the worst by 6.5e-5, in `bench survey --cases 1 --kinds TREND
--seed 703028 --min-rows 66446 --max-rows 66446 --orders '(3,0,2);(3,0,3)'`. The comparison used the SSE of a summary that is inexact there.

Once the chunk size belonged to the cluster, the sections above on a second layout stopped applying. An order now has a list of
starts, and the comparison with the nested minimum is made on the rows, after the run. A run that fails or ends above it is followed by
the next start, so the patches for ties and for second runs became one loop. An order that fails passes on its own nested minimum
instead of its last point, so a nested minimum is always a converged one.

The sequential fit used to try two steps of its own before it took the path over the chunks. It now always continues from the end of
that path. Where the summary is exact the two are the same point, and its own Newton step must still be negligible. The rule that
accepted a second run without convergence is gone; the case that needed it, (5,1,5) with seed 806471, converges with the delta basis
([modal-form.md](modal-form.md)).

| Survey, 30 to 1e5 rows, 1 to 400 chunks | Pairs | Largest difference | Failures | Above a nested order |
|---|---|---|---|---|
| Seeds from 2,100,000 | 4,800 | 2e-11 | 0 | 0 |
| Seeds from 2,200,000 | 6,000 | 3e-12 | 0 | 0 |

## Exploring in parallel

The rule takes about 185 ms of CPU for twelve random orders, and a search waited for its largest order, whose thread explored up to 18 nested
orders in turn. A pool of threads for each search now explores them at once, with the same bits. On four cores of a loaded machine, one run each, the
time until the last start fell from about 95 to 66 ms; the floor is 46. The profile is flat, with a quarter in `Jet`. Keeping the runs for later
searches would remove the cost, but that is reusing a model.
