# The warm search on 100 machines and on one

## Problem

A warm search of 3e9 rows took 1.05 s on the reference cluster, against a goal of 0.3 s (0.5 s at p95). One of 1e9 rows took 0.6 to 1.1 s on 32 cores, against 0.3 s.
**Both goals are still missed.** On these machines the multiply-adds alone take most of that time.

Processes on one machine have equal speeds and no network. So the question for the cluster was how the time divides between the driver's work for 5,000 chunks, the
messages and the slowest machines, and afterwards whether the changes hold there.

## Method

Temporary timers logged each stage, request and chunk. Each start of the cluster loaded the same feeder table, searched it cold, waited 30 s, and ran the same 60 lists
of twelve random orders at psql. **Each start had other hosts**: Zen 4 in the first and third, and Zen 5 in the second, which has twice the multiply-add rate. So the totals of different starts measure the changes only roughly.
The 240 models of the 20 lists that were compared had the same bits in all starts.

| Floor | Zen 3, AVX2 | Zen 4 | Zen 5 |
|---|---|---|---|
| ns for a multiply-add of 8 lanes, on an otherwise idle core | 0.31, measured | 0.31, from its 256-bit units | 0.16, measured |
| The same with all 32 virtual cores busy | 0.45 | | |
| Twelve random orders (147 a row) on a worker's 3e7 rows, ms | | 170 | 88 |
| `(1..4,1,1..3)` (168 a row) on 1e9 rows and 32 cores, ms | 295 | | |

## Timeline

Medians in ms, at the coordinator that has the client. The cluster's column is the second start, for the searches after the twentieth that ran one pass.

| Stage | 100 Zen 5 workers, 3e9 rows | 32 Zen 3 cores, 1e9 rows, `(1..4,1,1..3)` |
|---|---|---|
| Submit, until the driver begins | 19 | 32 |
| Open: plan, chunks and their descriptions | 15 | 19 |
| Starts, and the last prediction of states | 64 | 37 |
| Place the chunks, and send the last request | 27 | 3 |
| The mean worker computes | 210 | 585 |
| The messages, and waiting for the slowest workers | 100 | 100 |
| Boundary check and end states | 15 | 18 |
| Commit, and wake the client's session | 17 | 19 |
| Total; psql adds 25, or 100 with its start and login | 489 | 848 |

On Zen 4, the mean worker computed for 400 ms. Its samples were 60% generated loops, which ran at about 0.5 ns a multiply-add, 7% decoding, 5% differencing, 4% the code between tiles,
10% seeds and other work for each chunk, and 3% the compiler. No other method had more than 1%. The hosts stole 3 to 15% of the busy time of the four workers that I checked. In an average pass, two chunks stalled for over 100 ms and five for over 60.

## Changes

None changes a bit.

