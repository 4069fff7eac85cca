# From a sorted block to a summarized chunk

**Problem.** After a restart, an eviction or a settlement, and in every cold search, a worker decodes and summarizes all its
chunks. In 0.3.0 an evicted series took 12 s on the reference cluster. A list of the tasks of the 72 orders `(0..5,0..2,0..3)` on feeders
showed what a random search needs: three first levels, two sets of energies, and usually one or two second levels.

Times are thread CPU time in ns a row, on chunks of 596,523 feeder rows, on four one-core machines (Zen 5, AVX-512). Separate processes
differed by a factor of two on one machine, which hid every small gain and once suggested a regression. So the summaries' versions alternate
within one process, and each range is that of the machines' medians. The build's figures are the best of three processes on each.

| Step | 0.3.0 | Now | Floor, computed |
|---|---|---|---|
| Copy and verify the pages | 0.6 to 1.2 | 0.5 to 0.9 | 0.2 |
| Decode into key order | 6.2 to 10.2 | 2.6 to 3.4 | 1 |
| Interleave the lanes | 1.3 to 2.3 | 0.8 to 1.9 | 0.2, a measured copy |
| A first level | 4.3 to 5.2 | 5.4 to 6.9, with the energies | 1.5, with the energies |
| A set of energies | 6.1 to 7.9 | | |
| The first levels and energies of a search | 25 to 31 | 11 to 14 | 3 |
| 2^14 lags | 7.2 to 9.7 | 6.9 to 9.3 | 1.5 |
| 2^18 lags | 21 to 30 | 19 to 31 | 4 |

## Energies without filters

The 48 filters took 144 multiply-adds a row, and a pass of their own, which waited for the slowest worker once more.

| Option | Verdict |
|---|---|
| Shorter tiles, so that more filters are interpolated | About 65 multiply-adds, on paper |
| Low-pass filter, decimate, and run the filters on that | About 35 on paper, with filter transients at every lane's ends |
| Moments from the transform's low bins | Needs 50 to 90 bins a block, which cost more than the moments |
| **Near pairs from the block spectra, far pairs from 20 moments** | Chosen: 1.4 to 1.8 ns, and no pass |

[The earlier entry](summary-reduction.md#filter-energies) rejected lagged products within blocks because their terms cancel on over-differenced
series. They do, but the block sums give the total for `r = 1` without cancellation, and the rest has a factor of `1 - r`. Against
double-double on differenced white noise, the error is now at most 2.4e-13, and was below 1e-13 for most roots. It is smooth in the root, so
interpolation does not amplify it. On differenced feeders both methods reach 1e-12 to 3e-12 at the slowest roots.

The first version used that form everywhere, and lost three digits at the fast roots of an undifferenced series, where it is the form
that cancels. It now depends on the chunk's smoothness.

The energies need the series' center, so a chunk's products are no longer centered on its own rows and shifted. A correction of the first 512 rows
now recomputes every first level, as it always did the energies.

## Three differencings

`d = 2` follows from `d = 1` by a second difference of the products, with one more lag. That loses the ratio of the two energies, so it is
done only up to a ratio of 4. Deriving `d = 0` too would save 5 ns. Adding the products up twice amplifies their errors by about 1e4, and doing it
on the spectra needs a second set of sums and of moments. It was not built.

## Decoding

A sorted block went through the two passes of the grid sort, and its regular keys were unpacked from zero bits. A run of consecutive keys is now
copied to its slots. The guess was that this needed a reader of its own, but as a mode of `GridSorter` it also serves corrections and gaps.

A trace then showed 150 to 260 ms for the one chunk that an append changes, against 30 to 120 ms after a correction. The last chunk fills little of
its interval, so it had no grid, and took the general sort. It now gets slots from its first key on. That gain was not measured alone.

## What gained little or nothing

| Change | Result |
|---|---|
| Transforms with constant geometry, whose loops have linear indexes | A butterfly in the level 1 cache takes 5.7 ns instead of 12, but no level gained beyond the noise. Kept, since it does not depend on inlining |
| Sum the spectra of eight lanes at once, and twist while folding | 3 to 8% of the first level. Kept |
| Aligned native buffers | 6.6 to 7.8 ns a butterfly. Aligned heap arrays take 4.4, but Java cannot request them |
| Huge pages for the chunks' memory, on two of four workers | No difference in a warm profile |
| Interleave the lanes with a vector gather | 0.6 ns instead of 0.9, but far slower until it is compiled |

The transforms thus stay four times above their floor. The likely cause, from counting bytes, is the traffic to the level 2 cache.

## Summaries of pieces

A settlement changes a chunk in about five places. A prototype cached the first level of each piece under a hash of its values, which
keeps the bits independent of the history of writes. On the same machines:

| Rows of a piece | From scratch | After five corrections | Cache, for a chunk and a differencing |
|---|---|---|---|
| The whole chunk | 4.4 to 5.6 | 4.5 to 5.6 | 15 KB |
| 65,536 | 13 to 19 | 6.9 to 11 | 150 KB |
| 16,384 | 23 to 49 | 6.3 to 14 | 555 KB |

Reading and hashing the rows, and each piece's history and inverse transforms, cost more than the whole scan now does. The prototype was not
tuned, but pieces cannot help the second level, whose blocks are as long as they are. So a search after a settlement still costs what
the changed chunks cost, and not what the corrections do. In a profile of that, drawing the gaps took 30% of the rebuild, the build 25%, and the first levels
and the second level 20% each.

Patching a copy of the previous version would save the 3 ns of decoding, and needs that version to be kept. Summaries on disk would
save only restarts, which the leader's preloading covers. Neither was built.

## The second level

On four series, it was needed by `(5,1,3)`, with a pair of roots at a period of 6 rows; by `(4..5,2,3)` and `(0,0,1..3)`, with roots near -1; and by
`(2,2,2)` or `(5,2,2)`, with a slow pair at a wide angle. Without it these would iterate on the rows in every search, so it stays. A first level of 2,048 lags
should serve about half of them; that was not tried.

## Searches

Twelve orders at psql, on 1.2e8 feeder rows and the four one-core workers. Each column is one run, and the second includes the
other changes of this release. "Invalidated" names every chunk anew, so unlike a real eviction it also discards the summaries.

| Seconds | c8aa4d3e | ff2dea17 | Goal on 100 workers |
|---|---|---|---|
| Cold, the first search after the start | 10.6 | 5.9 | 6 |
| Warm | 0.9 to 1.4 | 0.6 to 1.3 | 0.4 |
| The first search that needs the second level | 2.9 | 1.9 | 2 |
| After an append | 1.3 to 1.7 | 0.8 to 1.5 | 0.6, missed |
| After a correction | 1.2 to 2.6 | 1.1 to 1.4 | 0.6, missed |
| Invalidated | 4.0 to 4.5 | 2.6 to 3.3 | 2, missed |
| 30 s after a restart, with six series | | 1.6 | 3 |
| Settlement at 1e7 rows a worker, without faults: p50 / p95 / maximum | | 1.1 / 2.1 / 2.8 | 2 at p95, missed |

With six such series in use, a worker had reserved 89 to 113 MB of heap, and its live heap was 129 to 144 MB. By their sizes, more than half of
the cached statistics are the kernel's block moments. `bench survey` had no finding in 1,968 pairs of 3,000 to 3e6 rows.
