# The cold and the restarted search

This supersedes the batch sizes of [the exchange](exchange.md), and the relay threshold of [scaling](scaling.md).

## Problem

On one machine, a worker spends 2.5 s on its 3e7 feeder rows in a cold search, and 3.6 s at full precision. The reference cluster took 17
and 41 s, and 6.2 s at 30 s after a restart. The goals were 5, 12 and 1.5 s. **All three were missed on 100 workers**, by 1.9 s, by more than 7 s and by 0.5 s, and again in [a second](#second-attempt) and [a third attempt](#third-attempt).

## Questions for clusters

Processes on one machine share a page cache and a loopback device, and the host already backs their memory.

| Question | Workers |
|---|---|
| How does the time divide between the network, the disks, the first touch of pages, the compiler and slow machines? | 24 |
| Those took half as long as the reference cluster. What grows with its size: the calls, the slowest machine, or the leader's work? | 100 |
| Do relays still pay at their threshold? The calls of a direct sort grow with the cluster, and a relay's bytes do not | 250 |
| What remains at the size of the goals? | 100 |

## Method

One-core virtual machines with TLS, one four-core coordinator, 3e7 shuffled rows a worker, and the orders `(0..3,1,0..2)`. The load began 30 to 40 s after
the start. A temporary interceptor logged the leader's calls, each machine sampled `/proc` five times a second, and async-profiler ran on the leader and, in most runs, on a few workers.
**Each figure is one run, on its own set of machines.** The same load took from 34 to 75 s on them, so the counts and the shares of time are better evidence than the totals.
All versions gave the same sum of log-likelihoods for a table, to the 15 digits that were printed.

## Where the time went

| Seconds of the mean worker during the sort, before | 24, feeders | 100, feeders | 100, full precision |
|---|---|---|---|
| Java, user | 1.8 | 4.0 | 7.7 |
| Java, kernel | 0.6 | 0.8 | 1.9 |
| Other processes, mostly the network tunnel; time stolen by the host | 1.1 | 2.5 | 8.2 |
| Waiting for the disk | 0.01 | 0.03 | 0.08 |
| Idle | 0.8 | 3.4 | 6.5 |
| The whole search | 6.9 | 13.3 | 31.4 |

I had expected the bytes and the disks. It was the calls: the same rows cost twice the user time on 100 workers. And over both sorts a worker made 700 fetches
through gRPC, which a sort does not use. They were **second copies**. The balancer saw the chunks that were built during the sort, and had standbys build
them again from the unsorted blocks, one at a time, each with a call to every source: 531 chunks of feeders, and 1,417 at full precision until the search ended.

| Floor, measured on those machines | Seconds |
|---|---|
| 64 MiB out and in through the tunnel, processor time. Writes of 60 KB, 64 KiB and 1 MiB cost the same | 0.3 to 1.0 |
| First touch of 256 MiB in huge pages / in small pages that the host still backs | 0.4 to 1.1 / 0.12 to 0.25 |
| Writing 256 MiB with `fsync`: buffered / direct | 0.5 to 1.3 / 0.1 to 0.3 |

## Changes

| Change | Its own effect |
|---|---|
| No second copies until the sort is committed | Builds beyond one a chunk fell from 531 to none, and gRPC from 780 to 40 ms of a worker |
| Batches by stored bytes, with at least 256 KiB a source | 943 batches became 415, and 486 with smaller first ones |
| A source skips the blocks without a row in the batch | With the two above, slicing fell from 930 to 290 ms |
| The warm-up makes 1,000 bulk calls, and a search's first requests | With fewer calls, compilation in the sort fell from 950 to 230 ms. The barrier of descriptions fell from 130 to 46 ms at the median |
| Descriptions and first levels during the sort | The first level's barrier fell from 0.7 to 1.3 s to 0.25 s, and its median call from 410 to 49 ms. The sort absorbs that work |
| The coordinator's warm-up also completes its fits | From the last pass to the reply, 0.5 to 0.7 s became 0.26 s, together with cheaper commits |
| On one core, the kernels are compiled first | On 24 workers, that warm-up was unfinished 30 s after a restart, and now ended after 20 s on the worker that I checked |
| Blocks are copied over the bulk transport | Not timed alone. It is off the search's path |

Larger batches first made the shares uneven: a worker that finished one batch early counted as far faster, and took up to 98 ranges of a mean of 50. The passes
then waited for it. A helper now takes only what lets both finish together, and the assumption of average speed weighs a whole share. With first batches of a fifth of a share, one slow
machine ended the sort 1.9 s after the others; they are now an eighth.

The early sums are discarded. A worker caches a first level under its chunk, center and history, so a wrong guess costs time and never a bit. Chunks with gaps are left out, since the search reads views of them.

Changing the batches also changed the seeded simulations' histories, which found three older faults: a lone read was hedged only after 0.4 s although
a pass had found its worker paused; repair could use the disk reserve for a third copy; and deleted duplicates could hide a range's added rows from clustering.

## Relays

| Seconds | Direct | Relays |
|---|---|---|
| 100 workers, 3e9 rows: sort / a worker's processor time in it | 5.6 / 4.3 | 8.3 / 5.9 |
| 250 workers, 1e10 rows: the same | 7.5 / 6.1 | 11.4 / 8.7 |
| Its whole search | 12.2 | 16.0 |

The relays ran second, on warmer workers. The threshold is now 512. That is an extrapolation: twice the calls should cost less than the relays' 4 s, and
511 peers take 120 MB of buffers. Nothing ran between 251 and 993 workers.

## Result

The later figures include the other changes to passes, commits and drivers of the same release.

| Seconds | Before | After |
|---|---|---|
| 100 workers, feeders | 13.3 | 6.9 |
| 100 workers, full precision | 31.4, of which the sort 23.4 | Stopped at the end of the cluster's time: 85% of the ranges were sorted after 18 s |
| 100 workers, 30 s after a restart | 6.2 in release 0.4.0 | 2.0 |
| 24 workers: feeders / full precision / restart | 6.9 / 20.2 / 2.3 | 4.4 / 10.2 / 1.5 |

On one 32-core machine with four workers and 1e9 feeder rows, three alternating runs took 5.1, 7.1 and 7.3 s before, and 4.7, 4.8 and 5.2 s after. The goal of 2.5 s is missed.

With five workers on one machine, a search whose worker was killed 0.7 s after its start, and one whose worker was paused for 6 s, gave the same sum as without a fault.

## What limits each goal

**Feeders.** The sort takes 4.2 s, with workers busy for 3.5 s, of which 1.4 s are the tunnel and stolen time. The leader takes 1.0 s before it, in code that runs
for the first time: the SQL statement, the count and the placement. In a later search that was 0.4 s. The last builds and the reads of histories take 0.55 s, the first level 0.25, the pass 0.5 and the end 0.3.

**One machine.** All processes compute for 86 s, which is 2.7 s on 32 cores, and the first 0.9 s precede the sort. A worker's 18 s are building 3.1, the first level 2.8, the pass 2.7, slicing 2.1,
concatenation 2.0, compilers 1.8 and writing 1.1. Here, unlike on a cluster, building chunks from the sorter's output or straight from a local block would pay.

**Full precision.** The tunnel and stolen time are 6 s of the mean worker, and Java 7 s. But the median worker is a third idle. Each machine sends about the same
230 MB, however slow it is, and six were saturated throughout while they sorted 6 to 16 ranges. Every batch waits for them. A reader avoids a source only after its own slow call, and forgets that after 10 s.
The leader knows the slow machines from their batches, and could order the replicas for all readers; that was not built.

**Restart.** The preload has built every chunk and summary after 23 s. The search then spends 1.0 s on the coordinator before its first call, and 0.85 s in the pass. On 24 workers, two thirds of that
first part were the TLS handshake and the planning of the process's first statement.

## Not built

| Idea | Why |
|---|---|
| Summaries on disk | They are 0.7 s of the 24 s that a worker computes in the 30 s after a restart. Compilers take 11 s, the warm-up 3.6 and class loading 2. The preload ends before the search, which would gain nothing |
| Chunks from the sorter's output | All building, with the interleaving that would remain, is 0.25 s of a worker's sort, in either shape. On one machine it is a sixth of the time, and the next thing to try |
| Not waiting for `fsync` | Workers waited 0.02 to 0.13 s for their disks |
| Direct writes of sorted blocks | Up to 0.4 s at full precision, but only with the previous idea, and not on every file system |
| Hedging a slow batch sooner | A worker that loses a hedge is avoided, and its sorted blocks have no other replica yet. The search would sort them again |

## Second attempt

### Questions for clusters

| Question | Workers |
|---|---|
| At full precision, do slow sources limit the sort, and does dividing the sending by latency help? | 100 |
| How much of the sort is its end, and does repeating the last batches shorten it? | 100 |
| What do the calls of [a merged series](series-copies.md) cost, when each chunk has 26 sources on other machines? | 100 |

The method is as above. Three runs had three sets of machines, so again the shares are better evidence than the totals. Each table gave one sum of log-likelihoods in all runs, and
the feeders gave the same one shuffled and in time order.

### Timeline and floor

| Seconds, in the last run | Feeders | Full precision | Restart |
|---|---|---|---|
| The statement, the count and the placement | 1.1 | 0.7 | 0.6 |
| The sort, with most builds and first levels | 5.0 | 14.1 | |
| of which the mean worker: Java / tunnel and stolen / idle | 2.7 / 1.8 / 0.4 | 5.7 / 5.2 / 3.1 | |
| The last builds, histories and first levels, and the starts | 1.3 | 0.3 | |
| The pass; its mean call | 0.8; 0.5 | 0.5; 0.4 | 1.5; 0.4 |
| The whole search | 8.4 | 15.6 | 2.3 |
| The whole search in the earlier runs | 9.1, 8.0 | 18.0 | 1.5 |

Some machines of the last run lacked AVX-512. The feeders took longer than the first attempt's 6.9 s in all three runs. Java and the tunnel both took 1.3 times as long as then, so I
attribute that to the machines, but the two versions never ran on the same ones.

### Changes

| Change | Its own effect |
|---|---|
| Idle workers repeat the last batches, and the overtaken worker is not avoided | Before, the workers were 90% busy for 4 s, and then over half idle for 1.7 s. On other machines the sort then took 4.3 and 5.0 s instead of 5.7, and the mean worker was idle for 0.4 s of the latter instead of 1.4 |
| Readers report their sources' latencies, and the leader divides each block's readers by them | Two of 96 machines were idle for under 1 s at full precision, against six that were saturated in the first attempt. The search first ran to its end, in 18.0 s. It was not run without |
| A load in time order reads its histories in one call a worker | 126 calls, where each of 5,029 chunks took its own. That search took 3.7 s, against 9.4 s in release 0.4.0, with all other changes since |
| A coordinator plans a search's statement and runs a TLS handshake in memory after its start, and links its driver's classes | After a restart, the pass began after 0.46 and 0.62 s instead of 1.0 |
| A block remembers the gaps that a fetch found in it | Choosing the blocks fell from 5.4% to 3.0% of a worker's samples, on tables of 5e8 and 3e8 rows. It matters most for [many series](series-copies.md) |
| The sources of a shuffled load are listed once, not for each batch | It was 0.55 s of the leader's processor time for 5e8 rows, and then 16 ms for 1.9e8 |
| The ranges are placed once, not before and after the compaction's record | 40 of 170 ms for 5,000 ranges on four workers. On 100, the time from the count to the first batch was 0.58 s before and 0.48 s after |
| A chunk is decoded straight from its local blocks | Not timed alone. The copies that it saves were about 3% of a worker's samples |

I had assumed that speculation needed no new rule, since the scheduler hedges. But a worker that loses a hedge is avoided, and its sorted blocks have no other replica, so the first attempt had rejected it. An attempt can
now say that its hedge is speculative.

The cold search of a 2e7-row table had gone from 0.5 to 1.0 s since release 0.5.2. The table was routed to a follower that had never driven a search: that took 3.1 s of processor time on the coordinators instead of 1.3, and
the time was spread over all its steps. A small table now stays on the driver of a large one while no search runs; see [drivers](drivers.md).

### What limits each goal now

**Feeders, 5 s.** The mean worker is busy for 4.5 s in the sort and 0.5 s in the pass, so these machines miss the goal even with no barrier and no coordinator. Two fifths of the sort are the tunnel and stolen time.

**Full precision, 12 s.** The mean worker is busy for 11.3 s, nearly half of it in the tunnel and stolen. Each moves 230 MB in and out, which no codec shortens. The remaining idle time is the wait for the slowest sources.

**Restart, 1.5 s.** One run took 1.55 s. In the other, the mean worker computed for 1.1 s in a pass that takes 0.5 s warm. No worker had finished its warm-up, nine had not even compiled the kernels, and second copies were still being built.

**One machine, 2.5 s.** Four runs took 9.0, 5.8, 5.1 and 5.8 s, the middle two under a profiler, and release 0.5.2 took 7.0 s there. That was before the direct builds and the linking of classes, which
were not timed on it. In the fastest, the workers compute for 90 s, or 2.8 s on 32 cores, and a warm search alone takes 23 s of that. The first 0.8 s precede the sort, which takes 2.9 s, and 1.3 s follow it. On 3e8 rows, a worker's samples were
30% compilers, 16% the first level and the pass, 7% builds, 8% slicing, 4% writing and 3% concatenation. No single step is left whose removal would halve it.

### Still not built

| Idea | Why |
|---|---|
| Summaries on disk | After a restart, the search's calls are all passes and reads: the preload has ended by then. A cold search computes them during the sort |
| Handing the sorter's rows to the chunk cache | Concatenated pages are never decoded by the sorter, so there is nothing to hand over. At full precision it would save one decoding, which the profile of release 0.5.2 puts at 0.2 s of a worker |
| Searches of an unsorted table on a follower | They would need the leader's uncommitted blocks and its count mirrored, on the critical path. The workers are the limit of such a search. Tables of many series, which do not wait for the sort, now go to any driver |
| Rehearsing the placement on a synthetic table | At most 0.3 s, once in a leader's life |
| Folding the barriers after the sort into the pass | They are 0.3 to 1.3 s, but the pass needs its start, which needs every chunk's first level |

## Third attempt

### No regression on one machine

The second attempt's figures were worse than the first's, on other machines. Timed alternately on one 32-core machine with 1e9 rows, commit 56b8c78d took 7.0, 5.2, 5.5 and 6.4 s, and 33bd3c59 took
5.4, 5.2, 5.4 and 6.6 s. The two were not compared on a cluster.

### Questions for clusters

| Question | Workers |
|---|---|
| What do the workers and the leader compute in the first cold search that they do not in the second? | 20 |
| Do more equal shares shorten the search, although they may lengthen the sort? | 32 |

The orders were one random list with all three `d`, which also needs the second level and the moments. The reference cluster took [10.3 s](where-the-time-goes.md) for such a list, 4.7 s of them after the sort.

| 20 workers, seconds | First table | Second table |
|---|---|---|
| The search | 6.4 | 4.8 |
| No worker has a call | 0.67 | 0.29 |
| The leader's Java threads, without the warm-up and the explorations / its compilers | 1.7 / 4.2 | 0.8 / 1.1 |
| The mean worker: computing / compilers and collector / tunnel and stolen / idle | 2.4 / 0.9 / 1.0 / 2.1 | 2.2 / 0.5 / 0.9 / 1.2 |

In the first, a worker's samples were 0.44 s for two first levels, 0.30 for builds, 0.27 each for the second level and the pass, 0.19 for writing, 0.15 for moments, 0.14 for slicing and 0.12 for concatenation.
The idle time had three causes.

- **The sort made the shares uneven.** Workers ended with 17 to 84 chunks of a mean of 50, and with 29 to 88 on the reference cluster, although most took between 7 and 12 ms a chunk in the pass. Every worker sends the same bytes,
  so only the rest of its core sorts, and a slightly faster machine has much more of that. A batch of 20 ranges also hid its worker's progress for 2 s, so healthy workers lost their last ranges.
- **The early summaries stopped with the sort.** The last batches were built behind one barrier and summarized behind the next. A description waited in the executor behind the summaries, and each run's history took a call in between.
- **The leader ran its code for the first time,** two fifths of it in the interpreter, while all workers waited.

### Changes

These are later tables of one start on 32 workers, two runs each and in rotation. They are timed in the workers' logs, from the count to the end of the pass, which omits about 0.2 s. Full precision was not run on a cluster.

| Version | Seconds | Largest share |
|---|---|---|
| Before, except that descriptions and short reads bypass the executor, and that the search polls the sort every 0.1 s | 5.5 (the start's second table), 4.8 | 75, 77 |
| The last batches are built, described and summarized like the others, and histories are read early | 4.7, 4.6 | 68, 67 |
| That, and a helper ends with at most 1.2 shares | 4.3, 4.6 | 62, 60 |
| That, and batches of at most a quarter share: chosen | 4.1, 4.4 | 60, 62 |
| The same with at most 1.0 shares | 5.2, 4.1 | 56, 55 |

Each step is within the noise, and their sum is about 0.5 s. The limit ends once half of the workers are idle, so a machine that is really slow still loses its ranges.

**The leader rehearses.** `SearchRehearsal` runs the real planner, placement, sort job and passes on a private catalog, against a loopback server that answers for 96 workers. The second attempt had rejected that, counting only the placement.

| The first search after the start, alternately | Before | With the changes above and three rehearsals |
|---|---|---|
| 32 workers, timed as above | 6.6, 7.2 | 6.7 (on new machines, with a profiler on the leader), 5.8 |
| of which from the count to the first batch | 0.35, 0.30 | 0.30, 0.17 |
| One machine, 1e9 rows, without the limits on shares and batches | 6.4, 5.1, 5.2 | 4.2, 4.8, 4.4 |

That version rehearsed on every coordinator. On one machine it cost about 90 s of processor time, and up to 2 s of the load, which is more than the search gained. Only the leader sorts, so
now only it rehearses, twice, and only during a long load: after a restart or a failover, the compiler would compete with searches.

| The final version on one machine, alternately; seconds | Before | After |
|---|---|---|
| The load of 1e9 feeder rows | 23.3, 16.9, 16.8 | 17.9, 17.4, 18.5 |
| Its cold search | 6.8, 5.6, 6.2 | 3.8, 3.9, 4.0 |
| Then a load of 4e8 rows at full precision | 19.9, 27.1, 26.7 | 17.0, 17.6, 17.5 |
| Its cold search | 6.1, 2.4, 4.7 | 5.8, 5.7, 5.7 |

All six runs gave the same sums of log-likelihoods. The two faster searches at full precision followed the two slower loads, and I did not find out why. So that case shows no gain, and may have lost.

### For 1,000 workers

These were chosen by reading the code, and none was timed alone.

| Change | Why |
|---|---|
| An idle worker connects to its row and its column | From 512 workers on it connected to none, so the first sort began with over 120 TLS handshakes on one core |
| A reader calls all its relays at once | With eight at a time, 31 relays took four rounds, and a relay saw fewer requests together that it could combine |
| A new range's replicas are estimated from its worker's replica set | The exact choice orders all workers, and ran once for each of them before the first batch |

### Not built

| Idea | Why |
|---|---|
| Taking replication and the commit off the search's path | They are not on it. Only the sorter's own write is: 0.19 s, of which 0.10 are the first touch of the page cache. Workers waited 0.01 s for their disks |
| Building chunks from the sorter's output | It saves opening the block and copying its pages, about 0.04 s of a build's 0.30. The rest decodes, packs and interleaves |
| Summaries stored with the sorted blocks | The cold search is the one that would compute them, and a restart's preload ends before its search |
| A longer warm-up on workers | Compilers and the collector take 0.4 s more in the first search than in the second, spread over dozens of methods. About a third is page-level code, whose warm-up reads arrays where a sort reads mapped files |

### What limits each goal

**Feeders, 5 s.** On the reference cluster the mean worker was busy for 5.9 s: 2.9 computing, 1.1 compiling and collecting, and 1.9 in the tunnel or stolen. These changes remove none of that, only idle time. Three barriers
remain, since the second level needs the first level's minima and the pass needs the second's. Each waits for the slowest machine, because no chunk has a second copy yet.

**Full precision, 12 s, and restart, 1.5 s.** Neither was profiled again, so the [second attempt's limits](#what-limits-each-goal-now) stand: 11.3 s of a worker's time, and warm-ups that have not ended after 30 s.

**One machine, 2.5 s.** The second attempt's 90 s of processor time are 2.8 s on 32 cores, and nothing here shortens them.