| Change | Evidence, and its own gain |
|---|---|
| The [preload](preloading.md#the-statistics-of-all-common-orders) computes what all common orders read | The first two warm searches had taken 1.6 and 3.2 s. None of 70 now waited for a statistic |
| It also runs their first passes | The slowest of the first 20 searches fell from 2.7 to 1.4 times the slowest of the same lists later. Their median stayed 30% above the later one, with many chunks that took 30 ms longer |
| A scan waits for the summaries that other fits of its search need | After a correction, the scan had delayed the update of a summary, and the late fits ran a second pass: 1.4 and 1.6 s in two of three searches, against 0.9 s warm. It is now one pass: 0.62 to 0.74 s, against 0.53 s. If an order needs the third level, whose update took 0.7 to 1 s on Zen 4, the whole scan now follows that |
| A scan waits up to five times as long while other searches occupy the workers | Under 400 searches a minute, reading the rows took 46% of the loops' time, against 21% in one pass. Not timed afterwards |
| A scan of several chunks waits 8 ms longer | A search of 2e7 rows ran 3 or 4 passes instead of 5 to 8. Its time did not change measurably |
| A small table [joins a compiled driver](drivers.md#a-second-table-on-an-idle-cluster) | With the other changes of the release, after searches of 3e8 rows: 0.22 to 0.25 s warm and 0.39 to 0.49 s cold, in three runs. After 1e9 rows they had been 0.27 to 0.32 and 0.86 to 1.04 s. The release with one driver takes 0.21 to 0.22 and 0.40 to 0.45 s |
| First requests read histories from the workers' second copies | The driver sent 5.8 MB for a search instead of 6.8, and its last request 18 ms after the pass began instead of 27, on other hosts |
| On AVX2, the loops read the input's lags from the tile, and fewer are split | Below |

**AVX2.** The main loop subtracted the mean, even one of 0, and kept the centered lags in registers. With 16 of them, that forced splits, or spilled a filter's state. These are ns for a step of 8 lanes on one Zen 3 core:

| p | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| q = 1, before / after | 3.0 / 3.6 | 5.1 / 3.7 | 5.8 / 4.1 | 7.2 / 5.2 | 7.5 / 7.3 |
| q = 2 | 5.9 / 5.8 | 7.8 / 5.8 | 7.8 / 6.6 | 11.1 / 7.9 | 10.8 / 10.6 |
| q = 3 | 9.7 / 5.8 | 11.0 / 7.0 | 11.4 / 9.1 | 10.6 / 10.2 | 11.2 / 11.3 |

With all cores busy, a chunk of `(1..4,1,1..3)` fell from 12.3 to 10.4 ms. An order with a mean now has a loop of its own for it. C2 still spills sums before weights, and a spilled sum's
store and reload then bound the loop.

## What failed

| Idea | Outcome |
|---|---|
| Weights as memory operands, with a store that stops C2 from hoisting them | Up to twice as slow on AVX2 |
| No unrolling, or more; no sum of the residuals without a mean | Up to 70% slower, or no change |
| Windows aligned to cache lines, with `-XX:ObjectAlignmentInBytes=64` | 1% for plain orders and 0 to 7% for seasonal ones, within the noise |
| The innovations form `e = x - (phi + theta) u`, with the filter `u` of the AR derivatives. It saves `min(p, q)` multiply-adds and keeps the state's layout | A prototype gained 7 to 10% for `(1..4,1,1..3)` on AVX-512, and nothing on AVX2 or for random orders. With `d = 0`, the boundary mismatch rose from 1e-15 to 6e-12, above the tolerance |
| Recovering the AR derivatives from lagged products, by the Bezout identity of `phi` and `theta` | On paper: it saves a filter of `q` terms, and needs `q` more products |
| A pass that computes only SSE, in 5 of 12 multiply-adds | Not built: the rows would no longer show that the Newton step is negligible |
| A first pass for the orders whose starts are ready | On paper: it gains 50 ms, and a second read and set of messages cost as much |
| Starting a preload 0.5 s after a search | No measurable gain, and it made [a race](preloading.md#a-preload-of-an-outdated-snapshot) likelier. Reverted |
| Hedging a late continuation at once | The last reply came 8 ms after the one before at the median, and the last five within 28 ms |

**Other ways to share the end of a pass.** The chunk times of 34 passes on Zen 4 were replayed offline, scaled to a median of 5 ms, with 3 ms a message. The mean worker needed 295 ms, and the real passes took 468 ms on that scale.

| Policy, ms at the median | Within replica groups | Shares by speed across groups | Second copies on four workers of other groups |
|---|---|---|---|
| No sharing | 672 | | 604 |
| Shrinking pieces, and duplicates of late ones | 483 | 446 | 425 |
| Progress reports after each chunk, and stealing | 457 | 420 | 415 |

So [preemption](preemption.md) is already as good as these within a group. Copies across groups would gain a tenth of the pass, and move each chunk over the network after every write. They were not built.

## Result

| Reference cluster, seconds at psql | Before, Zen 4 | After, Zen 4 | Zen 5, without the preload's passes and the held histories |
|---|---|---|---|
| The first 20 warm searches: p50 / p95 / maximum | 1.03 / 1.64 / 3.17 | 0.98 / 1.35 / 1.37 | 0.70 / 0.93 / 1.89 |
| The same lists as searches 41 to 60 | 0.88 / 1.18 / 1.18 | 0.75 / 0.98 / 1.01 | 0.53 / 0.69 / 0.71 |

| 32 Zen 3 cores, three alternating runs, seconds | Before | After |
|---|---|---|
| 1e9 rows: `(1..4,1,1..3)` | 1.06 to 1.18 | 0.88 to 0.98 |
| `(2..5,1,0..2)` | 0.79 to 0.98 | 0.76 to 0.93 |
| `(0..2,1,0..3)` | 0.68 to 0.77 | 0.57 to 0.69 |

## What limits each goal

**Reference cluster.** The multiply-adds take 88 ms on Zen 5 and 170 ms on Zen 4, and the mean worker takes 2.4 times that: it shares its core with the host's other guests, and 40% of its samples
are outside the loops, in many small parts. The slowest workers add half again. That pass alone exceeds the goal. The driver adds 160 ms, of which the starts are the largest part: they are bound by
its four cores, and allocate about 300 MB. The p95 comes from two of the 72 orders on this series. `(5,0,2)` needs the rows' Hessian, which adds 40% to a pass, and `(4,2,3)` a pass for its states, which adds 110 to 170 ms.

**One machine.** With all cores busy, the floor of the pass is the whole goal. The loops take 1.4 times their floor on an idle core, and about a quarter of the pass is outside them. The other stages
add 0.13 s, and psql's start and login 0.1 s. A machine with 512-bit units has half that floor, and was not available idle.
