# A million series

## Problem

The headroom is 1e6 series of 3e4 rows on 1,000 workers, which a load by series stores in 43,479 blocks. Each such block spans all partitions, so its key range overlaps
every series. On the reference cluster, with a tenth of that, the first concatenated search took 16.2 s, of which describing the series took 10. `arima_fit_each` took 109 s: its 5,893 tasks made
193,247 calls to count keys, each worker sent 318 MB, and the session's coordinator used 128 core-seconds. Reading the code showed what would grow further:

| Step | Cost at 1e6 series and 1,000 workers |
|---|---|
| A task on 17 series | It named all blocks and called all 333 replica groups. The coordinator visited the manifest several times, and all workers twice, for each of 59,000 tasks |
| `arima_generate` | One thread chose 43,479 targets, each with all other workers as spares |
| Clustering | Rewrote the whole table, from 2 s after the load and beside the first calls |
| The output of `arima_fit_each` | 1.2e7 rows at 0.018 ms each, and 2.1 GB of blocks that the coordinator sends three times |

## Blocks know their series

A block that spans partitions has its least and greatest ordinal in the catalog. An index of them is built once for a manifest.

| Option | Outcome |
|---|---|
| Keep a block's occupied key ranges, which its commit has anyway | Rejected. 26 to 39 ranges a block instead of one, and the commit coarsens them to 16 |
| Wait for clustering, whose blocks lie in one partition | Rejected. It is a sort of the whole table before a search that needs none |
| An interval tree | Not built. A scan of two arrays takes 0.1 ms for 43,479 blocks, a tenth of what a task costs the coordinator |
| **A range of ordinals** | Chosen. It is exact for a load by series, and absent, or harmless, otherwise |

With that, the work can go to the rows:

- Owners are still consecutive runs of equal rows, but each run goes to a worker that stores it. `arima_generate` puts consecutive series on one worker, so its tables are the best case. `arimadb load`
  places each block on the next group, and an owner then fetches from the groups of its own blocks only.
- In `arima_fit_each`, a free slot used to take the next task of a shuffled list, which on 1,000 workers it stores with a chance of 0.3%. It now takes one of its own.
  My first version then stole, and hedged, anywhere. With 999 emulated workers that opened over 170 connections a worker, and half of the coordinator's time was in choosing among all workers.
  A worker now steals from one victim at a time, and a hedge goes to another replica.
- A table in series order is not clustered until a sixteenth of its rows are other rows.

I missed a cost of the last one. Such a block's key range also contains the new keys of every series, so a day's append sent each block a whole batch of keys to probe: 18 s for 1.44e6 rows on 30 workers.
A probe now has only the keys of the block's series, with a neighbour on each side. For 144,000 rows on three local workers, their processor time fell from 2.1 s to between 0.2 and 0.5 s.
A scan of a time range still opens every block of such a table, instead of those of one partition. That was not timed.

## The rows of `arima_fit_each`

With 240,000 rows on a busy machine, the coordinator spent 3.7 s on making rows, 0.55 s on encoding and 0.5 s on the session's thread. That would be 240 core-seconds, 25 of them serial, for a goal of 30 s.

| Option | Outcome |
|---|---|
| Make the coordinator's code faster | Rejected on paper. About 10 GB would still cross one machine's link |
| Workers return encoded rows | Rejected likewise, at half of that |
| Workers collect their rows, and write large blocks at the end | Rejected. A lost worker would lose finished tasks, and there is a barrier |
| **Each task writes a block on its own replica group** | Chosen. The blocks have under 300 rows, and clustering combines them afterwards: 43,479 became 489 in 3 s |

The columns that depend on a fit moved to the module of the messages, and the request has one row with the other values. So there is still one definition. The keys are distinct by construction, so nothing
reads them back. With `resume`, the coordinator still writes the rows, since a block belongs to one transaction and a task does not know which will be open when it ends.

