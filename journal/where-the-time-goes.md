# Where the time goes

## Questions for clusters

Processes on one machine have equal speeds, one page cache and no network, so they have no tail and no cost of sending.

| Question | Machines |
|---|---|
| Do the sampler and the call log work on separate machines, whose clocks differ? | 10 |
| For a cold search, a warm one and one after a write of 3e9 rows: when does each phase end on half, 90% and all of the workers, what do they do until then, and why are the last ones last? | The reference cluster |
| What limits a concatenated search and `arima_fit_each` on 1e5 meters, a tenth of the largest target? | The same |
| Do the coordinators cope with 999 workers: joins, heartbeats, placement, and a call to each in every phase? One shared machine lacks the process ids for their threads | 13, of which nine run 111 workers each in one JVM |
| Does a power loss on all machines, or the loss of a zone with the leader, lose an acknowledged row or change a model's bits? Does the sequence for 1,000 machines work at a tenth? | The reference cluster |
| Where does the time go in the release's final code? | The same |
| Did the last changes repair the upsert of a day, and speed up searches with gaps? | The same |

## Method

Earlier profiles used temporary timers. These tools stay. The sampler takes 0.8% of a core:

| Tool | What it gives |
|---|---|
| `ARIMADB_CALL_LOG_LEVEL=DEBUG` | A log line for each call that a node has handled: start, duration, operation, chunks and bytes |
| `benchmarks/scripts/sample-machine` | Every 50 ms: the processor time of the process, of its compiler, collector and gRPC threads, idle, stolen and disk time, and the bytes of the network and the disks. It also measures the clock's offset from the client's, which reached 57 ms |
| `arimadb bench search`, `benchmarks/scripts/time-sql` | The start and the duration of each statement |
| `benchmarks/scripts/report-phases` | The tables below, with one row for each round of calls |

*Computing* is the process's time outside those threads, so it includes the encryption and the system calls of the bulk transport. *Sending* is gRPC's threads and everything outside the
process, which is mostly the tunnel that connects these virtual machines. *Stolen* time went to other guests of the host. An idle worker waits either for *peers*, inside a call, or for the *driver's* next call.
The shares are those of all workers from the phase's start until 90% have finished it. Phases overlap, and their shares then include each other's work.

## The main job, before this round of changes

The reference cluster: 100 one-core Zen 5 workers in three zones, three four-core coordinators, TLS, and a round trip of 2 ms. The command was
`bench search --rows 3e9 --runs 1 --pause 30 --warm-searches 20 --write-rounds 3`, 25 s after the workers had joined, and then two UPDATEs of 8,000 days. It is one run, on one set of machines.

| Search | Seconds | Limit | Ratio | How the limit was counted, for one worker's 3e7 rows and its one core |
|---|---|---|---|---|
| Cold, the first after the start | 10.3 | 0.87 | 12 | 64 MiB out and in, 0.60 s of processor time; writing them, 0.17 s; the warm limit. The first two were measured on these machines with plain TCP and a file. Encryption, codecs and summaries count as free |
| Warm: p50 / slowest of 40 | 0.63 / 1.01 | 0.10 | 6 | 147 multiply-adds a row, in 8 lanes at 0.16 ns: 0.088 s. Five round trips for the statement, two commits and the pass: 0.01 s |
| After an append of 48 rows: p50 / slowest of 3 | 0.79 / 0.91 | 0.10 | 8 | As warm |
| After a correction of 48 rows | 1.06 / 1.26 | 0.10 | 11 | As warm |
| After 8,000 corrected days, in nearly all chunks | 5.2, 5.3 | 0.10 | 52 | As warm: the corrected rows are 0.013% of all |

Times are seconds from the submission, and medians where a case has several searches. Shares are percent.

