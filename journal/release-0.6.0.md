# Measurements during the development of release 0.6.0

These were the manual's figures before the release's last changes, which [a later entry](where-the-time-goes.md) profiles.

A *search* fits twelve orders, drawn at random from `(0..5,0..2,0..3)`, to fully shuffled rows of `shape => 'feeders'`, whose fitted
roots resemble those of real load. Its time is measured at a SQL client, from submission until all models are durable. *Cold* starts
at the load's commit, and includes [clustering](../docs/clustering.md). *Warm* reuses the chunks and their summaries, never a model.

Commands follow `bin/arimadb bench`. A figure without a range is a single run. Except for the [warm searches](#warm), the [cold searches](#cold-and-restarted), the [analysts](#forty-analysts) and the [basic operations](#basic-operations), the figures
are those of release 0.4.0, whose commits waited for fewer nodes. The [journal](release-0.4.0.md) has the
commits, the other runs and the bottlenecks. Series beyond 2^32 rows and a cluster of 994 workers have been timed only on
[release 0.1.0](release-0.1.0.md), and bulk loads on [0.2.0](order-search.md).

## The reference cluster

It has 100 workers with one core, 4 GiB and 4 segments each, and three four-core coordinators, with TLS. They are virtual machines
on shared AMD EPYC hosts, and equal work took up to four times as long on one as on another. Commands add `--connect`.

### Warm

Lists of twelve random orders at psql, on 3e9 rows, from 30 s after the cold search. Each row is one start of the cluster, whose hosts differ.
The [journal](warm-search.md) has the timeline, and what limits each stage.

| Hosts | The first 20 searches: p50 / p95, s | The next 40 | After appending 48 rows | After correcting 48 rows |
|---|---|---|---|---|
| Zen 5 | 0.70 / 0.93 | 0.53 / 0.79 | 0.55, 0.58 | 0.62, 0.74 |
| Zen 4 | 0.98 / 1.35 | 0.78 / 1.01 | 0.90, 1.4 | 1.0, 2.5 |

The writes are those of `search --rows 3e9 --keep --runs 1 --write-rounds 2`. The slowest case had an order that needs the longest [summary](../docs/estimator.md#the-summary).

On one machine with 32 Zen 3 cores (AVX2), three coordinators and four workers, three runs on 1e9 rows took 0.88 to 0.98 s for `(1..4,1,1..3)` and 0.57 to 0.69 s for `(0..2,1,0..3)`. That includes 0.1 s for psql's start and login.

### 3e9 rows

`search --rows 3e9 --runs 1 --warm-searches 8 --write-rounds 1 --pause 30`, 45 s after the processes started, three times.

| Case | Seconds |
|---|---|
| After the chunks were evicted (`--evict`) | 5.6 |
| Added to a running search when a worker loses power | 0.5 to 1.4 |

A cold search moves 2.2 bytes a row, and one after a restart or a small write almost none. Each of these orders takes one
pass, and the slowest workers set its time.

The 62 models of one run are within 3e-16 of `sequential --parallel-orders`, which took 369 s on eight cores.

| Other statements | The first, s | Repeated, s |
|---|---|---|
| Over-differenced: `(2..5,2,1..3)` | 1.1 | 0.9 |
| Over-differenced: `(0..3,1,0..2)` with `--shape NOISE`, up to 4 passes | | 3.4 to 4.6 |
| `(2,0,1)(1,0,1)[48](0,1,1)[336]` | 6.1 | 0.9 to 1.8; after a correction, 1.6 to 2.5 |
| `(0..2,0,0..1)(0..1,0,1)[48](0,1,1)[336]`, after it | 4.9 | 3.5 to 3.7 |
| `count(*) ... WHERE value <= 0` | 1.2 | 0.6 |
| `arima_gaps`, after a search | 0.1 | |

Over-differenced orders with three MA terms can need [compensated arithmetic](../docs/iteration.md#compensated-arithmetic) and a dozen passes, which takes tens of seconds.

### Cold and restarted

These are runs at psql, with one coordinator: `arima_generate(..., shuffle => true)` 30 to 35 s after the start, and then
`arima_fit` of `(0..3,1,0..2)`, or of `(1..4,1,1..3)` after the restart. Each figure of a cell is from another set of machines; 6.9 s and the columns for 24 and 250 workers predate the latest changes to the sort. The [journal](cold-search.md) has the profiles.

| Seconds | 7.2e8 rows, 24 workers | 3e9 rows, 100 workers | 1e10 rows, 250 workers |
|---|---|---|---|
| Cold, the first search after the start | 4.4 | 6.9, 8.0, 8.4 | 12.2 |
| Cold, full precision | 10.2 | 15.6, 18.0 | |
| Cold, a later table that was loaded in time order | | 3.7 | |
| 30 s after a restart of every process | 1.5 | 1.5, 2.3 | |

`series_mode => 'concatenate'` was timed likewise, on `arima_generate('m', 3000000000, series_count => 100000, shape => 'load', ar => ARRAY[0.7], mean => 10)` and 100 workers.

| Search of 1e5 series | Seconds |
|---|---|
| The first, from the load's commit | 17.2 |
| Warm | 0.8, 0.9 |
| After a day's append to every series | 5.3, 4.3 |

On one 32-core machine with three coordinators and four workers, a cold search of 1e9 rows took 4.7 to 5.2 s in three runs, and later 5.1 to 9.0 s in four on another such machine.

### Forty analysts

`analysts --runs 1 --searches N --window SECONDS` sends searches, with appends and corrections, to 40 series of 5e4 to 3e9 rows with Zipf popularity. Two in five are on 3e9 rows.
These are single runs of the present code, in this order, with three coordinators. No request or check failed.

| Searches / seconds | Beside them | All: p50 / p95, s | 3e9 rows | Under 1e6 rows |
|---|---|---|---|---|
| 24 / 36 | Nothing; right after the loads | 1.7 / 7.2 | 2.1 / 4.1 | 0.75 |
| 300 / 45 | Nothing | 1.0 / 11.9 | 8.5 / 13.6 | 0.30 / 0.90 |
| 20 / 20 | The workers' first `arima_fit_each` | 1.1 / 4.3 | 1.4 / 2.0 | 0.15 / 0.35 |
| 20 / 20 | `INSERT ... SELECT` of 6e8 rows, repeatedly | 1.0 / 2.8 | 1.2 / 1.6 | 0.16 / 0.18 |
| 30 / 45 | A worker is paused, and then the leader killed | 0.67 / 1.8 | 0.76 / 2.0 | 0.26 / 0.27 |

Searches of 3e9 rows queue at 2.6 a second. The slowest searches of the first, third and fourth row have over-differenced orders of up to eleven passes.
The [journal](analysts-under-load.md) has the profiles.

`--scale 0.01` shrinks the series for one machine. Requests are sent on schedule whether or not earlier ones have finished, and
waits count from the scheduled time. The command fails if a request or one of these checks does:

| Models | Check |
|---|---|
| All | The row count is that of a snapshot that the record of writes allows |
| With equal snapshots and orders | Bit-identical |
| Of series under 1e6 rows | Within 1e-6 of the sequential fit on such a snapshot |
| Of the order that generated the series | Within 6 standard errors of the true coefficients |

### Settlement corrections

`analysts --scenario SETTLEMENT --scale 0.3334 --window 600 --runs 1` sends 40 searches to two feeder series of 1e9 rows, 0.5% of
whose days are missing at first. On each, a transaction replaces 8,000 random days every 45 s, 500 late days arrive every 30 s, and a
day is appended every 5 s. It ends by loading the expected rows into new tables, whose models must have the same bits. Inject faults
from outside, with `--start-at`. In this run, on 99 workers, a worker lost power and the leader was killed, and no request or check failed.

| Seconds | p50 | p95 | Maximum |
|---|---|---|---|
| Search | 0.89 | 2.5 | 6.6, during the failover |
| Commit of 8,000 days | 0.82 | 1.0 | 1.2 |

Such a transaction changes most chunks, whose views and summaries are then computed again. [Preloading](../docs/layout.md#preloading) usually does that
before the next search, and moves about 14 bytes for each corrected row.

## One machine

`corrections --rows 2e8 --transactions 100` alternates between one such transaction and one search. On 32 cores, a search took 0.55 s at
the median, and the last one 0.44 s, against 0.28 s warm. The workers' disks held 2.9 to 4.3 GB with three replicas, and the largest worker heap stayed under 340 MB.
For each corrected row, 65 rows were rewritten and 450 bytes written.

`peer --workers 1 --runs 4 --r-runs 0` on a one-core machine runs the whole cluster there, and the early searches share that core with the JIT
compiler and the [warm-up](../docs/layout.md#warm-up). In three runs, a cold search of 1e7 rows took 8 to 12 s as the first after the start, 2.7 to 3.1 s
as the second, and 1.3 to 1.9 s later. On slower machines, the first took up to 27 s and the second up to 3.7 s. R's `arima(method = "CSS")` took 176 s for
that search on one core of [another machine](order-search.md).

### Many short searches

`throughput --coordinators 3 --workers 3 --clients 64,64,64,64,64,1 --seconds 4` searches twelve orders on 40 series of 35,040 rows, and checks the bits of every result. In two runs on an idle
32-core AMD EPYC machine, 64 clients reached 42 searches a second in the first step, where some waited 7 s for a worker's compiler, and 321 to 354 in the fifth, still rising. One client waited 28 to 32 ms at the median.

### Analysts during faults

`benchmarks/scripts/analysts-with-faults . --scale 0.02 --window 10 --searches 80` runs [the analysts](#forty-analysts) twice on three coordinators and six workers, here two times on that machine. No request or check failed.

| Window | p50, s | p95, s |
|---|---|---|
| Right after the loads, while the code is being compiled | 0.6 to 1.2 | 2.7 to 4.0 |
| Later, while a worker and then the leader are killed | 0.22 to 0.28 | 1.0 to 1.1 |

### Tables of many series

Four one-core workers and a four-core coordinator, on AMD EPYC virtual machines with AVX-512. The table is `arima_generate` with `shape => 'load'` and series of 30,000 rows on
average, and each search has twelve orders. `benchmarks/scripts/time-many-series bin/arimadb` runs the same statements on one machine. A concatenated search was also timed
[on the reference cluster](#cold-and-restarted).

The times of `arima_fit_each` are the call's duration times the workers, divided by the series. So they are also the seconds of 100,000 series on 100 workers, if the coordinator keeps up, which was not measured.

| `arima_fit_each` | Series | Milliseconds a series: later calls | The first call | Goal |
|---|---|---|---|---|
| `(0..3,1,0..2)` | 4,000 | 17.1, 14.5, 12.0 | 31 | 15 |
| The same with 0.5% of days missing | 1,000 | 43, 37, 40 | 82 | 30 |
| `(0..2,0,0..1)(0..1,1,1)[48]` | 1,000 | 40 | 63 | 30 |
| `(0..2,0,0..1)(0..1,0,1)[48](0,1,1)[336]` | 1,000 | 128 | 150 | 60 |

In its first call of a kind, a worker spends 5 to 17 s on compiling the estimator.

| `arima_fit` of `(0..3,1,0..2)` on 4,000 series, warm | Seconds | Goal |
|---|---|---|
| Concatenated | 0.35 to 0.46 | 1 |
| Pooled | 1.9 to 2.1 | 1 |

Twelve daily orders on 200 pooled series took about 80 core-seconds, against 0.3 concatenated.

`benchmarks/scripts/time-statsforecast` times statsforecast 2.0.3 on the same orders by conditional sum of squares. Both columns are the milliseconds of one thread for a search of rows in memory, with
compiled code, on a busy 32-core AMD EPYC machine. statsforecast fitted 4 series of each kind, and arimadb 8 to 40.

| Series | Plain: statsforecast / arimadb | Daily: statsforecast / arimadb |
|---|---|---|
| Generated load | 790 / 10 to 14 | 5,814 / 36 to 47 |
| Simulated households | 725 / 12 to 14 | 4,441 / 43 to 54 |
| Victoria's demand, half of them with 1% noise | 565 / 15 to 16 | 4,104 / 55 to 63 |

### Basic operations

`benchmarks/scripts/time-basics bin/arimadb` runs three coordinators and three workers, here three times on a shared 32-core AMD EPYC host.
The [journal](release-0.5.1.md) compares the releases.

| Case | Seconds |
|---|---|
| Cold search of 5e7 rows | 2.7 to 2.9 |
| Five warm searches | 1.0 to 1.1 |
| Load of a CSV file with 1e7 rows | 3.8 to 4.2 |

### Loading

`load --rows 3e8` times `arimadb load` of one file of `(meter_id, ts, kwh)` with 100,000 meters into a new table with a primary key, from the start of the process
to its end. The client shares an idle 32-core AMD EPYC machine with one coordinator and three workers, each of which stores every block. The first load on a new cluster includes the workers' compilation.

| File | Million rows a second, in successive runs |
|---|---|
| CSV by meter, on a new cluster | 12.6, 22.2, 20.6 |
| CSV by time | 14.0, 17.5, 17.5 |
| CSV in no order, 1e8 rows, on a new cluster | 5.7, 9.0 |
| Parquet by time, 1e8 rows | 7.8, 7.4 |

### Preparing data

`prepare` stores the results of the same statements on the same half-hourly readings in arimadb, in DuckDB with a database file, and in PostgreSQL, and checks that they agree.
These are seconds on an idle 32-core AMD EPYC machine with `--workers 1`: the median and the range of three runs. The slowest is usually the first, while the code is compiled.

| `--rows 3e8 --meters 100000` | arimadb | DuckDB |
|---|---|---|
| Clean into a table | 2.0 (1.7 to 6.7) | 1.8 (1.4 to 1.9) |
| Meters to feeders | 0.80 (0.75 to 1.2) | 0.28 (0.28 to 0.29) |
| Half hours to local days | 2.2 (2.1 to 2.3) | 1.6 (1.6 to 1.8) |
| Join weather | 1.7 (1.6 to 1.8) | 1.4 (1.4 to 1.5) |
| Remove duplicates | 8.9 (8.7 to 8.9) | 11.7 (11.5 to 11.7) |

PostgreSQL ran once, on a smaller table, with up to 8 parallel workers. That table has about 20 blocks, so arimadb uses at most that many cores for its scan.

| `--rows 2e7` | arimadb | DuckDB | PostgreSQL |
|---|---|---|---|
| Clean into a table | 0.58 | 0.50 | 11.8 |
| Meters to feeders | 0.38 | 0.043 | 1.3 |
| Half hours to local days | 0.29 | 0.080 | 13.3 |
| Join weather | 0.24 | 0.12 | 13.1 |
| Remove duplicates | 0.81 | 0.75 | 21.9 |

### Correcting many series

`benchmarks/scripts/time-corrections bin/arimadb` changes a table of 1e5 series and 3e8 rows while another client appends to it, here twice on an idle 32-core machine.
The reference cluster had 6e8 rows and no other writer.

| Seconds | One machine | The reference cluster |
|---|---|---|
| Upsert of a day of every series, 4.8e6 rows: the first after the load | 10 | |
| A later one | 4.9 to 6.1 | 4.1 |
| Then an UPDATE of one series' month: the median / the range | 0.14 to 0.16 / 0.08 to 0.38 | 0.21 / 0.14 to 0.29 |

### Commits

`commits` times one-row [INSERTs](../docs/catalog.md#small-commits) on three coordinators and three workers, and checks that the table has each row once.
The ranges are of two runs on an idle 32-core AMD EPYC machine; the last row is one run on a shared one. The rates rise while the JIT compiler works.

| Options | Case | Commits a second | p50, ms |
|---|---|---|---|
| `--clients 64,64,64,64,1 --seconds 5` | 64 clients, in the first 5 s | 870 to 950 | 55 to 61 |
| | 64 clients, after 15 s | 2,720 to 2,800 | 22 to 23 |
| | Then one client | 100 to 112 | 8.5 to 9.3 |
| The same with `--series 10000`, and so a primary key | 64 clients, after 15 s | 2,110 to 2,210 | 28 to 30 |
| | Then one client | 86 to 102 | 9.4 to 11.1 |
| `--clients 64,64,64 --tables 21 --seconds 8` | 64 clients that share almost no batch, after 16 s | 1,430 | 43 |
