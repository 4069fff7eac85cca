# The figures of release 0.1.0

Measured for commit 7ab38b9, whose benchmarks fitted `(0..3,1,0..2)` to series that an ARIMA had generated. They hid a factor of
ten on realistic load ([order search](order-search.md)). Figures are medians, with the range; one without a range is a single run.
Commands follow that commit's `bin/arimadb bench`.

## One machine

A virtual machine with 32 AMD EPYC cores (Zen 3, AVX2) and 125 GiB, on JDK 25. Unless stated, it runs one coordinator and
four workers with three replicas, and nothing else.

### 1e9 rows

`search --rows 1e9 --runs 1 --repeats 4`, which generates ARIMA(2,1,2) in full precision; add `--shape LOAD` for daily and
weekly cycles with 3 decimals. Generating the rows takes 30 to 60 s and is not timed.

| Seconds | ARIMA(2,1,2) | Load-shaped | Goal |
|---|---|---|---|
| First | 5.5 | 7.2 | |
| Cold | 2.76 (2.70-2.93) | 4.21 (4.01-4.30) | 5 |
| Warm | 0.36 (0.34-0.47) | 1.96 (1.91-2.12), **missed** | 0.6 |
| After appending 48 rows | 0.58 (0.54-0.71) | | |
| After correcting 48 rows in the middle | 0.58 (0.55-0.81) | | |
| Passes over the rows, per order | 1 | 1 or 2; 10 for (2,1,1) and (3,1,1), **missed** | 3 |

A cold search moves 7.6 bytes a row, or 3.8 for load-shaped values. A search after a write moves at most 0.1% of that. One
copy of the chunks takes 8.07 GB.

Single orders on the same tables, warm, with `--orders`:

| Order | Series | Seconds | Passes | Goal |
|---|---|---|---|---|
| `(24,1,0)` | ARIMA(2,1,2) | 0.41 (0.40-0.45) | 1 | |
| `(0,1,12)` | ARIMA(2,1,2) | 0.32 (0.32-0.32) | 1 | |
| `(2,0,2)` with a mean | load-shaped | 0.13 (0.12-0.14) | 1 | |
| `(2,0,1)(1,0,1)[48](0,1,1)[336]`, after `--prepare '(4,1,0)'` | load-shaped | 63, **missed** | 20 | 10 |

### 1e8 rows, beside the tag `baseline`

`search --rows 1e8 --runs 2 --skip-writes`, three times on each version, alternately.

| Seconds | `baseline` | Current |
|---|---|---|
| First | 4.37 (3.96-6.56) | 1.37 (1.35-1.64) |
| Cold | 1.81 (1.79-2.03) | 0.56 (0.51-0.81) |
| Warm | 0.69 (0.62-0.87) | 0.14 (0.10-0.17) |

### Billions of rows, beside the sequential fit

`search --workers 1 --runs 1 --skip-writes --models-file F` with `ARIMADB_JAVA_OPTIONS=-Xmx44g`, and `sequential
--models-file F`, each with the options below. The two ran at the same time on 30 cores. The worker has 27 GB for chunks,
so the second series, which is past 2^32 rows and needs 35 GB, does not fit in its memory.

| Options | First, s | Warm, s | Passes | Sequential, s | Relative error (limit 1e-6) |
|---|---|---|---|---|---|
| `--rows 3e9 --shape AR1 --orders '(1,1,1)'`, over-differenced | 19.1 | 3.3 | 10 | 88 | 0 |
| `--rows 4.4e9 --orders '(2,1,2)'` | 69.7 | 13.9 | 1 | 60 | 3.2e-14 |

No longer series has been run on one machine: 1e10 rows exceed this one's 80 GB of free disk.

### One core, beside R

`peer --workers 1` under `taskset`, which pins the client, the coordinator, the worker and R to one core. Both fit the same
1e7 rows. R uses `arima(method = "CSS")` with glibc told to keep freed memory, and only its fit calls count. Both runs were on
a shared 32-core AMD EPYC machine (Zen 5), and R took 239 s in each.

| Run | Search | Seconds | R's time divided by it | Goal |
|---|---|---|---|---|
| Little other load | First | 10.1 | 24 | |
| | The next 7 cold searches | 0.89 (0.61-1.84) | 270 (130-395) | 200 |
| Heavy other load | First | 15.1 | 16 | |
| | The next 7 cold searches | 1.48 (1.07-3.13) | 161 (76-224), **missed** | 200 |

The early searches share the core with the JIT compiler.

### The kernel

`kernel -- 'runFusedKernel|runScalarTwin'`, on the same shared machine. ARMA(2,2) SSE and gradient take 0.70 ns a row in
cache, and the scalar twin 31 ns: 44 times as long, against a goal of 10. A run beside other load gave 1.9 and 32 ns. The 13
multiply-adds of a row take at least 0.28 ns on this processor.

### Faults

`faults --rows 5e7`: three coordinators and eight workers. The fault starts as a warm search of 0.09 s is submitted, after
the second chunk copies exist. The models must stay bit-identical.

| Fault | Seconds added | Goal |
|---|---|---|
| A worker is killed | 0.16 (0.15-0.16) | 1 |
| A worker is paused | 0.63 (0.61-0.63) | 1 |
| A worker runs for a tenth of the time | 0.19 (0.18-0.25) | 1 |
| The leader is killed | 1.50 (1.38-1.69) | 5 |

