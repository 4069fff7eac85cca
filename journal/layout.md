# Layout, merging and hedging

## Problem

Rows arrive in any order, and a fit needs them in consecutive chunks. Moving 3e9 rows takes seconds and a pass a fraction
of one, so the layout must be shared and survive writes, while a stale chunk must never be used.

## Decisions

These were settled by reasoning, except where figures are given.

**Pull, not push.** The worker that will hold a chunk fetches its rows. It alone knows what it lacks, so it can hedge on
another replica, and the senders keep no state. A lost chunk is rebuilt by the same code as a cold series.

**Replica sets as sources.** Blocks are placed on disjoint triples, so a reader asks 33 sources on 100 workers, not 100.

**Identity by version and a change log.** A chunk is named by the version that it was built from, so the name alone fixes
its rows. Whether it also serves another version is a question to the catalog's log of changed key ranges. Deriving "the
last version that changed it" from the manifest was rejected, because compaction erases that history.

The first log recorded each block's key range. A test that wrote one correction and one append in a single transaction
moved 332,309 bytes of a 692,500-byte layout: the block spanned half the series. Logging the occupied parts of 256 buckets
per block brought the same write under 1%.

**A merge tree over chunk indexes.** The tree of key halvings would also be fixed, but it is up to 64 levels deep and a
worker would need its shape. Aligned index ranges need nothing but the index. A write can shift the indexes, which costs
nothing since no merged node is cached.

**No history cache on workers.** A task needs the values before its chunk. Sending 512 of them for each of 2,862 chunks is
11.7 MB, or 0.12 s on the coordinator's link. But a worker holds a consecutive run, so only the first chunk of a run needs
them sent. Nothing derived from a neighbour is stored, except summaries, whose cache key includes the history.

**Lateness is relative.** A fixed timeout would hedge everything when forty searches share the cluster. An attempt is late
only against the finished attempts of its own job, and only when three quarters have finished.

## Measured on 10 one-core machines, 3e8 rows

Back-to-back warm searches took 0.27 to 0.48 s. The search during which a worker was paused took 1.27 s, and the one during
which a machine was destroyed 1.26 s. Each later probe of the silent worker cost one search 0.3 to 0.4 s. With 8 of 10
workers down and 7 of them restarted 12 s later, a search waited and finished after 50 s. All results had the same bits.

## Memory that is touched for the first time

A profile of a cold search showed 1.5 s of 5.7 s of compute time zeroing 240 MB of new chunks. Touching 256 MiB took 1.3 to
1.4 s when the hypervisor had to supply the pages, 0.95 s with huge pages, and 0.19 s or 0.03 s when they had just been
used. Freed pages went back to the hypervisor within 6 s. So huge pages alone do not help, and freeing is what hurts. Chunks
now come from slabs that are kept, with a reserve touched while the worker is idle. The item left the profile. The cost is
that a worker's memory never shrinks.

The pool also avoids closing one shared arena per chunk, which stops all threads at a handshake.

## Second copies

At first they were made at full pace as soon as a worker had built its chunks. Per-machine traffic showed them competing
with the slower workers that were still fetching. They now pause during a large redistribution and slow down during
searches. This change was not timed alone. chunk-placement.md replaces these copies with builds from local blocks.

## First search after a start, 3e8 rows on 10 machines

| Code | First cold | Warm |
|---|---|---|
| Before the generated kernels | 30.0 s | 5.0 s |
| Generated kernels, one pass, kernel warm-up, memory pool | 22.0 s | 1.6 s |
| Faster codecs and sort, summary on the interleaved lanes | 19.8 s | 1.7 s, then 0.33 to 0.48 s once compiled |

Each is one run. The wrong guess was that a cold search is bound by the network. On these machines it is bound by the one
core, which runs the network stack, TLS, the JIT compiler and the sort; redistribution.md continues from there.
