# The warm pass

## Problem

A profile of release 0.5.2 put a worker's pass of twelve orders over 3e7 rows at 308 ms, against a floor of about 90: loops 132, reading and differencing 42, lane
setup 27, gRPC 17 and scheduling 18. The starts took another 72 ms on the driver.

## Skipping the pass: rejected

If a start is an exact minimum of the summary, the summary already has the coefficients, the SSE and the Hessian. A prototype ended such fits without reading a row.

| Search of 1.5e8 rows on five one-core workers | With the pass, s | Without, s |
|---|---|---|
| Warm | 0.41 | 0.126 |
| Seasonal | 2.3 | 0.35 |
| Over-differenced | 0.65 | 0.17 |
| Four times the workers' memory | 1.5 | 0.15 |

All 72 orders qualified on one feeder series. Their coefficients were identical, and their log-likelihoods within 2e-13. So it is 3.3 times faster, and was still rejected.
The lagged iteration over the rows is the method that the database promises, and it is the only check of the summary that shares no arithmetic with it: a stale or wrongly merged
summary would become a published model. The prototype also had no last residuals for the forecasts. Caching a series' explorations (0.17 to 0.096 s on 5e4 rows) was
rejected too, since it nearly caches the model.

## Packed decimals

Readings have few decimals, so a chunk keeps `n` for `(origin + n) / 10^k` in 32 bits. The table has the ms for 3e7 rows on one thread of a shared machine, the best of 12.

| Representation | Choosing it | Writing | Reading all lanes |
|---|---|---|---|
| Doubles | 0.4 | 40 | 14 |
| Integers, copied to an array and decoded by a loop that C2 was to vectorize | 47 | 49 | 20 |
| The same with the Vector API | 15 | 27 | 13 to 21 |
| **Vector loads straight from the segment** | 15 | 25 | 6.3 to 7.8 |

- **The first two were slower than doubles,** although they read half the bytes. The copy and the conversion each waited for the other.
- **No division.** `fma(n, high, n low)` with a double-double reciprocal is rounded like the quotient. The writer checks every value with the reader's formula anyway.
- **One loop for both kinds of column** made strided reads of doubles six times slower once both had run. They have a method each.
- **Exceptions came later.** One filled row or one `-0.0` had kept a whole chunk in doubles, which is every chunk of a series with gaps. They are now a sorted list beside the integers.

The coordinators still plan with 8 bytes a row, so the freed memory holds more second copies and more series, but does not admit a longer one.

## What is left in the pass

With packed chunks, a worker's samples for `(1..4,1,1..3)` were: generated loops 62%, decoding 8%, differencing 2%, seeds 4%, the code between tiles 6%, other work
for each chunk 5%, and the scheduler, gRPC and the JVM's threads 12%. These orders take 168 multiply-adds a row, or 10.5 cycles with two 512-bit units.

Without the cluster, one thread took 3.8 ns a row for `(0..3,1,0..2)` and 4.7 for `(1..4,1,1..3)`, against floors of 2.1 and 3.5 with one read. Limited to AVX2 it took 7.8 and 12.5, and
tiles of 256 steps instead of 512 were 2 to 11% slower. A 32-core machine of that speed needed 0.5 to 0.7 s and 0.9 to 1.1 s for 1e9 rows. Its host was overloaded, and the one run of the earlier code that finished (0.59 and 0.86 s) shows no gain from packing there.

- **Fusing the reading into the loops was not built.** The twelve orders already share each tile of 256 steps in the first-level cache. Decoding in every loop would repeat it twelve times.
- **Commuting the filters** (`e = phi(B) (x / theta(B))`) would save `q` of `2p + 4q + 1` operations, 14% here. It changes the states that seeding, prediction and the rounding check reason about, and was not tried.

## Sharing passes between searches

Reading is a tenth of a pass, so two searches that merely read a chunk together gain at most 5%. But there are only 72 ordinary plain orders, and a start is a function of the rows and the order. So
concurrent searches of a series often send the same task, bit for bit.

| Design | Verdict |
|---|---|
| Run a series' passes one after another, and merge those that wait | Not built. A short search would wait for a seasonal one, and workers could no longer share their time between users |
| Keep each chunk's results on the worker for a while | Rejected: a fit would end without a pass |
| **Join an equal task in a running pass** | Chosen. Nothing waits that did not wait before, and nothing is kept |

A joined pass runs in its own user's queue. So only passes of light tasks are shared, and with another user only while that queue holds at most two.
Eight equal searches at once on 3e7 rows took 260 ms of the workers' CPU, and one alone 190 to 250. Searches gain only in the orders that they have in common.

## Not done

- **The starts** take about 70 ms of CPU for twelve orders, on up to eight threads. Their profile is flat: `Jet`'s arithmetic is a third, and nothing else exceeds 6%. Fewer runs would change which minimum a fit finds.
- **Sharing a slow group's end beyond its three replicas.** A fourth worker has no copy of the chunk. Sending 4 MB costs the slow worker about as much as the 4 to 5 ms of computing it, so only copies made in advance could help. Packing has freed the memory for those.