### Loading

`copy --rows 5e7`: three workers, commit included. The time of `arimadb load` includes starting its process.

| Million rows/s | `bigint`, full precision | `timestamptz`, 3 decimals | Goal |
|---|---|---|---|
| CSV through one COPY | 22.4 (15.8-22.7) | 35.5 (29.1-36.3) | 3 |
| Binary through one COPY | 31.2 (28.9-31.3) | 29.8 (26.9-33.9) | |
| `arimadb load` of 32 CSV files | 11.4 (10.7-12.3), **missed** | 12.4 (12.1-12.9), **missed** | 20 |
| Binary COPY TO | 10.5 | 12.7 | |

## Clusters

The *reference cluster* is 100 workers with one core, 4 GiB and 4 segments each, and three four-core coordinators, with TLS.
They are virtual machines on shared AMD EPYC hosts, 2 ms apart, and their network runs on their own cores. Equal work took
up to three times as long on one as on another. Commands add `--connect`. During some runs, up to two workers or one
coordinator had been lost.

### 3e9 rows

`search --rows 3e9 --runs 1 --repeats 3 --warm-searches 3 --pause 10`

| Seconds | ARIMA(2,1,2) | Load-shaped | Floor | Goal |
|---|---|---|---|---|
| First | 27.1 | | | |
| Cold | 15.5 (15.5-16.9), **missed** | 11.9 (10.5-12.6), **missed** | 3 | 8 |
| Warm | 0.45 (0.36-0.74) | 2.11 (1.86-3.60), **missed** | 0.1 | 0.5 |
| Warm, at once after `--prepare '(4,1,0)'` | 0.59 (0.48-0.93), **missed** | | 0.1 | 0.5 |
| After appending 48 rows | 0.81 (0.79-0.86) | 2.59 (2.58-2.80), **missed** | 0.1 | 1 |
| After correcting 48 rows | 0.95 (0.85-1.09) | 2.49 (2.37-2.59), **missed** | 0.1 | 1 |
| Bytes moved: cold, after a correction | 23.3 GB, 8.2 MB | 12.2 GB, 4.3 MB | | under 1% |

The twelve ARIMA(2,1,2) models are within 7e-10 of `sequential --parallel-orders`, which took 106 s. The over-differenced
`(1,1,1)` on `--shape AR1` takes 1.49 s warm (1.40-2.22) and 10 passes, against goals of 3 s and 40, and equals the sequential fit.

| Phase of a cold search | Seconds | Limit |
|---|---|---|
| Counting keys | up to 1 | |
| Redistributing and sorting | 13 to 14 | The slowest workers' cores. An undisturbed worker needs 2.7 s of processor time for the whole search; a typical one 4 s in the process and 3 s in the kernel, and it loses 2 s to its host |
| Summaries and starts | 0.5 | |
| One pass, for all twelve orders | 0.4 to 0.6 | The slowest worker's multiply-adds |

The phases come from progress notices and `arima_iterations` of two searches. The load-shaped search is slower because two of
its orders have an MA root near the unit circle, and take 10 passes.

### Forty analysts

`analysts`, with four writes a second. No request and no check failed.

| Case | Series | p50, s | p95, s | Maximum, s | Goal |
|---|---|---|---|---|---|
| 40 searches in 10 s, a worker losing power after 5 s; 3 runs | all | 0.49 | 3.85 | 5.74 | p95 5, maximum 15 |
| | 3e9 rows | 1.07 | 3.31 | 3.72 | |
| | 3e8 | 2.99 | 5.42 | 5.74 | |
| | 1e6 to 3e7 | 0.44 | 1.54 | 3.41 | |
| | under 1e6 | 0.21 | 0.72 | 1.09 | p95 1 |
| `--scenario COLD_SORT`: during a cold sort of 3e9 rows; 3 runs | under 1e6 | 0.30 | 0.97 | 3.02 | p95 1 |
| | the cold 3e9 | 25.7 | 25.9 | 25.9 | |
| `--searches 400 --window 60`; 1 run | all | 0.30 | 1.74 | 8.36 | all finish |
| | 3e9 | 1.31 | 5.67 | 8.36 | |
| | under 1e6 | 0.14 | 0.47 | 0.68 | |
| `--scenario COLD_SERIES`: 40 at once, which redistributed once; 1 run | 3e9 | 35.0 | 52.9 | 53.0 | once |

### Scaling

| Seconds | 10 workers | 100 workers | 994 workers |
|---|---|---|---|
| 1e9 rows, cold | 245; 46 with a small read-ahead | 4.99 (4.69-5.35) | 3.55 (3.20-5.98) |
| 1e9 rows, warm | 0.99 (0.96-1.02) | 0.18 (0.15-0.25) | 0.23 (0.18-0.47) |

On 10 workers, the blocks exceed the page cache, and the disk's read-ahead is the limit. Both
cold figures there are first searches.

On 994 workers, 3e9 rows take 24.3 s first, then 9.4 and 6.8 s cold, 0.38 s warm (0.25-0.60), and 1.5 to 1.7 s after a write.
A cold search during which a machine lost power took 8.3 s. These runs merged through a tree; without it, which is the
default, a warm search takes 0.31 s (0.20-0.40). Every cluster size gave bit-identical models. At this size, cold searches
are probably limited by the number of messages, and warm ones by the coordinator ([journal](scaling.md)).
