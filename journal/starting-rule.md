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

**The same minimum for any chunking.** The summary's rounding depends on the chunking. Three measures keep it out of the result.

- A series of at most four rows per lag is read whole, so its start is bit-identical.
- If the energy of the series exceeds the SSE by a large factor (1e4 to 1e8, by row count), rounding could decide between
  minima, and the fit starts from zero. This threshold comes from an error estimate, not from a measured failure.
- A start at the summary's limit is rounded to a grid. Before that, `(0,0,2)` on a twice-integrated series of 3e4 rows began
  2e-6 apart in the sequential and the chunked fit, and ended 31 steps later in different minima.

None of this is a proof. About 10,000 sequential and chunked pairs from 25 to 2e7 rows showed no other difference above 1e-6.
