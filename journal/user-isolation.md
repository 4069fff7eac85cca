# Another user's latency under overload

## Problem

With [the memory budget](memory-budget.md) no process exited, but in `bench overload` another user's 40 ms search took 1.1 to 4.1 s
beside 343 cursors (`CURSORS`), and up to 1.7 s beside 127 transactions (`TRANSACTIONS`). The goal is 1 s. It was worst on a new
cluster with three coordinators, so all runs here use one, on an 8-core virtual machine that also runs the worker and the clients.
Heaps are 2 GiB. Equal runs differed by a factor of two or more, so single figures are only indications.

## Causes

The benchmark now prints when its slowest search started. For that interval we read each process's flight recording, and samples
of the runnable threads from `/proc`. The machine was 95 to 100% busy with 20 to 85 runnable threads, and a search is a long chain
of thread wake-ups. No `fsync` was among the long waits, and nothing spills.

| Evidence | Cause | Change |
|---|---|---|
| The submission waited 1.4 s, while over 100 records queued in the leader | Each cursor pinned its table with its own record after 2 s | Readers of the same tables share a pin |
| Up to 51 runnable session threads | Nothing limited a user's planning, merging and formatting | A user's statements queue for planning and for scans |
| A pass of 20,000 rows took 0.3 to 0.4 s, with all 8 carrier threads runnable | Up to 64 pages were decoded on virtual threads, which are not preempted. Passes use the same carriers | Decoding takes a user's core permit |
| Each idle follower used over 2 cores | The load's 64th block started the estimator's warm-up, and with it C2, on all coordinators | The warm-up sleeps while the machine is saturated |
| Starting query processes during the slowest search | The spares started 10 s after the coordinator, in the middle of the burst | They start at once on more than four cores |

## Measurements

The slowest search in seconds, one figure for each run. Each row includes the changes above it. Starred runs had a flight recording.

| Build | `CURSORS` | `TRANSACTIONS` |
|---|---|---|
| Before | 1.53, 3.52* | 1.39, 1.07* |
| Shared pins | 1.45, 2.93* | 0.99, 1.42* |
| Admission | 1.00 | 1.82 |
| Core permits for decoding, and the slower warm-up, which were not timed apart | 1.21, 0.94, 0.83, 0.83*, 0.43*, 0.43, 1.88, 1.24, 1.01 | 0.38, 0.26, 0.36 |
| Early spares | 0.995, 0.60, 0.49, 0.68, 0.77, 0.63, 0.43, 0.56 | 0.49, 0.34, 0.40; as the first scenario 0.70, 0.60, 0.91 |
| The same with one coordinator | 0.54, 0.83, 0.59 | 0.24, 0.29, 0.58 |

Shared pins removed the wait in the log, but not the maximum, which moved to the next cause. With admission and early spares,
`CURSORS` gave 0.75 s, and 1.95 s with the admission limit lifted. The heavy user lost nothing measurable: the cursors take 11 to 14 s
as before, and the transactions 23 to 32 s instead of 34 to 38.

The margin is small. During the 0.995 s the machine was mostly idle but for the collector threads of the coordinator and the worker;
we suspect first touches of heap pages, which are slow on these machines. With everything on four cores and one coordinator, the
two scenarios took 1.14 and 1.05 s.

## Options not taken

| Option | Why not |
|---|---|
| A permit for a whole statement | Its holder can wait for a client, or for memory that a queued statement holds. So a permit expires after 1 s |
| Expiry after 3 s | 1.10 and 0.69 s in `TRANSACTIONS`, whose load then took 40 to 44 s |
| Admission of every statement | ROLLBACK, `pg_cancel_backend` and searches would queue behind their user's scans. Not built |
| Lower thread priorities | An unprivileged process cannot raise them again, and threads that a session starts inherit them. Not built |
| No warm-up | 0.58 and 1.17 s in `TRANSACTIONS`, so it was not the only cause, and first searches need it |
| Two concurrent handshakes for each user name | 0.47, 0.73, 1.18 and 0.94 s, alternating with 0.43, 1.88, 1.24 and 1.01. But unauthenticated clients could then delay that user's logins |

## The other scenarios

Single runs before the last change. The slowest search excludes forced collections.

| Scenario | Outcome | Slowest search |
|---|---|---|
| `SEASONAL_SEARCHES`; one coordinator, 4 GiB | Finishes in 154 s | 0.72 s |
| `SHORT_CHUNKS`; likewise | Is refused after 22 s, its table's generation included | 0.72 s |
| `MANY_CHUNKS`; one coordinator | Finishes in 107 s | 0.59 s |
| `MANY_BLOCKS`: 70,000 blocks on one worker, with `vm.max_map_count` at 65,530 | Finishes in 37 s | 0.18 s |
| `DELETED_KEYS` | Finishes in 1.1 s | 0.35 s |
| The other 19 | Finish, time out or are refused | At most 0.53 s |

With 400,000 fits stored, a poll took at most 18 ms, and 11 ms with 40 sessions at once.

Beside three such seasonal searches, another user fitted one order on the same 2e7 rows 66 times. Two fits near the start took
1.8 and 1.4 s, the others under 1 s, and the median was about 0.17 s.
