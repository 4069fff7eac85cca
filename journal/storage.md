# Block format, codecs and the chunk sort

## Problem

A cold search reads a slice of every shuffled block for every chunk, encodes it, sends it, decodes it and sorts the chunk.
On 100 machines the bytes are the limit: each byte per row costs 0.3 s at 3e9 rows. On one core the four steps together
have a budget of about 25 ns/row. With 3,000 blocks a slice has only about 350 rows.

All times below are ns/row on a shared AMD EPYC VM with a load average of 15 to 40, where a 4-cycle dependency chain took
1.7 to 1.9 ns. JMH averages varied by a factor of two and once reversed a comparison, so the tables give the minimum over
many short runs of the operations in `io.arimadb.benchmarks.storage`. None of this was repeated on a quiet machine.

## Format

Pages have 256 rows, each with a checksum and an index entry, so a 350-row slice decodes about 610 rows. The page size
comes from that arithmetic; other sizes were not measured. A general-purpose compressor was not tried.

| Bytes/row, key and value | Shuffled over 10 blocks | Over 3,000 blocks |
|---|---|---|
| Full-precision ARIMA(2,1,2) | 6.98 | 7.73 |
| Load-shaped, 3 decimals, microsecond timestamps | 3.63 | 4.73 |

Uncompressed is 16. The common divisor of a frame removes 31 bits from each half-hourly timestamp difference.

NULL travels through redistribution as a reserved NaN, so the sort and the network carry no flags. One NaN would have made
a decimal frame binary, so decimal frames got exceptions.

## Codec tuning

Each row adds one change to the row above. Load-shaped rows, in cache.

| Change | Read | Encode keys | Encode values | Decode both |
|---|---|---|---|---|
| First version | 6.3 | 3.4 | 4.5 | 5.5 |
| Unpack 2 or 4 values per load; scale and prefix-sum in separate loops | 2.9 | 3.9 | 4.4 | 2.1 |
| Encoder loops rewritten for auto-vectorization | 2.9 | 5.1 | 4.9 | 2.1 |
| Join narrow values in pairs before packing | 3.0 | 2.9 | 4.8 | 2.2 |
| Split the decimal check into two loops; divisibility test without an unsigned comparison | 3.1 | 3.4 | 6.5 | 2.2 |
| Choose values or differences from 14 samples, and scan only the chosen ones | 3.1 | 2.1 | 3.6 | 2.4 |

The rewrite for auto-vectorization was a wrong guess for these rows: with the vectorizer switched off, encoding took about
as long. It stayed because it took full-precision values from 5.4 to 3.4. The split decimal check gained nothing and was
undone. Sampling costs 0.02 bytes/row.

The Vector API was not tried here. It boxes its vectors until C2 has compiled the loop, which a cold one-core worker would
pay for.

## Sort

One million pairs in 3,000 sorted runs; ranges of three runs, with both versions running at the same time.

| Keys | 11-bit LSD radix sort | Now |
|---|---|---|
| Consecutive integers | 50-55 | 5.8-7.6 |
| Half-hourly timestamps | 37-60 | 5.4-8.7 |
| With 1% gaps | 36-55 | 6.1-6.9 |
| With duplicates | 34-52 | 16-28 |
| With jitter | 41-65 | 19-30 |

Keys are divided by their common step. If they are then dense and distinct, a bitmap gives each one its rank, each value
moves once and the keys are regenerated (first three rows). Duplicates gain only from the division. Irregular keys get two
radix passes on their high bits and an insertion sort, which falls back to all passes if it moves too much.

## Result

| Full precision, 10 blocks | First version | Now |
|---|---|---|
| Read and encode | 16-27 | 9.3-11.3 |
| Decode | 6.3-9.4 | 3.1-3.2 |
| Sort | 50-55 | 5.8-7.6 |
| Encode a sorted block, for COPY | 11-16 | 8.7-11.3 |

The first three sum to 18-22, within the budget but well above the memory bound. Two gains remain. Whole pages inside a slice could
be sent without decoding, which would remove most of the first row when slices are long. And short slices cost about twice
as much to read (13-16 against 6-8 in one JMH run), because of their partial pages.

## Memory mapping

Blocks are mapped, because interruption closes a shared `FileChannel` and a slice would need two system calls. Deletion
first closed the arena under its readers and translated their exception. A stress test then failed once with a cancellation
that nobody had requested: on JDK 25, closing a shared arena sets the interrupt flag of a thread that is accessing it (1 of
300 tries in isolation). A read lock around each page copy now lets deletion wait.

Mappings lived as long as their softly reachable blocks, so a worker with spare heap reached `vm.max_map_count`: opening
70,000 files of 74 KB crashed the JVM. Positional reads would end that, and the read-ahead problem below. They were not
built, because they need either a descriptor for each block, whose limit is lower still, or an open for each slice. Instead
the mapping is separate from the block, and the oldest of 32,768 is evicted. Cycling through the 70,000 files, the worst case
for that rule, costs 83 to 114 µs a block. Below the limit, nine alternating runs on a loaded machine could not tell the
versions apart: slices took 7.2-10.0 ns/row against 7.2-9.2 before, and scans 6.3-9.5 against 6.3-9.5.

## Generator

The noise is a pure function of the seed and the row index, so only the recurrence is sequential. Generation takes 7-10
ns/row on the loaded machine, or 20 to 30 s for 3e9 rows, and was not tuned. Dealing each group of consecutive rows to all
blocks would give exact block sizes, but its bounded key gaps would compress better than a real shuffle. So a hash chooses
the block, and the mean block size is 16 standard deviations below the limit.
