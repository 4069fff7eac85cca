# One layout: the chunk size belongs to the cluster

## The problem

Up to 0.2.0 a search could choose its own `chunk_rows`. The start of a fit had to be the same in any chunking
([starting-rule.md](starting-rule.md)), so it was computed on chunks of the default size. That had three costs:

- Such a search laid the series out twice, and took a second path through `Estimator`.
- Default searches never took that path, but nearly all tests did, because it was the only way to get many chunks from a short series.
- The history checker always set the argument, on 20,000 rows. Its summaries ran on one default chunk. So the merge of summaries,
  their cached segments, and the histories that workers read from each other never met a fault.

## Options

These were weighed, not timed: the default path does the same work under each.

| Option | Verdict |
|---|---|
| Keep the argument, and give the checker tables of 1e8 rows | Keeps both paths, and the checker refits every search |
| Keep the argument, and compute the start on the search's own chunks | One path, but still a layout for each value. Blocks can be clustered into only one |
| A setting of each table | One layout a table, but new syntax for something that only tests need |
| **A setting of the cluster, fixed at creation** | Chosen. Tests run the production path on a few thousand rows |

## Details

- **The promise changes.** Bits are now a function of the chunk size too, and the sequential fit reads it from the cluster. I
  expected only last bits to differ. Three of the existing comparisons between different chunkings failed instead: a ridge of
  `RidgeTest`, one survey case, and (0,0,5) on a twice-integrated series, where a coefficient of 4.797 moved by 0.007. They agree
  when the sequential fit has the same chunks, and now test that. The cases of `EstimatorAgreementTest` still compare
  1 to 2,000 chunks with a sequential fit on one, within 1e-6.
- **Old records need no migration.** A missing chunk size reads as 0, which means 2^20. A stored search's `chunk_rows` becomes an
  unknown field. A search that 0.2.0 had started with `chunk_rows => 100` on 2e6 rows finished after the upgrade on 2 chunks, and
  its `request_id` still found it.
- **The removed arguments keep their positions** and refuse any value. Deleting them would have made a positional `'zero'` a `request_id`.
- **A conflicting `--chunk-rows` ends the coordinator**, once it has joined and knows the catalog's value. Until then it may serve
  statements, which is harmless, since they read only the catalog's value.
- **`lagging` and `seed_states`** became the system properties `arimadb.plainLagging` and `arimadb.unseededStates`. They apply only
  to searches that start from zero. A switch for all searches would have needed two clusters for the mix that the checker had in one.

## What the checker now reaches

The largest table has about 310 chunks of 64 rows. Small chunks alone do not ensure reads between workers, which need a history of
8,192 rows, so the checker lowers that threshold with `arimadb.minPeerHistoryLength`. One run of `check --seed 3 --faults crash
--duration 90`, with temporary log lines, counted:

| Event | Count |
|---|---|
| Requests that read histories from peers | 1,392 |
| Such reads that failed, and took the fallback | 381 |
| Summary segments taken from the cache | 52 |
| Models compared; violations | 280; 0 |

I expected these paths to show a fault. They showed none, in that run or in the suite's two. The only failure was in
`bench analysts`: its sequential fit read a thread-confined arena, which works only while a series is one chunk.

The workload also gained transactions that replace or delete up to one day in 20, all over a table, and late rows, which fill known
gaps without a DELETE. A late row lies under an older tombstone, so it detects an index that ignores versions.

## Benchmarks of corrections

Feeders can be generated from any row, so the client computes each corrected day without reading the table, and can load the
expected rows into a new table for the last comparison. Copying the table with `INSERT ... SELECT` would have trusted the
tombstones that are being tested.

`bench corrections --rows 2e7 --transactions 3` on three workers, before any change to tombstones, on a heavily loaded machine: a
warm search took 0.12 s. A search after 8,000 corrected days took 0.8 to 0.9 s, and moved 47 MB, the whole series, for 1.3 MB of new blocks.
