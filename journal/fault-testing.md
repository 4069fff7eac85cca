# Fault testing

## Problem

A fit's correct answer depends on which concurrent writes it saw, and under faults a client often does not know whether
its own write committed. The checker must find the snapshot without trusting the server.

## Design

| Option | Outcome |
|---|---|
| Map `snapshot_version` to rows | Rejected unbuilt: a server that pins the wrong version would agree with itself. |
| One writer per table | Rejected unbuilt: no concurrent commits, and an unknown write can still commit after its successor. |
| Clients lock key ranges, and each write adds a marker row | Chosen. Concurrent writes commute, so a snapshot is a set of writes. Each scan reveals that set and narrows the commit time of every unknown write. The cost: concurrent writes never overlap. |

A TCP proxy cannot duplicate a call or lose only its reply, so the proxies speak gRPC. The first plan gave each node its
own proxy addresses by repeating `--coordinators`. Repeated list options accumulate, so the launcher's advertised port
now depends on the source node instead.

## Sensitivity

The first runs all passed, which says little. So besides the planted histories of `HistoryCheckerTest`, three bugs were
compiled into a copy of the product, and each was run once with `--seed 2 --duration 60`.

| Planted bug | Violations that it caused |
|---|---|
| A cached chunk is reused whenever its row count matches | 21, in 56 searches; those printed were wrong models |
| One task result in 2,000 is counted twice | 9, in 69 searches. At least 3 were within 1e-6, and only the bitwise comparison found them. |
| A coordinator reads its local catalog without asking the leader | 1, in 53 scans: a write acknowledged 53 ms earlier was missing |

Stale reads are the weak case: one short run can miss them.

The logs and the code also showed what the first schedule never reached: chunks always fitted in memory, and nothing
depended on a repaired replica. Hence the small memory budget of odd seeds, and the final loss of four disks in two steps.
Catalog snapshots need 10,000 log records, so only long runs reach them. Relays need 256 workers, or
`-Darimadb.treeMergeWorkerCount=2 -Darimadb.twoStageWorkerCount=2`.

## Findings

- **A repeated `request_id` failed with `42P01`** if it had `time_from` or `time_to` and the table had been dropped, because
  the bounds were parsed with the table's schema first. A client that had lost the first reply would conclude that no
  search existed. The bounds now use the time type stored with the original search. The checker at first missed this too,
  as it allowed `42P01` for any request after a drop.
- No wrong model, lost write or hang in the runs below.
- The checker's final reads were quadratic: one query by `request_id` per search took over 4 minutes with 4,240 fits, and one
  listing replaced them. That run (seed 6, 540 s, 24 clients) was stopped without a verdict after a further 10 minutes of
  checking on an overloaded machine. The possible snapshots double with each concurrent write, so prefer more runs to more clients.

| Seeds | Options | Models compared |
|---|---|---|
| 1 to 5 | 30 to 150 s, first schedule | 1,868 |
| 7 to 10, 30 to 35 | 60 s | 2,317 |
| 11, 12 | 120 s, `--rows 400000` | 546 |
| 20 to 22 | 90 s, `--workers 8`, relays on | 630 |
| 2 to 4, 40, 41 | 60 to 100 s, after the fix | 863 |
| 6 | 300 s, `--rows 2000 --clients 28`, after the fix | 1,322 |

Only the run without a verdict passed 10,000 log records, so no run in this table covers catalog snapshots.
