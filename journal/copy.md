# COPY throughput

## Problem

The goals are 3e6 rows/s of CSV through one COPY, and 2e7 rows/s for a parallel load. A load is one transaction, so
it also arrives through one COPY. With parsing on the session's thread, CSV reached about 4e6 rows/s and binary 1e7.
The socket alone carries 1.4 to 2.8 GB/s (wire-protocol.md), or 5e7 to 1e8 binary rows of 26 bytes.

All figures are in millions of rows per second. They come from 32 shared cores at a load average of 20 to 40, so they are
noisy and understate the parallel variants.

## Design

The session's thread cuts the stream into 256 KiB buffers at row boundaries, a shared pool parses them, and the session's
thread appends the results in stream order. That order keeps sorted input sorted, and makes the reported error the first
one, with its true line number. Several connections sharing one transaction would scale further, but need a protocol
extension that psql could not use; that was not built.

## What each change gained

The parser and writer alone, on 8e6 rows in memory. Each range covers the medians of three alternating runs.

| | CSV: bigint, 17 digits | CSV: timestamptz, 3 decimals | Binary: timestamptz |
|---|---|---|---|
| One thread | 3.8-4.8 | 4.5-6.4 | 21-26 |
| Only the vectorized search for quotes | 4.8-6.6 | 5.3-6.2 | 13-25 (same code) |
| Only 12 parser threads | 20-24 | 25-45 | 30-78 |
| Both | 42-53 | 58-64 | 34-66 (same code) |

Finding a CSV row boundary needs the quote state, so the first version examined every byte on the session's thread. That
hardly mattered with one thread and became the bottleneck with twelve. Writing binary COPY from column vectors without
boxing took the writer from 9-15 to 27-46.

## End to end

`arimadb bench copy`: 2e7 rows through pgJDBC to three replicas, commit included. Each range is four
consecutive runs on one cluster with a 0.9 GB coordinator heap; the versions were not alternated.

| | Before | After | After, on a second cluster |
|---|---|---|---|
| CSV in, bigint (includes JVM warm-up) | 2.8-4.3 | 5.7-13.4 | 3.0-9.4 |
| CSV in, timestamptz | 3.6-4.3 | 15.1-27.3 | 10.4-25.4 |
| Binary in, bigint | 9.8-10.0 | 14.5-17.8 | 12.5-16.9 |
| Binary in, timestamptz | 9.1-10.2 | 16.7-23.7 | 19.6-23.0 |
| Binary out | 3.5-4.5 | 6.9-10.1 | 6.3-7.8 |

On a file of 5e7 rows, psql's `\copy` reached 5.8-11.0 and `arimadb load` 5.7-10.6, at a load average of 40. So the
parallel load has not been shown to meet its goal.

Stack samples of the session's thread show no single remaining cost on input: waiting for the oldest buffer, reading the
socket, and growing the block's arrays. On output it mostly waits for scan pages. A 4 GB heap gained nothing measurable.

## What failed

The first benchmark ran the coordinator out of heap, although the rows in flight were bounded. Each of 32 idle executor
threads still had its last task, with a block of about 27 MB, on its stack. A task now runs in its own stack frame.
