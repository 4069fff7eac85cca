# Percentiles and ordered aggregates of many groups had become slower

**Found by** a model that compared [the fix for spilling](groups-and-joins-do-not-spill.md) with 0.6.0. No release has the bug.

**Symptom.** On 3 million rows in 300,000 interleaved groups, `percentile_cont` and `array_agg` took twice as long as in 0.6.0, and an ordered `string_agg` four times. With up to 1,000 groups, or 100,000 rows, nothing differed.

**Cause.** That fix set DuckDB's `threads` to 3. It then apparently starts new partial states whenever a small hash table is full, and must merge them.

**Fix.** Two threads. These are seconds of processor time in DuckDB alone, from single runs on an overloaded machine:

| Query | 1 thread (0.6.0) | 2 | 3 |
|---|---|---|---|
| Ordered `array_agg` of numbers, as for a percentile, 3e6 rows in 300,000 groups | 0.53 | 0.64 | 2.22 |
| Ordered `string_agg`, 1e6 rows in 100,000 groups | 0.42 | 0.35 | 2.08 |
| The same, 3e6 rows in 300,000 groups | 1.00 | 3.86 | 6.01 |
| The same, 7.2e6 rows in 150,000 groups | 5.23 | 6.30 | 12.47 |
| DISTINCT of 8e6 values | 1.58 | 1.59 | 0.66 |
| EXCEPT of 5e7 values each | `53200` | 26 | 19 |

**Tried.** One thread with `operator_memory_limit` at 512 or 600 MiB still failed the EXCEPT. `threads` cannot be set for one statement.

**Test.** None times it. `SpillIntegrityTest.countsMoreGroupsThanOneHashTableHolds` fails with one thread.

**Cost.** DISTINCT of millions of values is as slow as in 0.6.0 again. The third row remains slower than in 0.6.0, probably because its states need between half and all of the memory limit.
