# The gap solver

**Problem.** The [row filter](row-filter.md) costs the square of the longest lag `r` for every row. For `(2,0,1)(1,0,1)[48](0,1,1)[336]`, the
*weekly order* below, a prototype in C took 89 µs a row, or 5 s for each evaluation of three years of half hours. A second prototype paid `14 r^2` only for each
missing reading. But it had only the CSS start, could not be chunked at a root near the bound, and failed at the opposite bound.
[The lagged iteration](../docs/iteration.md#the-gap-solver) describes the result.

## One least-squares problem for all starts

The likelihood is the minimum of a sum of squares over the unknowns, with the log determinant of its normal matrix. Everything that the
definition adds is a further unknown:

| Part of the definition | Prototype | Now |
|---|---|---|
| A missing lag row | The row filter over the first overlap: 5 s a segment | An unknown with a prior precision of 1e-6 |
| A stationary start | The same, after a Lyapunov equation | The presample of the pure autoregression. Its precision matrix and its effect on the state are sums of products of two coefficients |
| A chunk in a scan | None | A stage whose unknowns are a square root of its end covariance |

Eliminating backward gives the information about each state, so a start is only the last stage, and the coordinator's scan is the same code
as a chunk's sweep. The planned hand-off from chunk to chunk was never built. Its gradient needs a backward hand-off too, so two passes
for each chunk, whereas the scan needs two in all. A chunk's transfer comes from the same elimination, with a multiplier for the end state as further variables.

## Finite sums instead of an autocovariance

The prototype takes the products of two columns from the stationary autocovariance of the inverse model, and subtracts the part beyond the
block. Both grow without limit towards the bound, which is why the opposite bound was off by 7e-8. The solver sums over the block's rows
instead. That costs `r` multiply-adds for a pair of single missing readings where the table costs one, and one inside runs. With
`(0,1,1)(0,1,1)[12]` at 0.99999 on 100,000 rows, it is within 1e-14 of a filter in extended precision. This choice is the reason that single gaps are
2 to 3 times slower than in the prototype (below).

Not built: the sparse information filter, which moves the matrix row by row at `7 r` a row and sweep. By its operation count it equals the blocks
at 0.5% missing and wins at 10%, but it is bound by the L2 cache. It is the candidate if dense gaps must get faster.

## Where doubles fail

The error is that of `ln SSE + ln det / n`, against the row filter in compensated arithmetic. `(0,1,1)(0,1,1)[12]` with both coefficients at the bound has a
double root at 1, and its impulse response grows to the *peak*:

| Rows | Peak | One chunk | Three chunks |
|---|---|---|---|
| 1,000 | 51 | 4e-13 | 5e-11 |
| 3,000 | 151 | 1e-11 | 2e-9 |
| 10,000 | 502 | 3e-10 | 1e-7 |
| 30,000 | 1,506 | 7e-9 | 3e-6 |

- **A wrong guess:** that the variance inflation factors would show every failure. They usually predict the error from long runs within a factor of 10, but
  were 2e-12 in the last cell. That error grows with about the fourth power of the peak, so a peak above 100 goes to the row filter.
- **Another:** that the sum of squares is harmless, since it is minimal. Its gradient is not. In 1,200 random cases, three had gradient errors up to 6e-5 at
  correct values, all with integrated series whose fill was far from the readings. The error grows with the square of that distance, which is the second estimate.
- **The reference was wrong first.** At a peak of about 5,000 with missing lags, the filter in 80-bit arithmetic differed by 20% in SSE, while two chunkings of the
  solver agreed to 6e-6. The probable cause is the prior variance of 1e6, which costs a covariance filter six digits. So the tests compare with double-double.

With the three rules, 1,800 random cases (two or three factors, 30 to 6,000 rows, a quarter of the partial autocorrelations beyond 0.9, all kinds of gaps, up to 300 chunks)
took the row filter in 8% of their evaluations. The others were within 3e-10 in value. Their gradients were within 2e-10 at the 99th percentile, and 2e-7 at worst.

The fallback is slow: `method => 'ml'` for `(0,1,1)(0,1,1)[48]` on 20,000 rows of a fixed cycle plus white noise takes 24 s, since it ends near the
double root. The CSS start stays away from it (-0.96 and -0.96 on 100,000 rows). Refining the solution iteratively might remove this case; it is untried.

## Speed

One evaluation with the gradient on one chunk, in ns a row: the best run on a shared AMD EPYC with AVX-512, where other runs took up to 3 times as long.
The seasonal MA coefficient is -0.9. The prototype's times exclude its tables. Those that were repeated on the same day are in parentheses.

| Weekly order | First version | Shared tiles | Bands and sparse starts | Prototype in C |
|---|---|---|---|---|
| 2^20 rows, 0.5% missing in days | 805 | 758 | 266 | 385 (358) |
| 2^20 rows, 0.01% singly | 254 | 141 | 58 | 49 |
| 2^20 rows, 1% singly | 2,785 | 1,996 | 1,907 | 675 (676) |
| 100,000 rows, 10% singly | 22,644 | | 17,782 | 6,960 |
| 52,560 rows, 1% singly | 2,152 | 1,299 | 659 | |

`(1,0,1)(0,1,1)[48]` takes 31, 128 and 1,009 ns with 0.01%, 1% and 10% missing singly, and 50 with days. `SolverCost` is fitted to these times. The load
of the machine changed between the columns, so differences below 30% mean nothing.

- **Shared tiles.** The running sums cost `6 r` a row in every block. They depend only on the distance from the block's end, so all blocks share them.
- **Bands.** A matrix product reaches 25 to 33 multiply-adds a ns, so tuning could not close the gap to the prototype. But readings that are further apart than the
  decay length do not interact. A block of `4 r` missing readings is then banded, and saves most of the products with the state.
- **Sparse starts.** Three missing lags affect about 30 of the 392 elements of the first state.
- **What remains** for single gaps is the adjoint of their pairs: two unaligned updates of `r` elements each, about half of the time.

On three years of vic_elec with 1% missing, the weekly fit takes 10 evaluations. In one warm process that is 0.9 s, half of it for the start. Through psql
on a local cluster of a busy machine it is 1.5 s, which misses the goal of 1 s.

## A weekly order on 3e9 rows

`(1,0,1)(0,1,1)[336]` with 0.5% of days missing did not end in 60 s on 100 workers. Nothing fell back on 1e7 to 3e7 rows: seeds of 32,768 rows matched to 2e-12, and workers read those from their peers. The fit was
slow. It took three steps and three differences at about 220 ns a row, and before each a pass that measured the memory, so twelve barriers. The profile was flat: no loop had over 8%.

| Option | Verdict |
|---|---|
| Sparse tiles, since a day touches 48 of 336 phases | Not built. Days on adjacent weekdays are coupled at their corners, and that fills in the factor of all seven |
| One factorization for equal patterns | Not built. The response lasts 46,000 rows, in which the days' distances hardly ever repeat |
| Ending the responses at 1e-10 instead of 1e-17 | Not built. It should save a quarter, but costs accuracy |
| A sample that steers | Not needed, since the steps of `SurrogateSteps` take two passes from the filled minimum |
| **Products by lag** (`ResponseCorrelation`) for a missing reading whose response ends within its block, **one workspace** whose band alone is cleared, no products with a zero form, and tiles and triangular solves in registers | Chosen. Together 1,420 to 1,500 ns a row became 980 to 1,220 for the six evaluations. Only the first changes bits. It subtracts nothing, unlike the prototype's table |
| **No packing** of the right operand of a panel's product | Chosen: 860 to 1,140 ns |
| **One measurement of the memory**, if the bound is at most 256 MiB and twice the result, and the result exceeds the 85 MiB that a heap of 256 MB grants | Chosen: 7 ns and a barrier less for each later evaluation, and a reservation of 198 MB instead of 143 |
| **Neighbors in the center's pass** (`SolverNeighborhoodTask`), without covariances outside a sample of the chunks | Chosen. Three neighbors cost 1.2 evaluations instead of 3, and the Hessian at the start saves a step |
| Neighbors from the center's factorization | Not built. It would need sweeps of vectors through every kind of stage, for perhaps 0.6 evaluations less |

A seed that had to grow now keeps its factor for the rest of the fit. No measured series needed that, but the largest mismatch of 5,000 chunks might.

| CPU seconds of a worker with four threads, warm, 1e7 rows, alternating on a Zen 5 at a load of 25 to 40 | Runs | Passes |
|---|---|---|
| Before | 31.0, 30.3, 32.4 | 6, and 6 measurements |
| After, with the surrogate's steps | 12.3, 14.7, 14.4 | 2 |

So few chunks are nearly all in the sample. A worker with one core took 23.5 s for a first fit on 3e7 rows, with about half of the chunks in it. The coefficients differed from the earlier ones by 1e-8, and the standard errors by 6e-6.

What remains:

- With 1% missing singly, an evaluation still takes about 1,000 ns a row. A third of each block is within a response of its end, where a pair costs `r`.
- A seasonal MA coefficient beyond about 0.996 needs a seed of over 2^21 rows. Its scan takes 8 chunks a pass, so over 1,200 passes for an evaluation of 5,000 chunks.
- The fallback to the row filter reads all rows on the driver [if the longest lag is above 139](bugs/estimator/seasonal-filter-on-one-thread.md).

## Memory

The first bound allowed for a stationary start and full blocks in every chunk. That is 2 GiB at a lag of 4,033, where a series with one gap needs 60 MB, and it
refused fits that had worked with drawn values. Hence the pass that plans the stages, if the bound exceeds 128 MiB.
