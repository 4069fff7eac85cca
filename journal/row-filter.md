# The row filter

**Problem.** The likelihood of a series with gaps needs a Kalman filter, whose gain depends on all earlier gaps. The CSS kernels and their
boundary scan assume a filter that is the same at every row. The filter had to run on all chunks at once, equal the sequential one to
1e-6 in the coefficients, and cost a few ns a row. [The lagged iteration](../docs/iteration.md#the-row-filter) describes the result.

## The state holds corrections, not values

The textbook filter carries predictions of the undifferenced values. In a prototype, a level of 1e10 deviations moved its Newton step by
2e-6. Subtracting a constant in each lane cures `d = 1`, but not a trend with `d = 2`. Chunks already hold interpolated values for the summaries, so the
filter differences those, and its unknown is each missing row's correction. A level of 1e13 then changes the sums by less than 1e-12,
the stationary start has a zero state, and between gaps the state shrinks to `max(p, q)` elements. The sums are within 2e-13 (4e-11 for `d = 3`) of a
textbook filter in quadruple precision, on ten orders with both starts, missing lag rows and segments.

## One algorithm for lanes and chunks

A *transfer* is the end state, the transition, the score and the information of a range. The same scan joins the transfers of a chunk's lanes and those of
a series' chunks, and the same check compares both. Lanes have no separate seeding: a transfer stops once its transition is below 1e-18, and
jumps to a tail whose own transition must decay too. That needs no decay length, which gaps make unreliable.

- **Comparing only the states of an overlap is not a check.** At zero MA coefficients the seed can equal the true state while their derivatives differ. So
  the overlap's transition must vanish as well.
- **States of the previous evaluation are not reused.** A transfer is exact from any start, and a chunk's lanes start from zero anyway, so they would only add traffic.
- **Forward-mode derivatives were not built.** They need no backward pass, but cost about two forward sweeps for each coefficient, against one backward sweep for all.

## Where doubles end

Errors of the sequential filter in doubles against double-double, on 3e5 simulated rows with 10% missing. The *gain* is the sum of the squared impulse
response of the inverse MA polynomial. The step is that of Newton's method, in the coefficients.

| MA roots | Gain | Step error | Mismatch of 7 chunks |
|---|---|---|---|
| 1 - 1/n | 1.5e5 | 2e-13 | 1e-9 |
| 0.99 twice | 2.5e5 | 2e-13 | 6e-9 |
| 0.9 and 1 - 1/n | 1.5e7 | 2e-10 | 7e-7 |
| 0.999 twice | 2.5e8 | 1e-9 | 7e-6 |
| 0.99 and 1 - 1/n | 1.5e9 | 2e-8 | 4e-5 |
| 0.9999 twice | 2.5e11 | 2e-6 | not run in doubles |
| 1 - 1/n twice | 7e15 | NaN | not run in doubles |

The first limit on the gain was 1e11, from results with few gaps, where the errors were up to 2,000 times smaller. After each gap the covariance returns from order 1
to the reciprocal of the memory, and keeps an absolute rounding error. The limit is now 1e8.

**The gain alone was a wrong guess too.** (5,2,3) on 1e6 feeder rows has the MA roots 0.98 and 0.9999 and a gain of about 2e7. With 0.5% of the days missing, its step was
off by 9e-7, since the covariance is large inside a gap and the Hessian is ill-conditioned. It was off by 8e-7 with 1% missing singly. The survey then found a (4,2,4) whose log determinant was off by 4e-4.

**The mismatch was the next wrong guess.** It showed both cases (3e-4 and 4e-6), but the sequential filter has none, and few boundaries follow a gap: a step error
of 8e-9 came with a mismatch of 4e-11. Its maximum also grows with the number of chunks. So the backward sweep now estimates the error itself, as the sum over the
tiles of an ulp of the largest variance times the largest information. Doubles end at 1e-11 a reading.

| Case, 3e4 rows (feeders: 1e6) | Estimate for each reading | Step error in doubles |
|---|---|---|
| Feeders (2,2,1), 0.5% of days missing | 5e-14 | 1e-12 |
| (1,3,1), runs of 48 | 2e-13 | 7e-11 |
| Feeders (5,2,2), 1% singly | 4e-12 | 4e-11 |
| (4,2,4) of the survey, 1% singly | 3e-12 | 3e-9 |
| (2,2,1), MA root 0.9999, runs of 250 | 2e-11 | 7e-9 |
| Feeders (5,2,3), 0.5% of days | 6e-11 | 9e-7 |
| (4,2,4) of the survey, runs of 48 | 2e-10 | 1e-5 |

Of 30 orders from `(0..5,0..2,0..3)` on 4e6 feeder rows, only (5,2,3) left doubles. A square-root filter might keep it there, and was not tried.

## Cost

ns a row with the gradient, for one chunk of 2^20 rows on one thread of an AMD EPYC with AVX-512. Each is the best of a second of runs, on a
machine with more runnable threads than cores; repeated measurements differed by up to 40%. A scan's cell adds its two passes.

| Missing | 0.01% | 1% | 10% | 0.5% in days |
|---|---|---|---|---|
| (2,1,1), MA root 0.4, seeded | 2.1 | 5.9 | 6.5 | 1.9 |
| The same without the lookahead | 2.6 | 8.2 | 10.2 | 2.9 |
| The same, and with a scalar loop for the differences | 3.3 | 8.9 | 13 | 3.7 |
| MA root 0.97, seeded from 4,096 rows | 3.6 | 7.8 | 12 | 4.0 |
| MA root 0.9999, scan | 9.3 | 15 | 20 | 9.1 |
| (5,1,3), seeded | 3.9 | 15 | 17 | 4.0 |
| (5,1,3), MA root 0.9999, scan | 17 | 36 | 45 | 18 |
| (2,1,1), scan in double-double | | 550 | | 360 |
| (5,2,3), scan in double-double | | 1,840 | | 990 |

- **The prototype in C took 0.7 to 3.8 ns for (2,1,1).** It kept a tape of the whole chunk, 19 MB, and had its rows prepared. Here the loops for the full
  covariance take 1.5 ns forward, bound by the latency of the division, and 1.8 backward. Reading, differencing and marking take 0.6 ns, and 2.3 with 10% missing.
- **The lookahead** finds the adjoint at the end of a block from the next rows, which saves the second forward sweep of checkpointing. It fails for roots above about 0.9, which most fits of load have.
- **Generated scalar loops** took the sequential filter from 114 to 19 ns for (2,1,1), and from 381 to 37 for (5,1,3).
- **Double-double on lanes is an interpreter** over the graph of one step. One sweep of one lane on `DD` objects takes 1,400 ns for (2,1,1) and 4,300 for (5,1,3). A generated loop would have over 3,000 vector
  operations, ten times the largest loop in doubles, which already takes C2 1.1 s; it was not tried.
- **The size of a loop.** C2 optimizes backward loops of up to 382 nodes, in about 2 s and 300 MB. On the 462 of (8,0,8) it failed, and the retries held the compiler's thread for 83 s.
- **Warm-up.** A shape has nine loops, which take 1.5 s of CPU for (2,1,1) and 3 s for (5,1,3). All 72 common shapes are too many for every worker's start, so a worker compiles them only after it has filtered a long series.
  On a local cluster, the first search of four orders on 1.6e7 rows took 26 s, with its layout, and the second 4.5 s.
