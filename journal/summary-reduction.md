# Long summaries: reduction and transforms

**Problem.** On 100 workers and 3e9 rows, the first search that needed 2^18 lags spent 14 to 22 s in summaries, although a worker
computed for 1.4 s. One correction cost a double-seasonal order 7.5 s. The first guess was the coordinator's link, but 300 MB take 3 s there.
Arithmetic on the memory budget explained the rest:

- A worker's result and history were budgeted at 8 MB, and a step at 100 MB. So the pass ran in 16 windows of about six workers each,
  one after another, while the others were idle.
- The 43 cached segments of one summary took 90 MB of a 100 MB cache. Any other summary evicted some.

## Options

None but the chosen one was built.

| Option | Verdict |
|---|---|
| Larger windows | The 300 MB remain, in a heap of 1.2 GB |
| The relay tree of large clusters | A relay that waits for all members hides which of them is slow. A slow relay makes ten stragglers, whose chunks are then rebuilt elsewhere |
| Sum the spectra, and invert once | Saves a fifth of the transforms, but doubles the messages, and fixed point suits a spectrum's range badly |
| A worker sends the difference from its last sums | The least traffic after a write, but the coordinator's total then depends on what each worker remembers |
| **Store partial sums, then reduce them** | Chosen. The expensive step keeps the usual hedging. The cheap one needs only timeouts, since leaving a worker out is harmless |

Partial sums and the coordinator's groups are named by their chunks and not by indexes, so a split in the middle of the series shifts nothing.
A partial sum ends where the hash of a chunk's interval says, which a write rarely changes. One for each chunk would take 100 MB of a
worker's 200 MB cache, and one for each worker would make a correction cost all its 50 chunks.

Eight groups and not one: the coordinator then receives 19 MB for 3e9 rows (computed), and a correction sends the sums of 13 workers and not of 100.
A response from the cache is not compared with the others for hedging, or the one worker that computes would be a straggler.

## Transforms

Thread CPU time in ns a row, on chunks of 596,003 rows, in three alternating runs on a quiet machine:

| Lags | Before | One transform for each block of rows |
|---|---|---|
| 2^10 | 6.0 to 6.7 | 7.0 to 8.5, before the fold was tuned |
| 2^14 | 19 to 21 | 10 to 11 |
| 2^18 | 51 to 56, and 69 to 75 until compiled | 26 to 30 |

Transforms along the lanes mostly read history and padding at 2^14 lags, and 2^18 used a scalar library. `BlockTransform` spreads one block
over the lanes, so all levels share one set of compiled loops. Its error is at most 7e-16 of the energy, against 9e-16 before.
A chunk of 2.3 blocks still needs five transforms at 2^18 lags, which is most of the difference between the levels.

The following were measured on a machine at a load of 50 to 90, and repeat only within about 30%.

| Variant | ns a row | Verdict |
|---|---|---|
| 2^18 lags: invert through two bit-reversal permutations, in scalar code, on each chunk's own center | 43 to 52 | No faster than before |
| The same by decimation in time, vectorized, on the common center | 22 to 29 | Kept |
| Arrays aligned to 64 bytes | Unchanged | The guess that split stores were the limit was wrong again |
| Reused buffers instead of 20 MB of allocation a chunk | Unchanged | Not kept |
| 2^10 lags without the Vector API's bounds checks | 4.0 to 5.4, from 5.7 to 6.4 | Unsafe for the whole process |
| 2^10 lags with the fold's constants in registers, AVX-512 / AVX2 | 4.6 / 7.3, from 5.7 / 8.1 | Kept. About as fast as the lanes were |

## Filter energies

In a cold search of `(1..3,0..2,1..2)`, three first levels took 1.2 to 1.5 s and two sets of energies 1.8 to 2.1 s. So the energies were the larger part.
Their loop kept 14 vectors live, and with AVX2 it took 11 or 18 ns a row from one process to the next, which suggests spills.

Two changes, measured together on the loaded machine, gave 10.5 ns instead of 14 to 19 with AVX2, and 6.2 instead of 7.6 with AVX-512. Heads now have a loop of their own.
The 18 fastest of the 66 filters decay within 1,024 lags, so they come from the first level; that alone removes 27% of the multiply-adds.
The remaining ones bound AVX2 at 17 cycles a row.

| Not built | Why |
|---|---|
| Energies from lagged products within short blocks, about 2.5 times fewer operations | The terms cancel on over-differenced series, which is where the energies are needed |
| The first level of d = 2 from that of d = 1 | Saves about an eighth of a cold search's summaries, but needs one more lag and a rule for the lost digits |
| 2^14 lags as a prefix of 2^18 | The bits would depend on which level a search happened to build |
| First levels stored with the clustered blocks | They take about 1.2 s for 3e7 rows on one core (the rates above, added up), so this would still shorten a restart. But each depends on the previous chunk's rows and on the differencing, and the energies on the series' first rows |

## Searches

Twelve workers with 1.2 GB heaps, each pinned to one hardware thread, on 3.6e8 rows of feeders. A quiet machine, three alternating runs at psql.
Twelve workers fit in one window, so this does not show the gain at 100. The energies' change is not included.

| `(2,0,1)(1,0,1)[48](0,1,1)[336]` | Before, s | Reduction and transforms, s | MB to the coordinator |
|---|---|---|---|
| First | 11.5 to 13.1 | 6.6 to 7.8 | 62, then 20 |
| Warm | 1.5 to 2.0 | 1.3 to 1.5 | 4 |
| After an append | 1.7 to 1.8 | 1.4 to 1.8 | 10 |
| After a correction | 4.0 to 4.1 | 1.7 to 1.8 | 15 to 19, then 13 |

The summaries took 3.1 s of the first search, and 0.4 to 0.5 s after the correction. Of what remains on the link, 4 MB are the first and last 2^18 values.
