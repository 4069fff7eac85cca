# The lagged-product summary

**Problem.** Newton from zero takes 10 to 30 evaluations, each a cluster round trip and a scan. Lagged products determine the
SSE up to truncation, so most of that work can be done without the rows.

**Edge terms.** The SSE is a Toeplitz form in the products plus terms from the first and last rows. Instead of deriving
those terms and their Hessian, the code runs the ordinary recurrence on the two ends, concatenated, and subtracts that short
series' products. It matches the rows to 1e-12 in SSE and 1e-10 in the derivatives, with seasons and a mean.

**Truncation.** The AR filter is applied to the products exactly, and the MA part is tapered smoothly. The usable region is a
disc of MA roots, which a scaled transform turns into a box. Each evaluation takes the fewest lags that its roots need.

All times are CPU time on a shared 32-core machine at a load of 30 to 40, and repeat only within a factor of two.

| Summary of one chunk of 2^20 rows | ns/row, 512 lags | 1,024 | 16,384 |
|---|---|---|---|
| Batched FFT on a copy in row order | 16-30 | | 29-36 |
| **Batched FFT straight from the interleaved lanes** | 8.3-8.6 | 5.4-10 | 13-35 |
| The same with aligned native buffers | | 7-14 | 14-30 |

The guess that unaligned heap stores were the limit was not confirmed, so the heap arrays stayed. The first chunk costs
300 ms while the Vector API is interpreted, so the worker's warm-up runs these loops. Direct sums need one multiply-add per
lag and row, at least 64 cycles for 1,024 lags; they serve only chunks of up to 512 rows.

| Steps on 1e7 rows | 512 lags | 1,024 lags and the greedy starts |
|---|---|---|
| Load-shaped, stationary noise, `(2..3,1,1..2)` | 18 | 12 |
| Load-shaped, integrated noise, `(2..3,1,2)` | 2 | 0 |

Escalating to 16,384 lags for near-unit roots was rejected on these figures, without building it: that summary costs more
per row than the few passes that it would save, and its merge nodes have 128 KB. That guess was wrong for real load, whose roots
are slower: the [levels](starting-rule.md) and the [modal form](modal-form.md) replaced it.

Choosing the starts of `(0..3,1,0..2)` takes 24 to 88 ms in all once compiled, and 450 ms the first time. The double-seasonal
order takes 0.4 to 1.2 s on a load-shaped series; it took 1.8 to 2.1 s with eight starts on all lags.

That held for simulated series only. Real load needs the longer levels ([modal-form.md](modal-form.md)).

## Transport

**Problem.** 3e9 rows are 5,030 tiles on 100 workers, behind a coordinator link of about 100 MB/s. A worker's 50 tiles are
about six aligned nodes of the merge tree, and every write sent them all again. The bytes below are computed from the message
sizes, for one differencing; they were not timed on 100 machines.

| On the coordinator's link | Before | First build | After an append | Change |
|---|---|---|---|---|
| Filter energies | 26 MB | 4 MB | 7 KB | They merge along the tree, with their powers of `r` |
| Products, 2^14 lags | 79 MB | 19 MB | 131 KB | Fixed-point sums |
| Products, 2^18 lags | 1,260 MB | 300 MB | 2 MB | Fixed-point sums |
| Histories, 2^14 lags | 26 to 39 MB | 0 | 0 | Read from the neighboring worker |
| Histories, 2^18 lags | 420 to 630 MB | 0 | 0 | The same |

| Option | Verdict |
|---|---|
| Round to a grid within a double's 53 bits | Rejected on paper: 5,030 roundings add an error of 1e-14 of the energy, ten times what the start assumes |
| **62-bit integers, scaled by the first level's energy** | Chosen. The error is 4e-17. A double-seasonal order now builds the first level too, at 7.5 ns a row |
| Subtract a changed tile's old products | Rejected. The old tile may be gone, and its 2^18 products are half its own size |
| **Cache the sums of segments of 128 tiles** | Chosen. It serves the floating-point first level and the energies too. It adds 43 vectors to the 100 of a first build |
| Reduce among the workers | Not built at first, because the relay's tree needs its own hedging. That was a mistake: see [summary-reduction.md](summary-reduction.md) |
| Derive one more difference from a summary | Not built. It loses the ratio of the two energies in precision, and a first level costs 0.2 s |

A correction in the middle recomputes one segment. Workers cache each tile's products up to 2^14 lags, so that is cheap there;
at 2^18 lags it takes 50 tiles' transforms on each of three or four workers. A tile of 596,000 rows takes 4.5, 11 and 28 ms of CPU at the
three levels, which is 0.2, 0.6 and 1.4 s a worker. The link cost more than that, so the transforms were left alone until
the [reduction](summary-reduction.md), which also replaced the segments for the two long levels.

At psql, with three worker processes and 3e7 rows of feeders on a shared machine, in seconds:

| Orders | Warm | After an append | After a correction |
|---|---|---|---|
| `(2..3,0..2,1..2)` | 0.17 to 0.19 | 0.31 to 0.40 | 0.39 |
| `(2,0,1)(1,0,1)[48](0,1,1)[336]` | 0.40 to 0.57 | 0.84 | |

With one of the three workers paused, the first search of the second order took 9.8 s and gave the usual result.

## Long seasonal lags

**Problem.** The start of `(2,0,1)(1,0,1)[48](0,1,1)[336]` took 3.4 s of CPU on 5e6 rows of feeders. Its weekly MA
coefficient is -0.94, so it needs 2^18 lags. An evaluation made about fifty passes over twice that many values, and all
seven nested orders were refined as well.

- The weekly factor is folded into the products in one pass, which leaves a form of a few thousand lags.
- Exploring runs omit the edge terms, whose recurrence is then the largest cost.
- A nested order whose best run is worse by more than those terms can be is not refined.
- The shifted sums are vectorized by hand, and decayed responses are flushed before they become subnormal.

These were measured together, not one by one. On 3e7 rows, the twelve orders `(1..3,0..1,1..2)` with those seasons took 34 s
of CPU before, compilation and summaries included. They take 8.3 s in the same conditions and 2.8 s warm, and the order above
0.3 s alone. Eleven reach the same minimum, and one a lower one.

At first four of them were not exact, because -0.941 decays by 47 over the lags and the plain form asks for 48. Two larger
ones then iterated their nested orders on the rows. The fold's taper now covers only the last eighth of the lags, which reaches
-0.965, and on 4e6 rows none of the twelve takes a step on the rows. One SSE differed from the plain form's by 1e-10. The guess
was the remaining order's truncation, but half as many lags again changed nothing, so they were taken out.

## Very high orders

`(64,1,64)` on vic_elec is held whole, and its roots are too near the circle for the products, so every evaluation reads rows.

| Variant | CPU |
|---|---|
| The chain of nested orders, three fixed points each | Stopped at 280 s; 50 s of CPU until `(64,1,32)` |
| One run, from `(64,1,0)` | 41 s, 85% of it in the recurrence's Hessian |
| **The same, with each Hessian element from its diagonal neighbor** | 4.1 s, and the same SSE to 15 digits |

The single run ends 19% below the chain's `(64,1,32)`. It was not compared with other starts of the full order.