| Phase | Start | 50% | 90% | Last | Computing | Compiler, GC | Sending | Stolen | Disk | Waiting for peers | Waiting for the driver |
|---|---|---|---|---|---|---|---|---|---|---|---|
| **Cold**: count keys | 0.23 | 0.31 | 0.33 | 0.38 | 23 | 32 | 8 | 1 | 0 | 3 | 33 |
| Sort, with most builds and first levels | 0.88 | 5.45 | 5.57 | 5.59 | 39 | 15 | 23 | 10 | 1 | 6 | 8 |
| First level of the summary | 6.07 | 6.36 | 6.43 | 6.75 | 15 | 6 | 8 | 2 | 0 | 0 | 68 |
| Moments | 7.02 | 7.43 | 7.75 | 8.26 | 61 | 20 | 10 | 2 | 0 | 1 | 6 |
| Second level | 7.10 | 7.93 | 8.23 | 8.42 | 51 | 13 | 10 | 3 | 0 | 0 | 22 |
| Its reduction | 8.40 | 8.49 | 8.55 | 8.82 | 10 | 3 | 14 | 1 | 0 | 4 | 68 |
| Pass | 8.89 | 9.51 | 9.65 | 10.01 | 42 | 17 | 8 | 2 | 0 | 2 | 29 |
| The whole search, which ends at 10.29 | 0 | 9.51 | 9.67 | 10.05 | 30 | 11 | 15 | 6 | 0 | 2 | 37 |
| **Warm**: pass | 0.15 | 0.48 | 0.54 | 0.59 | 65 | 3 | 8 | 2 | 0 | 0 | 21 |
| The whole search, 0.64 | 0 | 0.48 | 0.54 | 0.59 | 48 | 2 | 7 | 2 | 0 | 0 | 40 |
| **After an append**: pass | 0.26 | 0.60 | 0.66 | 0.73 | 68 | 3 | 6 | 2 | 0 | 0 | 21 |
| The whole search, 0.79 | 0 | 0.60 | 0.66 | 0.76 | 39 | 2 | 4 | 2 | 0 | 0 | 49 |
| **After a correction**: a long level, on one worker | 0.32 | 0.55 | 0.55 | 0.55 | 76 | 5 | 13 | 0 | 0 | 6 | 0 |
| Pass | 0.60 | 0.92 | 0.97 | 1.00 | 70 | 3 | 7 | 2 | 0 | 0 | 18 |
| The whole search, 1.06 | 0 | 0.92 | 0.97 | 1.01 | 28 | 2 | 6 | 3 | 0 | 0 | 62 |
| **After 8,000 days**: rebuild | 0.06 | 0.57 | 0.83 | 1.34 | 40 | 7 | 8 | 2 | 0 | 7 | 36 |
| First level | 1.41 | 1.97 | 2.22 | 3.30 | 48 | 12 | 8 | 2 | 0 | 0 | 30 |
| Moments and second level | 3.38 | 3.88 | 4.05 | 4.51 | 57 | 4 | 9 | 2 | 0 | 1 | 27 |
| Pass | 4.66 | 5.00 | 5.11 | 5.16 | 54 | 4 | 11 | 4 | 0 | 0 | 26 |
| The whole search, 5.23 | 0 | 5.00 | 5.12 | 5.18 | 27 | 4 | 8 | 2 | 0 | 0 | 59 |

| Phase | The last tenth of the workers, against the mean | Why they were last |
|---|---|---|
| Sort | 45 ranges against 53, in 1.86 s of computing against 1.71 | Slower machines, but they got less work, so the tail is 0.02 s |
| Cold moments | 53 chunks against 50, in 0.50 s against 0.24 | Slower machines. Summaries are not shared, and their speeds are not known yet |
| Cold pass | 56 chunks against 50; computing 0.40 s against 0.31, compiling 0.18 against 0.13, stolen 0.05 against 0.01 | Slower machines, and no second copies that others could use |
| Warm pass | 66 chunks against 57, counting those that were handed on; computing 0.27 s against 0.24, and 0.03 s idle between two calls | They took over the chunks of slower workers |
| First level after 8,000 days | 18% more chunks, in 0.60 s against 0.38; stolen 0.10 s against 0.02 | Slower machines with more work. The very last took another second |

No fault occurred, and the disks never mattered.

**What it says.** I had expected the sort to be the cold search. It is under half: 4.7 s follow it, in five barriers that each wait for a machine at half speed, and the first 0.9 s precede it on a leader that
spends 8.6 of its 17.5 core-seconds on compiling. A warm search is 0.24 s of computing, 2.7 times the limit, 0.20 s in which no worker has a call, and 0.19 s of messages and uneven ends.
After a write, workers mostly wait: for six serial round trips to one worker, or for the tails of three more barriers.

## Other statements, in the same run

| Statement on 3e9 rows | Seconds | Goal | Where the time went |
|---|---|---|---|
| 1e5 meters concatenated: cold / warm | 16.2 / 0.38 to 0.72 | 8 / 1 | Describing and copying the series ends at 8.5 / 9.0 / 10.6 s, with 29% of waiting for peers. Five barriers follow |
| Pooled: first / warm | 16.1 / 6.2 | 8 / 1 | Five or six passes, with workers idle for 53% |
| `arima_fit_each`, the first call | 109 | 15 | 5,893 batches made 193,000 calls that count keys. Computing 43%, sending 20%, compiler and GC 15%. The clustering and a preload ran beside its first 35 s |
| An aggregate of 48 groups | 9.7 to 12.2 | 3 | Workers computed for 1.2 s and were idle for 79%. The coordinator spent 14 core-seconds, and started 570 tasks a second |
| A filtered copy of the table | 16.4 | 30 | Computing 30%, sending 33% |
| 0.5% of days missing: first / warm | 25 / 7.6 to 15.6 | 1.5 | Three passes of 2 to 3 s, for which the driver sent 626 MiB |
| 32 regressors from a small table, the first search | Canceled after 60 | 2, warm | Two passes of 10 s for the cross products |
| `orders => 'auto'`, which chose twelve orders with two seasons | 36; canceled after 30 when repeated | 1.5 for plain orders | 12 s of summaries, and then many separate passes. Workers were idle for 52% |

