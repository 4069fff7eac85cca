# Searches on long series with missing readings

## Problem

[The likelihood](likelihood-on-chunks.md) made such searches 18 to 52 times slower than those of complete series. `(1..4,1,1..3)` on 1.6e7 feeder rows took 591 ns of CPU a row with
0.5% of the days missing, and 1,338 with 1% missing singly. The goals were 50 and 100. That was about 110 and 125 evaluations of 5 and 11 ns a row, so neither factor alone could close the gap.
All figures here are from one thread of a machine with one to two runnable threads for each core, unless stated.

## Fewer evaluations

**The final Hessian was half of them.** It took one gradient for each coefficient.

| Option | Verdict |
|---|---|
| The filled series' Hessian plus a correction from a sample of the chunks | Not built. One chunk has 110 gaps of a day, and the feeders' scales differ a hundredfold, so a useful sample is a large share of any series below 1e9 rows |
| The filled series' Hessian alone | Nothing would show when it is wrong |
| **That Hessian at each point, plus BFGS updates, if the steps confirm it** | Chosen. Each step's change of the gradient tests the estimate on all rows, before it is updated |

On feeders the estimate predicted each change to 0.1 to 0.6% with missing days, and to 0.3 to 1.5% with single gaps. The standard errors were within 0.06% and 0.24% of those from differences, and the coefficients within 9e-8.
The rule was chosen on 160 fits of five simulated models with 1.1e6 rows, with 0.1 to 3% missing:

| Rule for omitting the differences | Fits that saved a pass | Largest error of a standard error |
|---|---|---|
| The last step was predicted to 1% | 140 | 1.1% |
| The same, with symmetric rank-one updates | 146 | 2.0% |
| **Every step was predicted to 3%** | 127 | 0.75% |

I had expected the steps to act like a power iteration, so that the last one tests the worst direction. But a long first step leaves an error in its own direction, which no later step takes. Series of one
reference chunk keep the differences: there they cost little, and the tests compare them with R.

**Nested orders were a sixth.** `(p,1,0)` was fitted only to show that `(p,1,1)` is no worse, although its filled series was up to 5e5 units of log-likelihood below. The rule that seasonal orders use [had failed on plain
ones](likelihood-estimator.md#local-maxima), on short series. Long ones now use it, with a margin of four times what the gaps change the order's own log-likelihood.

## Cheaper evaluations

Most fits of load have an MA root near 0.98. The row filter then updates a covariance for 1,300 steps after a gap in any of its eight lanes, and runs its forward sweep twice. Its generated loops alone took 8.4 ns a row for (4,1,3) with single gaps,
so trimming the code around them could gain a factor of 1.6 at most. Keeping the tape instead of repeating the sweep would stream 190 bytes a row through memory.

With the corrections `c` of the missing rows as unknowns, the residuals are `e + P c`, where `P` holds shifted copies of the impulse response of `a(B) / theta(B)`. Then `SSE = e'e - g'(P'P)^-1 g` with `g = P'e`, and the log determinant is that of `P'P`.

- **`P'P` is a covariance matrix:** that of the ARMA process with the two polynomials exchanged, at the missing rows. So a Kalman filter that jumps from one missing row to the next factors it.
- **Running that filter backward in time makes the end of a window exact.** Forward, the process would have to be stationary, and every chunk would need a correction for the rows after its end.
- **The gradient of SSE is that of the corrected rows,** which the compiled CSS kernel sums. Its SSE also checks the whole solution.
- **Segments were not generalized.** The sums of a range given its overlap are additive, so the row filter replaces them on a few thousand rows around each long gap.
- **A jump keeps three elements of the state,** in straight-line code. Only rows next to another missing row use loops over the whole state.

| ns a row, one evaluation | Row filter | Least squares | With packed chunks |
|---|---|---|---|
| (1,1,1), days | 2.0 | 3.4 | 3.1 |
| (2,1,1), days | 4.9 | 3.5 | 2.7 |
| (4,1,3), days | 8.1 | 4.4 | 4.4 |
| (1,1,1), singly | 6.2 | 4.9 | 3.2 |
| (4,1,3), singly | 15.4 | 4.9 | 3.7 |

The last two columns were measured at twice the load of the first. A third of what remains is the two reads of the rows, so the orders of a search now share a pass, and find the chunk in the cache.

In 149 random cases with `d` up to 3, roots up to 0.999 (AR) and 0.985 (MA) and runs of up to 400, the sums and gradients of the chunks that took this path were within 4e-12 of those in compensated arithmetic.
Larger errors, up to 6e-7, were the row filter's own. True `I(2)` and `I(3)` series fall back to it, because a straight line across a gap is then so far off that the normal equations cancel.
The survey then found a standard error 1.1% off on an alternating series, whose check had passed at up to 8e-13: finite differences amplify errors of that size. So the chunk now also falls back if the
corrections divide its SSE by more than 30.

Two smaller changes, each timed beside its predecessor:

| Change | Case | Before, ns a row | After |
|---|---|---|---|
| Differences are written straight to their reader, instead of a shared block | (4,1,3), singly | 3.55 | 3.11 |
| A scan's second pass takes the lanes' transfers from its first | (2,2,1) with an MA root of 0.99999, singly | 16.2 | 12.4 |
| | The same with missing days, in compensated arithmetic | 855 | 662 |

## Result

CPU ns a row for a whole search on 1.6e7 rows, one order after another, before those two changes:

| Search | 0.5% of days: before | After | 1% singly: before | After |
|---|---|---|---|---|
| `(0..3,1,0..2)` | 253 | 117 | 552 | 202 |
| `(1..4,1,1..3)` | 591 | 156 | 1,338 | 231 |

On a local cluster, where the orders share their passes, the first took 3.1 to 3.7 s of the workers' CPU on 3e7 rows with missing days, and 3.3 to 4.1 s with single gaps. **The goals of 1.5 and 3 s are missed.**
An order still takes three to five evaluations, because its tolerance is 1e-7 of its smallest coefficient, and the loops that compute are under half of an evaluation. The rest is reading the rows twice, and allocating the tape.

## Not done

MA roots that outlast 3,770 rows, as in over-differenced orders, still take the row filter's scan. The residuals, the scores and the dual filter would each need a scan between chunks.