This change alone was timed alternately on a quiet 32-core machine with six workers, for 480,000 rows of 40,000 short series. The sums of their log-likelihoods were equal. One coordinator keeps up with so few workers, so the call is no faster there.
The processor time includes the compiler and the clustering of the first call's table.

| The second call, s | Before | After |
|---|---|---|
| The coordinator's processor time | 24.8, 38.7, 29.2 | 11.6, 13.1, 13.3 |
| Duration | 9.5, 16.0, 9.9 | 10.6, 10.8, 10.3 |

## Measurements

One run on 30 one-core workers and an eight-core coordinator, with the same 1,000 series a worker, before the changes to stealing and to the probes. The machines differ from those of the 100 workers, so the columns are not an alternated comparison.

| Seconds | 100 workers, before | 30 workers, after |
|---|---|---|
| Concatenated, first | 16.2 | 7.1 |
| Its description ends at | 10.6 | 3.6 |
| Concatenated, warm | 0.38 to 0.72 | 0.48 to 0.97 |
| After a day's append | 4.3, 5.3 | 3.9, 3.0 |
| `arima_fit_each`, first and second call | 109 | 48.5, 22.5 |
| MiB that a worker sent in those | 318 | 61, 16 |

The counts of the full size were rehearsed on one machine with 60 rows a series, and with the sizes of blocks, chunks and tasks scaled down in a scratch build: 1e6 series, 43,479 blocks, 29,297 chunks, three coordinators and
three workers. The dictionary, the commit records and a restart from that catalog needed no change. The driver used about 1.2 core-seconds for a warm search. A call of one order
wrote 1e6 rows in one commit, for about 1 ms of the coordinator's time a task.

On 100 workers, with all changes and those to the rest of the system, one run took 8.5 s for the first concatenated search, and 28.2 and 19.2 s for two calls of `arima_fit_each`.

## At the full size

One run had 3e10 rows of 1e6 series on 496 one-core workers, so each had twice the rows that the goals assume. About a tenth of the machines' time was stolen by their hosts.

| Statement | Seconds | Goal on 1,000 | When half, 90% and all of the workers had finished |
|---|---|---|---|
| `arima_generate` | 114 | | 43, 61 and 111 s |
| Concatenated, first | 44.2 | 10 | The description at 4.6, 6.0 and 16.0 s. The builds, from 18.2 s, at 20.3, 21.0 and 31.2 s |
| Concatenated, warm, the median of ten | 2.2 | 0.5 | The pass at 0.76, 0.95 and 1.87 s |
| `arima_fit_each`, first call, 1.2e7 rows | 90.8 | 30 | 78.6, 79.2 and 88.4 s |

The exchange is gone: the mean worker sent 7 MiB in the first search, and in `arima_fit_each` the workers waited 1% of the time. There they computed 55% of it, and the transport and the tunnel took 21%.

The first search is lost in its tails, which are 28 of its 44 s. One machine took 15 s to describe what the median one did in 4, and was the last to build too. I had made an owner's hedge wait until it stops answering or
computing, because a hedge fetched all its series again. That no longer holds for a table in series order, where two more replicas store them. So a slow owner should be hedged by the others' durations, in smaller tasks, and should
lose its series for the builds. That was not built, as no time was left to test it on many machines.

## What limits it now

| Goal | Measurement |
|---|---|
| `arima_fit_each` in 15 s for 1,000 series a worker | In the second call, the mean worker computed for 15.1 s, compiled or collected for 3.0, sent for 2.0 and idled for 0.4. The last finished 1.3 s after the 90%. Three quarters of a worker's samples are the estimator, and half of those its starts |
| The same in a worker's first call | 14.5 s of compilation, 9 s more of computing in slow code, and the preload of the preceding search beside it |
| 3 s after an append | Five steps of about 0.5 s follow the description, and each waits for its slowest machine. Workers wait for a call 48% of the time |
