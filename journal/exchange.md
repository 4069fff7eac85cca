# The exchange on unequal machines

## Problem

Clustering 3e9 shuffled full-precision rows on 100 one-core workers moves 226 MB into and out of each. With the first version,
the sort alone took 29.5 s of a 41 s search. The goal for the whole search was 7 s.

## Method

One cluster of virtual machines, with TLS. Its machines differed by a factor of four, and it was slower than the one of
[scaling.md](scaling.md). Each thread's processor time was sampled every second on a few workers, and async-profiler ran on one.
A load takes about three minutes, so most runs restarted every process on hard links to one unclustered load. That leaves the heap small,
and the slowest machines still warming up. **Every row below is one run,** and changes were added together, so only large
differences mean anything.

## The floor

| Cost for each worker | Seconds |
|---|---|
| The network tunnel, and time stolen by the host while it sends | 3.1 |
| Slicing, sorting and encoding, with the page faults of the mapped blocks | 2.4 |
| Writing the sorted blocks | 0.7 |
| gRPC's event loop, with TLS | 1.7 |
| Virtual threads of the calls | 1.0 |
| C1 and C2 | 1.6 |

These are from a fast machine in the 14.8 s run. The first three alone are 6.2 s, so 7 s was out of reach here with any transport.
The first touch of memory costs 4 to 5 ms for each MB: a buffered write of 240 MiB took 1.3 s on new pages and 0.3 s on reused ones.

## Results

| Version | Start | Sort, s | Search, s |
|---|---|---|---|
| Release 0.2.0, which sorts into chunks only | Restart | | 52 |
| First clustering | Restart | 29.5 | 41 |
| Keep Guava, protobuf and `java.util.concurrent` in C1 code | Restart | About 25 | |
| Avoid slow sources, a queue for sending, batches by speed, warm up the sort | Restart | 19.6 | 32 |
| Join small sources, connect during the warm-up | Restart | 21.1 | 35 |
| The same, with workers started in random order | Load | 14.8 | 28 |
| Buffers in the budget, exact reads | Restart | 21.9 | 41 |
| Hedge by the geometric mean, hold back the replicas; new chunk placement and kernels | Load | 17.5 | 26 |

The load took 184 s in 0.2.0 and 156 s at the end, with another start order and two more coefficients. In between it took 216 s, when the generator's groups were halved to fit the
memory budget and it computed the series twice. It now takes the user's free share.

| Feeders, final version | Sort, s | Search, s |
|---|---|---|
| First table after the processes start | 10.9 | 36.9 |
| Second table, beside 37 searches on a short series | 6.2 | 15.1 |
| Third table | 4.9 | 8.2 |

The short searches had a median of 0.14 s and a maximum of 0.37 s. The three tables are alike, so the difference is mostly
compilation. Slow machines had been seen compiling kernels 90 s after their start.

## What mattered

- **The slowest source.** A batch needs a slice from every group of replicas, so fast machines were idle a third of the time. The slow ones gave
  a sixth of their core to slicing, and the rest to their own batches and the compilers. `SourceSelector` moves readers to other
  replicas, and `BatchSizer` stops a slow machine from holding batches at the end. Workers now sort 8 to 59 ranges each.
- **Start order.** Ids follow registration, and placement groups follow ids. Machines that start together register in order of speed,
  so the slowest formed one group, whose blocks had no fast replica.
- **Calls, not bytes.** The design assumed 33 sources. There were 74 to 94, because a load replaces a straggling replica by a spare.
  Most had under four blocks, and now join a larger source's call. With the early connections, that cut the wait for the first
  batches from 4 s to 3 s, and cut the event loop's time by about a third. The sort was no faster while the slow group paced it.
- **Replicas.** Even at 4 MiB/s, copying took about a fifth of each core while the search built its chunks. The time after the sort fell from
  11.8 s to 7.4 s with the delay, but chunk placement and the kernels changed in the same step.

## Exact reads

Before a worker slices a block, it calls `MemorySegment.load()` on the pages of the batch. That is one `madvise` for each column,
which reads those pages and no read-ahead window. With 1e9 rows on 10 workers, each stores 2.3 GB and has 0.8 GB of page cache. The device's
read-ahead stayed at 2.5 MB.

| Version | Sort, s | Search, s | Read from disk |
|---|---|---|---|
| Earlier cluster ([scaling.md](scaling.md)) | | 245 | 70 to 220 GB on most workers |
| Exact reads | 36 | 56 | 3.7 GB since boot, on one worker |
| A second load, on a later build | 21 | 34 | |

In the first run the search gave up on the sort after its wait timeout of 30 s, and started an exchange of its own. The timeout now
restarts whenever a range is sorted. The second sort ended within 30 s, so it did not test that change. The goal was 25 s.

## Memory

The buffer pool was a tenth of the heap beside the budget, for good. It is now a cache within the budget, and is dropped with the
threads' scratch memory after 2 to 4 s without use. A receiver waits for memory before it calls anyone. A sender is only charged, so no
cycle of waits can form. The price: after a restart the heap grows during the exchange, and collection took 1.7 s instead of about 0.7 s.
After a load it took under 0.1 s.

## Not built in that round

The first two were built later; see [the second attempt](cold-sort.md).

- **A bulk path beside gRPC.** BoringSSL and the socket calls were a fifth of the event loop, and the rest was spread over hundreds of
  methods that run for each call. Waiting and compilation were larger, so they came first.
- **Relays that fetch once for their row.**
- **The JDK's ahead-of-time cache.** With `--add-modules=jdk.incubator.vector`, JDK 25 wrote a cache with no module graph and no linked
  classes. It holds no compiled code either, and compilation is the cost. It was not timed, and the synthetic warm-up stays, at 60 rounds
  instead of 250.
- **Direct I/O.** A direct write of 240 MiB took 0.2 s, but the search reads the blocks at once and would touch the pages then.