A filter with `sin` is not evaluated on the workers, so my first copy sent every row through the coordinator, and I canceled it. A sequential fit of eleven orders had not ended when the cluster did, nine minutes later.

## The main job, after the changes

The same commands ran on the release's final code. **These hosts had no AVX-512**: 78 were Zen 3 and 26 Zen 4, with half the multiply-add rate of the first run's. So the totals do not measure the changes; the idle shares and the coordinator's
times roughly do. All 41 cold and warm searches gave the first run's model hashes.

| Search | Seconds | Limit | Ratio | How the limit was counted |
|---|---|---|---|---|
| Cold, the first after the start | 9.7 | 0.95 | 10 | The first run's 0.77 s for the exchange and the writes, and the warm limit |
| Warm: p50 / slowest of 40 | 0.94 / 1.31 | 0.18 | 5 | 147 multiply-adds a row, in 8 lanes at 0.31 ns: 0.17 s, and five round trips |
| After an append: p50 / slowest of 3 | 1.04 / 1.24 | 0.18 | 6 | As warm |
| After a correction | 1.15 / 1.29 | 0.18 | 6 | As warm |
| After 8,000 corrected days | 6.2 | 0.18 | 35 | As warm |
| 30 s after all processes were killed and had rejoined | 2.05 | 0.18 | 11 | As warm |

| Phase | Start | 50% | 90% | Last | Computing | Compiler, GC | Sending | Stolen | Disk | Waiting for peers | Waiting for the driver |
|---|---|---|---|---|---|---|---|---|---|---|---|
| **Cold**: count keys | 0.16 | 0.23 | 0.26 | 0.35 | 23 | 32 | 8 | 1 | 2 | 3 | 32 |
| Sort | 0.45 | 4.97 | 5.13 | 5.49 | 45 | 13 | 25 | 12 | 0 | 3 | 2 |
| First level, during the sort | 1.80 | 5.68 | 5.76 | 6.02 | 47 | 13 | 20 | 10 | 0 | 1 | 10 |
| Moments | 6.12 | 7.31 | 7.58 | 7.77 | 68 | 11 | 9 | 4 | 0 | 0 | 9 |
| Second level | 6.21 | 7.52 | 7.84 | 8.04 | 62 | 10 | 8 | 3 | 0 | 0 | 17 |
| Its reduction | 8.04 | 8.11 | 8.19 | 8.27 | 8 | 4 | 12 | 1 | 0 | 4 | 71 |
| Pass | 8.31 | 9.07 | 9.24 | 9.40 | 61 | 4 | 12 | 3 | 0 | 1 | 18 |
| The whole search, which ends at 9.66 | 0 | 9.07 | 9.24 | 9.42 | 44 | 10 | 16 | 7 | 0 | 1 | 22 |
| **Warm**: pass | 0.14 | 0.74 | 0.81 | 0.88 | 76 | 2 | 7 | 2 | 0 | 0 | 13 |
| The whole search, 0.94 | 0 | 0.74 | 0.81 | 0.88 | 65 | 2 | 6 | 2 | 0 | 0 | 26 |
| **After an append**: pass | 0.30 | 0.89 | 0.94 | 1.00 | 75 | 2 | 9 | 2 | 0 | 0 | 13 |
| **After a correction**: pass | 0.44 | 1.02 | 1.06 | 1.11 | 81 | 1 | 5 | 1 | 0 | 1 | 11 |
| **After 8,000 days**: rebuild | 0.24 | 0.87 | 0.99 | 1.30 | 47 | 12 | 8 | 2 | 0 | 10 | 20 |
| First level | 1.35 | 2.39 | 2.68 | 3.38 | 56 | 13 | 7 | 2 | 0 | 0 | 21 |
| Moments and second level | 3.46 | 4.18 | 4.39 | 5.29 | 65 | 3 | 9 | 2 | 0 | 0 | 21 |
| Pass | 5.40 | 5.99 | 6.06 | 6.14 | 73 | 3 | 7 | 2 | 0 | 1 | 13 |
| The whole search, 6.22 | 0 | 6.00 | 6.06 | 6.15 | 37 | 6 | 6 | 2 | 0 | 0 | 49 |
| **Restart**: pass | 0.39 | 1.14 | 1.32 | 1.82 | 58 | 8 | 8 | 3 | 0 | 0 | 22 |

