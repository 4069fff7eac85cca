# The search with gaps at full size

The goal was a warm search of 3 s on 3e9 rows with missing days, from 20.8 s in release 0.6.0. **It takes 3.3 to 6.0 s, by processor, so the goal is missed.** It began at 27 s, because a
[correction](bugs/estimator/hessian-from-filled-series.md) had added a pass of finite differences.

## Questions for clusters

One machine has no network, no tail and no driver that serves 100 workers, so it cannot answer these. Each needs the reference cluster, since the driver's share grows with the chunks and the workers.

| Question | Code | Hosts |
|---|---|---|
| Where does the time of a search with gaps go, now that every order ends with finite differences? | 4d5ce984 | Zen 4 |
| What is left once the sample, the longer overlaps and the new kernels have landed: computing, barriers or tails? | 30040e2f and 7900dd0d | Zen 4 and Zen 5 |
| Which goals does the final code meet, what stands in the way of the others, and does it give equal bits when machines fail? | 60d2bfcf | Zen 3, without AVX-512 |

Each run had other hosts, so the columns below do not measure the changes alone. The table is `arima_generate('feeders', 3000000000, shape => 'feeders', shuffle => true)`. Days are removed by
`(ts / 86400) * (ts / 86400) % 1000003 % 200 <> 7`, and single readings by `(ts / 1800) * (ts / 1800) % 1000003 % 100 <> 7`. A cold search is `(0..3,1,0..2)` right after the `CREATE TABLE AS`. A warm one has twelve random orders of `(0..5,1,0..3)`.
The later [bound on a pass's memory](analytic-hessian.md) was not timed.

## Results

| Seconds | 4d5ce984, Zen 4 | 30040e2f, Zen 4 | 7900dd0d, Zen 5 | 60d2bfcf, Zen 3 | Goal |
|---|---|---|---|---|---|
| Days, warm, from 15 s after the cold search | 27.0, 27.9 | 10.6, 10.1, 7.8 | 5.1, 5.9, 5.3 | 7.0, 7.6, 7.2 | |
| Days, warm, later | | 13.8, 9.7, with a profiler | 4.3, 4.3, 3.3, with a profiler | 4.8 to 6.0; p50 5.4, of 9 | 3 |
| Days, cold | 37.6 | 18.1 | 23.5 | 15.7 | 10 |
| Singly, warm, while the table is being clustered | 29.9 | 52.6, 20.7 | 9.6, 14.8 | 10.6 | |
| Singly, warm, later | | 15.2 | | 9.6 to 11.7, of 5 | 4 |
| Singly, cold | 35.8 | 40.0 | 16.5 | 14.7 | |
| Fifteen analysts in a minute: p50 / slowest | 120 / 138 in 0.6.0 | | 6.0 / 8.3 | 9.7 / 14.2 | 10 |
| Complete, warm | 0.79 to 0.93 | 0.80 to 1.26 | 0.62 to 1.03 | 0.58 to 0.88 | No slower; 0.4 |
| Complete, cold | 7.3 | 7.0 | 7.6 | 8.7 | |
| `(1,0,1)(0,1,1)[336]` with missing days | Over 60 in 0.6.0 | | 36.5 | 44.3 | 30 |
| 32 Fourier terms, complete | Over 60 in 0.6.0 | 32.0 | | 23.5 | 30 |

The last run had 80 s without load after its start, and the others 20 s. In the third, a third of the workers had not finished their warm-up at the cold search.
The sums of the log-likelihoods agree to 15 digits in all four runs. The last one repeated a search 13 times while a worker lost power, another was paused for 12 s, and a zone with a coordinator was cut off for 40 s.
All 13 had the same sum, to the last digit, and took 5.1 to 15.8 s.

On one quiet machine of 32 cores, release 0.6.0 and ebc5b4a9 ran alternately, three times each, on new clusters of four workers. Each search ran once, right after the statement before it, so the warm ones still compile and run beside the clustering.

| Seconds | fd542058 | ebc5b4a9 |
|---|---|---|
| 3e8 rows with missing days: cold | 10.6, 9.9, 8.4 | 4.2, 4.8, 4.6 |
| Then `(1..4,1,1..3)` | 4.4, 4.6, 4.2 | 3.1, 2.8, 2.9 |
| 3e8 rows with single gaps: cold | 7.6, 6.3, 6.0 | 4.6, 4.9, 4.2 |
| Then `(1..4,1,1..3)` | 5.2, 5.3, 5.1 | 2.9, 3.5, 2.9 |
| 6e8 complete rows: cold | 4.9, 4.3, 3.9 | 3.9, 3.8, 3.8 |
| Then `(1..4,1,1..3)` | 0.83, 0.72, 0.61 | 0.67, 0.65, 0.83 |
| 2e8 rows at full precision: cold | 1.9, 1.5, 1.7 | 1.7, 1.5, 1.5 |

So one machine gains only 1.4 to 2.2 times. It had neither the driver's scan of 5,000 chunks nor the tails, and 0.6.0 did not confirm its standard errors.

## Where the time goes

The limit is one pass of 189 multiply-adds for each of a worker's 3e7 rows: 0.2 s at 8 a cycle and 3.5 GHz, which Zen 3 and 4 have. A search needs two passes, one of them with the Hessian.
Times are seconds from the submission. Shares are percent of all workers' time until 90% had finished the phase. The disks never took over 1%, and no fault occurred.

| Phase | Start | 50% | 90% | Last | Computing | Compiler, GC | Sending | Stolen | Waiting |
|---|---|---|---|---|---|---|---|---|---|
| **Before, warm, Zen 4:** describe and summarize again | 0.3 | 1.3 | 1.3 | 1.8 | 23 | 4 | 8 | 3 | 62 |
| Rounds 1 and 2 | 2.1 | 12.1 | 12.6 | 13.6 | 51, 66 | 9, 5 | 7, 8 | 4, 4 | 29, 17 |
| Round 3, with most differences | 13.7 | 19.3 | 20.3 | 21.2 | 72 | 2 | 6 | 3 | 16 |
| Five more rounds, for the slow roots | 21.3 | | | 27.0 | | | | | |
| **After, warm, Zen 5:** sample | 0.10 | 0.35 | 0.43 | 0.62 | 48 | 7 | 8 | 2 | 35 |
| Pass with the Hessian | 0.63 | 3.01 | 3.24 | 3.33 | 71 | 4 | 9 | 4 | 12 |
| Second pass | 3.35 | 4.15 | 4.23 | 4.25 | 75 | 1 | 9 | 2 | 13 |
| The whole search, 4.31 | 0 | 4.15 | 4.23 | 4.25 | 64 | 4 | 8 | 3 | 21 |
| **After, warm, Zen 3:** sample | 0.12 | 0.43 | 0.47 | 0.52 | 59 | 3 | 8 | 2 | 24 |
| Pass with the Hessian | 0.50 | 3.73 | 3.85 | 4.03 | 82 | 2 | 6 | 3 | 7 |
| Second pass | 4.25 | 5.34 | 5.43 | 5.68 | 76 | 2 | 9 | 4 | 11 |
| The whole search, 5.39 | 0 | 5.22 | 5.28 | 5.34 | 72 | 3 | 7 | 3 | 15 |
| **After, cold, Zen 3:** sort, with most summaries | 0.38 | 4.09 | 4.43 | 6.12 | 46 | 7 | 29 | 14 | 5 |
| The other summaries | 6.00 | 6.08 | 6.12 | 6.72 | 21 | 8 | 11 | 2 | 57 |
| Sample | 6.77 | 7.22 | 7.32 | 8.24 | 38 | 33 | 6 | 1 | 21 |
| Pass with the Hessian | 8.30 | 11.54 | 12.38 | 13.16 | 57 | 15 | 10 | 3 | 15 |
| Second pass | 13.30 | 14.64 | 15.00 | 15.52 | 48 | 14 | 15 | 6 | 16 |
| The whole search, 15.70 | 0 | 14.64 | 15.00 | 15.55 | 37 | 12 | 15 | 6 | 30 |

The warm Zen 3 rows are medians: of nine searches for the sample and the whole, and of three for each pass, since the report merges or renames the passes of the others.

| Search | The last tenth of the workers, against the mean |
|---|---|
| Before, warm | Slower machines that also compiled, for 3.0 s against 1.2. The mean worker computed for 12.4 s and waited for 10.2 |
| After, warm, Zen 3 | They took over the chunks of slower workers: 198 items against 181. The mean worker computed for 3.9 s and waited for 0.6 |
| After, cold | No second copies exist yet, so nothing is shared. In the first pass they had 58 chunks against 50, and computed for 2.9 s against 2.3 |

## What stands in the way

| Goal | Obstacle | Measurement | What I would try |
|---|---|---|---|
| Days, warm | Computing, no longer waiting | The Hessian's pass computes for 1.8 s on Zen 5 and 2.8 s on Zen 3, and the second for 0.65 and 0.83 s, against a limit of 0.2 s | The summary's Hessian plus a correction from short windows around all gaps, which is [estimated](analytic-hessian.md) to save 40% of the Hessian |
| Days, cold | The sort, and tails that nobody shares | The sort ends at 6.1 s. The tails of five phases add up to 4.5 s, and the mean worker compiles for 1.7 s | Let idle workers fetch a chunk from a slow one |
| Singly | The [work for each missing row](missing-row-work.md), a third pass for one order, and unshared tails | 5.6 s of computing and 3.5 s of waiting. Each pass had about 100 calls, so there were no second copies, probably because three such tables filled the memory | Several orders in the lanes of one vector |
| Analysts | Searches of 5.4 s that arrive every 4 s | Met on Zen 5, missed on Zen 3 | Nothing but a faster search |
| Complete | Not worked on, apart from the tails | 0.42 s of computing, and 0.16 s without a call | |
| Weekly | The [gap solver's](gap-solver.md) dense state | 27 s of computing | |

## Checks

Two models that wrote none of the code tested it on local clusters, with 1.1e6 to 1e7 rows. Both ended before the bound on memory and the row filter's last compilation fix.

| Check | Result |
|---|---|
| 803 fits against 4d5ce984 | Coefficients within 1.4e-7 and standard errors within 0.2%, with four exceptions. Two had another maximum. In the others the standard errors differed by up to 3%, and the oracle sided with the new ones |
| 123 plain fits against a separate Kalman filter | Log-likelihoods within 8e-10. Five fits' coefficients stayed 4e-6 to 4e-5 from its maximum, in the old code too, which may be the noise of its differences |
| 172 series with outliers or jumps beside gaps | **11 ended at another local maximum than before:** seven higher, and four lower, by up to 9,871. None was below a nested order |
| 442 repeats with concurrent users, writes, AVX2, and 40 kills and pauses | Equal bits |
| 39 fits during the rolling upgrade from 0.6.0, with one coordinator | The bits of 0.6.0 |
| Workers with heaps of 128 to 256 MB | Refused every fit with gaps. CI showed it too. After the bound, the tester's script completes at 128 and 192 MB |

The survey found two faults of regressions with `d = 2`, which 4d5ce984 has too. Both are [fixed](bugs/estimator/rounded-errors-of-integrated-regression.md), and `SurveyCommandTest` has their seeds.

## Wrong guesses

- I read the second run's compiler times, 10 to 14 s on a tenth of the workers, as rare fallbacks to the row filter. There were none in 50,000 evaluations. It was a [deoptimization loop](slow-roots-with-gaps.md) in a new scan of the mask, which no test showed.
- I expected the barriers to need new code. Once the sample kept the orders in step, [that code](search-rounds.md) gained nothing measurable.
