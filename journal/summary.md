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
per row than the few passes that it would save, and its merge nodes have 128 KB.

Choosing the starts of `(0..3,1,0..2)` takes 24 to 88 ms in all once compiled, and 450 ms the first time. The double-seasonal
order takes 0.4 to 1.2 s on a load-shaped series; it took 1.8 to 2.1 s with eight starts on all lags.