| Phase | The last tenth, against the mean | Why they were last |
|---|---|---|
| Cold second level | 9% more chunks, in 1.25 s against 1.01 | More work, on slower machines |
| Cold pass | 58 chunks against 50, in 0.72 s against 0.57 | More work |
| Warm pass | 61 chunks against 55, in 0.56 s against 0.51 | They took over the chunks of slower workers |
| Both levels after 8,000 days | 64 chunks against 50, in 1.04 s against 0.73 and 0.84 against 0.58 | More work. Summaries are not shared |
| Pass after a restart | Compiling and collecting took 0.26 s against 0.08 | The warm-up had not ended |

A cold search at full precision moved 22.6 GB and took 23.5 s, after a load of 235 s. The earlier 15.6 and 18.0 s were on other hosts.

In the cold search, the workers' idle share fell from 39% to 23%, the time without any call from 1.41 to 0.66 s, and the leader's processor time from 17.5 to 9.8 core-seconds. The warm search's 0.2 s without a call hardly changed, although the
driver sends 3.9 MiB instead of 5.8.

`bench analysts` followed on the same machines, and was not profiled. No request or check failed.

| Searches in 60 s, with 240 writes | p50 / p95 / maximum, s | Goal at p95 |
|---|---|---|
| 400, from the end of the loads | 4.4 / 62 / 73; under 1e6 rows, 1.6 / 10 / 16 | 3 and 0.3, missed |
| 40, while a worker lost power at about 19 s and the leader was killed at 37 s | 0.79 / 1.9 / 3.5 | 2 |

The 154 searches of 3e9 rows need 79 s of each worker at the warm 0.51 s, so they cannot fit in the minute without sharing more than the reading of the rows. They took about 120 s. An [earlier burst](analysts-under-load.md) of that rate, on other hosts and
not right after the loads, had a p95 of 11.9 s. The two versions never ran on the same machines, so a regression is not excluded, above all for short series, whose p95 was then 0.9 s.

## What stands in the way

No search is within twice its limit.

| Search | Obstacle | Measurement |
|---|---|---|
| Warm | The workers' computing | 0.51 s against 0.17 with AVX2, and 0.24 against 0.09 on Zen 5. [The loops and the code around them](warm-search.md) share that. The driver's 0.18 s alone equal the limit |
| Cold | The same, and the tunnel | The mean worker computes for 4.0 s and compiles for 0.9 s. Sending and stolen time are 2.1 s more, so 5 s is out of reach on these hosts even without waiting |
| After a small write | Serial round trips before the pass | It starts at 0.30 to 0.44 s, against 0.14 warm |
| After many corrections | Every changed chunk is summarized anew, behind three barriers | 1.8 s of computing before the pass, and 1.9 s between the 90% and the last worker |

## Other statements, midway through the changes

These ran on Zen 5 again, before the last changes to the sort, to searches with gaps and to the check of an append's keys.

| Statement on 3e9 rows | Seconds | Where the time went |
|---|---|---|
| Feeders: cold, after other tables / warm p50 | 7.3 / 0.6 | The sort ends at 3.6 / 3.8 / 3.9 s, and the moments at 5.2 / 5.5 / 6.3 |
| Meters concatenated: cold / warm | 8.5 / 0.41 to 0.97 | Six barriers, with workers idle for 56% |
| `arima_fit_each`: first / second | 28.2 / 19.2 | Computing 57% / 66%, compiler and GC 23% / 12%, waiting 5% |
| The aggregate: first / repeated | 4.8 / 2.7 | |
| An upsert of a new day of every meter | Canceled after 60, twice | The coordinator probed about 15 blocks at a time for the keys, and spent 29 core-seconds on collections. Workers were idle for 83%. The check now scans on the workers |
| 0.5% of days missing / 1% singly, repeated | 8.5, 15 / 9.7, 12.6 | Three or four passes, for which the driver sent 800 to 900 MiB. Workers now cache those histories |
| 32 regressors | Canceled after 90, 30 and 30 | The cross products took each worker 50 to 100 s, and a pass 12 s |

A last, short run had the final code and a Zen 5 client; I did not fetch its workers' samples. The upsert of a new day took 10.5 s, and that of the same day again 15.3 s, against a goal of 5. The table then had exactly 4.8e6 more rows.
With missing days, the first search took 23.0 s and the next two 14.3 and 6.8 s, with the earlier sum of log-likelihoods. So the cached histories gain little at this size, and the goal of 1.5 s is missed.

Four stored regressors were never timed at this size. [Another entry](large-cluster.md) has the faults of that run, and the profile of 500 machines.
