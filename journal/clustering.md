# The sorted form as the stored form

## Problem

Sorted chunks were only a cache. A restart, an eviction, a second column or a round of corrections repeated the all-to-all exchange:
12 s of a cold search of 3e9 rows on 100 workers, and 77 s after a power loss beside other searches.
[Corrections](corrections.md) has the commit protocol. This entry has the rest.

## Sharing one exchange with a waiting search

| Option | Outcome |
|---|---|
| The search builds its chunks, and clustering stores them | Not built. It serves one numeric column without NULLs; any other table is exchanged twice |
| Clustering emits the chunk as a by-product | Not built. In the background it cannot know which column will be fitted |
| Each chunk's build waits for its range's sort | Not built. The sort and the build would each hedge, on different workers |
| The search waits for all sorts, then reads the new blocks as if they were committed | Chosen |

The last costs an encoding, a write and a decoding more than a direct build, and a barrier. Work stealing keeps the barrier short.
Chunk placement knows nothing of clustering: it sees a manifest in which a sorted block hides each range that has not changed since.
A range that has changed, or whose only copy is on a slow worker, is built from the old blocks.

## Later writes

A rebuilt chunk needs the rows of every block that is not folded yet, about 16 on average under settlement.

| Option | Outcome |
|---|---|
| Patch the previous chunk with the blocks after its version | Not built. A merge gives old rows a new commit order, so it would often have to fall back |
| Write each transaction as one block for each replica group | Not built: 333 blocks a transaction on 1,000 workers |
| Cache the slices of each later block, before tombstones | Chosen. The key is a block id, so nothing is ever invalidated |

## Write amplification

Each of `ClusteringPlanner`'s thresholds bounds the rows that a rewrite costs. The row counts are for the default `--chunk-rows`.

| A range is rewritten when | Rows written for each row that was changed |
|---|---|
| A sixteenth of its rows are outside its base block, and they are at least 65,536 or keep a block of that size alive | At most 16 |
| An eighth of its base block's times are deleted | At most 8 |
| Its base block and later ones within it have a third as many deleted rows as it has rows | At most 3 |
| It has more than 16 later tombstones, and more than one for each 4,096 rows | About 80 for corrections of 48 rows |
| More than 32 later blocks of 65,536 rows overlap it | At most the table's rows for each 2 million written |

## Rebalancing

Moving a range by clustering it again costs a sort that a copy would not, but adds no mechanism, and is rare.

## Mistakes

- A sorter was dropped from a job at its first failure, although a source is as often the cause. A test of a fresh cluster, whose
  workers did not yet know each other's addresses, ended with half of its ranges on the wrong worker. I first blamed the copies, and a
  retry there made the test pass once. A sorter now keeps its ranges for 2 s.
- The simulation found that rebalancing looped forever around a worker that sent heartbeats and answered no call: repair had emptied
  it, so it was always due its share. Only workers that answer take part now.
- One worker without room kept a whole table from being clustered. The simulation found that too.
- The rule of 32 later blocks first counted small ones, so a burst of scattered one-row commits could rewrite a table.
- With 128 rows a chunk, six tables became 565,746 files and filled a worker's heap.
