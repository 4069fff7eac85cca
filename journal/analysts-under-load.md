# Many analysts at once

## Questions for clusters

On one machine, all processes share the cores and the JIT compilers take them from each other, so a queue on a worker or a coordinator cannot be told from a busy host.

| Question | Workers |
|---|---|
| Since searches have drivers, what do 400 searches a minute wait for? What do a lost machine, a lost leader and a batch job add? | 24, with as many rows each as on the reference cluster |
| What remains at the size of the goals, and what does an upsert of a day take there? | 100 |

## What the first run showed

`bench analysts --scale 0.24` on 24 one-core workers and three four-core coordinators, with TLS. Each row is one run, in this order, and no request or check failed.

| p50 / p95, s | All | Largest series | Under 1e6 rows |
|---|---|---|---|
| The first 40 searches, in 30 s | 1.4 / 3.9 | 1.9 / 3.8 | 4.2 / 6.8 |
| 300 in 45 s | 3.0 / 28 | 26 / 30 | 1.6 / 12.6 |
| 24 in 24 s | 0.58 / 1.7 | 1.2 / 1.6 | 0.32 / 0.47 |
| The same beside `arima_fit_each` | 1.2 / 4.0 | 1.5 / 2.6 | 1.0 / 1.5 |
| The same beside `INSERT ... SELECT` of 1.5e8 rows | 1.3 / 3.5 | 2.2 / 2.6 | 1.4 / 2.3 |
| 50 in 50 s, while a worker and then the leader stop | 0.75 / 1.7 | 1.1 / 2.0 | 0.62 / 1.0 |

I had expected the coordinators to limit 400 searches a minute. The busiest used half of its cores. The workers finished 2.5 searches of the largest series a second, and 2.6 arrived.
The slowest were 95% busy and the fastest 60%, with three quarters of their samples in the pass.

The surprise was that the *shortest* series were slower than those of 3e7 rows, by up to 24 s. A short search was one task on a replica of its rows, so nearly each one met a worker that had never run the
optimizer. Its thread then waited for some 20 s of compilation, on a core that it shared with passes. A hundred workers would each pay that for a few searches of 50 ms.

## Where a short search runs

| Option | Outcome |
|---|---|
| Warm the optimizer up on every worker | Not built. It adds 10 to 20 s to each one-core start, and the search still takes one core, beside passes |
| The chunked path of longer series | Not built. Its eight round trips gave series of 1e6 to 3e7 rows 0.5 / 1.6 s under that load |
| On the leader while few run anywhere | On one machine, the first burst's p95 fell from 4.5 to 5.2 s to 3.3 to 3.8 s. But when 64 clients overflowed to the cold workers, the searches that waited for their compilers kept the count high. All later ones followed them, and took 8 to 11 s at the median, while the leader was idle |
| **On the leader, by its own load, if it has more cores than the workers** | Chosen. A worker sorts the rows and returns them encoded, for 3 ms. The leader computes on all but one of its cores, so its work is bounded |
| **Otherwise on the workers that have run the most** (`SlowStart`) | Chosen. A cold worker gets few searches at a time, and a light load compiles the optimizer in one process |

The slow first burst on one machine has the same cause: each process that meets the optimizer compiles it. In a profile of that burst, compilers had 45% of the coordinators' samples and 30% of the workers'.
A coordinator's warm-up also paused for every search, however many cores were idle.
Lowering the priority of computing threads would speed the compilers up, but any other program on the machine would then starve them. JDK 25's cache of method profiles needs linked classes, which [the Vector API prevents](jit-compilation.md#the-ahead-of-time-cache).

## On 100 workers

One run with the changes above, and with that release's faster passes and batch priority for large statements. [The measurements](release-0.6.0.md#forty-analysts) have the table.

| Goal, p95 | Result, s | What limits it |
|---|---|---|
| 2 s while a machine and the leader fail | 1.8 | Met, on 30 searches. The slowest, 2.9 s, was running when the leader was killed |
| 3 s at 400 a minute | 11.9 | Searches of the largest series end at 2.9 a second once they queue, and 2.6 arrive, so bursts drain slowly. Eight run at once, for 2.7 s each. The median worker was 36% idle and the busiest 14%, and the table's driver used 2.6 of its 4 cores |
| 0.3 s for short series then | 0.9, and 0.3 at the median | The longer half of that class takes the chunked path through busy workers, in up to 1.6 s. The rest took 0.13 to 0.79 s, against 0.15 s at a low rate. Their rows also come from busy workers; that wait was not profiled |
| 2 s beside `arima_fit_each` / `INSERT ... SELECT` | 4.3 / 2.8 | On 3e9 rows, 2.0 / 1.6. Every slower search was on one series of 3e8 rows whose over-differenced orders take up to eleven passes, and 2 s without any other work |

Those orders are also the tail of the first window, at 5 to 9 s, probably while the workers compile the compensated kernel. Two things were not tried. A limit above 96 fits for a table would use the idle time and share more of each scan.
Concurrent searches of one snapshot could share the fits of equal orders, but with eight random searches that is at most 45% of them, and much less while the table is written. [A later entry](scan-queue.md#the-burst) raised that limit.

## On one machine

| Idle 32 cores | With every short search on a replica, three runs | Now, two runs |
|---|---|---|
| The first burst, p95 | 4.5 to 5.2 s | 2.7 to 4.0 s |
| With a worker and the leader killed, p95 | 1.3 to 1.8 s | 1.0 to 1.1 s |
| 64 clients: the first step / after about 16 s, searches a second | 133 to 147 / 311 to 335 | 42 / 321 to 354 |

**The first step got worse.** The benchmark's 40 untimed searches used to warm the workers up. Now the leader runs them, and the first searches that overflow wait up to 7 s for a worker's compiler.
The goal of 500 a second is missed. The rate was still rising when the runs ended. Compiled, a search takes about 25 ms on a busy machine, half of it the end state, and 11 ms on the three coordinators.

One commit takes 8.5 to 9.3 ms, against a goal of 8. In a wall-clock profile, the block's three replicas and the record each had 45% of it. Creating the file was half of the processor time of a worker's write.

## The end state

`Forecaster.computeEndState` was 45% of a worker's samples at 265 short searches a second. [An earlier attempt](drivers.md#the-end-state) with the Vector API had gained nothing, since the loop was bound by its two loads and two stores for each step.

| Change, with the same bits | Twelve orders on a busy machine, ms |
|---|---|
| Before | 28 to 30 |
| Four steps for each load and store; the sampled errors are computed apart. The period's phase totals in vectors | 18 to 20 |
| The forecasts' biases in vectors; no division in the Kalman filter's ring; one mean square for each bin | 15.5 |
| Collecting only the quantiles' buckets | No gain. Dropped |

The rest is flat: a fifth each for the steps and the quantiles, and a seventh for the residuals.
