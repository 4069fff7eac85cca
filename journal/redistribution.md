# Processor time of redistribution

## Problem

On 100 one-core machines a cold search was CPU-bound. Each worker sent and received 3e7 rows (230 MB), and spent 3 to 5 s
of user time on them: decoding pages, encoding them again, copying messages, sorting, and compiling all that code.

## Method

One process, pinned to one core with a 1.2 GiB heap, fetches from its own port over mutual TLS, so it pays for both ends.
It builds 29 chunks of 2^20 full-precision rows from 2,904 shuffled blocks in 33 sources, several times in a row. Figures
are CPU seconds per build, user plus kernel, from each thread's `schedstat`. Key counting is not included.

The machine had 32 cores and a load average of 35 to 110. Versions ran side by side on different cores, and equal runs
differed by up to 60%. The driver was a temporary program and is not in the repository.

## Result

Three processes of each version. "After" excludes the warm-up, which takes 15 to 19 s before the first build.

| | Before | After |
|---|---|---|
| First build | 12.0, 16.4, 16.9 | 5.3, 5.8, 6.8 |
| Second build | 6.0, 6.4, 8.3 | 2.7, 3.6, 3.8 |
| Sixth build | 3.2, 3.9, 5.1 | 2.0, 2.8, 3.2 |
| Compute thread in the sixth | 1.4 to 2.1 | 0.8 to 1.3 |
| Event loop in the sixth | 0.7 to 1.0 | 0.7 to 1.3 |
| C2 in the sixth | 0.4 to 1.4 | 0.1 |
| Bytes sent per row | 7.82 | 7.88 |

The goal was a third of the time, and it was missed: early builds take about half, later ones about two thirds.

## Changes

Each was added to those above it. The first three were run alone only once, so their times are weak evidence.

| Change | Effect |
|---|---|
| Send bit-level slices of stored frames. Store each value directly in the slot of its key, and derive a full grid's statistics and packed keys by arithmetic. | No measurable gain: the compute thread took 1.7 to 1.9 s, against 1.3 to 1.9 s. Cache misses in the 8 MB of slots cost 19 ns/row. |
| Keep rows in transit in pooled 16 KiB buffers, and parse responses straight into them. | Memory growth in the first two builds fell from 730 to 115 MB, and garbage collection from 2.8 to 0.2 s. |
| Partition rows into buckets of 32,768 slots before moving them. | The sort fell from 0.57 to 0.28 s in profiles. |
| Disable Netty's leak detection. | Event loop 0.65 to 0.99 s, against 1.02 to 1.28 s. A profile accounts for only 0.02 s, so most of this may be noise. |
| Keep gRPC in C1 code. | C2 in the fifth and sixth builds fell from 0.6-1.5 s to 0.1-0.2 s. The event loop's change was within the noise. |
| Warm up on synthetic blocks. | First build 5.0 to 5.2 s, against 9.4 to 10.2 s. |

The largest cost was the JIT: 5 s of a first build, and C2 was still busy with Netty's many lukewarm methods in the
seventh. `MaxNodeLimit` makes C2 abandon them; `CompileCommand=exclude` would also exclude C1. A process that lives long
enough to amortize C2 probably loses a little by this. The launcher script leaves it out for coordinators, where it was not measured.

The warm-up uses synthetic blocks because one worker's share of a shuffled table is sparse, and would compile the radix
sort instead of the grid sort. It also fills the buffer pool, which then holds a tenth of the heap, at most 128 MiB.

## Rejected

- **Whole pages, trimmed by the receiver.** Not built. A batch of four chunks has 5.6 pages per block, so the edge pages
  would add 18% to the bytes, and far more after a small correction. Slices add 0.8%.
- **One scalar loop for unpacking, scaling and prefix sums.** The compute thread's time did not change. C2 worked less in
  two of three runs, but [storage.md](storage.md) measured separate loops as twice as fast on narrow values.
- **Mapped files for the warm-up's blocks,** with 150 rounds instead of 250, to avoid a deoptimization on the first real
  block. First builds took 5.1 to 6.8 s, with as much C2 time as before.
- **Disabling Netty's recycler.** No gain in one run.

## Remaining costs

C2 still takes 1.3 to 1.8 s of the first build. The event loop (TLS, system calls and 16 KiB HTTP/2 frames) now costs as much
as the compute thread. Larger frames were not tried. Key counting still decodes one key page per block and chunk.
