# Two delays in fault runs

The causes and the fixes are in [a later entry](../../search-admission.md). What follows are the attempts before it.

No case scripts. Each was seen once by a model that ran the [fault tests](../../fault-testing.md). Neither gave a wrong answer.

## Searches that evict each other's chunks

About ten searches on different snapshots, on workers with 80 KB for chunks, took up to 10 minutes a fit. Nothing limits the running searches by the
workers' memory, and that is unchanged. A model testing the system under load saw the evictions in five configurations, but the concurrent searches took at most
1.2 times as long as in turn. Each request pins and finishes at least one chunk, so such searches do advance.

A later attempt used the original sizes: ten searches on ten snapshots that differed in every chunk, three workers with 80 KB each, and 60,000 rows, with and without gaps, plain and seasonal.
Together they built 1.7 to 2.1 times as many rows as in turn, and all finished within 6 s. That run had no faults.

A third attempt started six searches at the same instant, on one worker whose memory held one of their series. In six runs they built 3.6 to 4.7 times as many
rows as in turn, and took 6 to 12 s instead of 2 to 2.5 s. `SearchRecoveryTest.concurrentSearchesBuildEachChunkOnce` does the same, and is expected to fail.

An eviction policy cannot help, since at each pass five of the six series are absent whichever it keeps. Running such searches in turn would break the rules that a short series never waits
for a long one, and that an owner can always run four fits.

**Failed attempt.** In a prototype, a worker served one table until that had no request for 0.3 s. One run of the test built 1.9 times as many rows as in turn, and took 7.9 s, which is no gain.
A worker cannot tell a pause between passes from the end of a search, so the turns would have to come from the coordinator.

`bin/arimadb check --seed 30001 --faults rebalancing --duration 300` reproduces the delay on an overloaded machine, although it passes. Over 100 fits were waiting or running, and passes of 383 chunks
took up to 18 s. Three changes were tried:

| Change | Outcome |
|---|---|
| A request always gets an eighth of the worker's budget, whatever others have pinned | Not kept. Ten concurrent searches made about a tenth fewer requests, in the same processor time. In the fault run, 3% of about 416,000 requests were cut short |
| No limit on the histories that the coordinator sends at once (`HistoryWindow`) | Not kept. One comparison gave 410 passes in 20 s instead of about 350. A whole run without the limit held `CopyBlock` for 22 s instead of 166 s, but at half the load, and its queue still reached 117 fits. The limit bounds the heap; one in bytes was not tried |
| An outdated chunk is compared with the change log only once | Kept. `ChunkRegistry.removeOutdatedChunks` repeated that four times a second for every chunk that an old snapshot still used, under the lock that each pass needs, and took 30% of the leader's profile. The queue still grows with the change. `ChunkRegistryTest.outdatedChunkIsNotComparedWithTheChangeLogAgain` |

A full cycle on 68db9657, before the last of these, failed with `NO_PROGRESS` in the round of clustering, at a load average of about 100 or more on 32 cores. A request on the round's table timed out after 4 minutes,
although that table was clustered 20 s after the request began. It was probably a search that queued behind the slow ones of the same user. The logs record neither requests nor searches.

## Clients that stopped 110 s late

That run had 99 workers, power losses and a partition, and what the clients waited for was not recorded. One attempt to repeat it used 3 coordinators,
4 workers, and 170 s of kills and partitions, without power loss. Every request that began during the faults had ended 7 s after the last one.
[A request that neither fails nor advances](stalled-request.md) is a possible cause, but that is a guess. There is no test.

## Full cycles

`arimadb check --seed 30001` failed with `NO_PROGRESS` in its clustering round on 68db9657 and on d2d0566f, at load averages of 40 to 160 on 32 cores. It counted 25 and 5 violations, and printed three each time:
one request timed out, and two searches of the largest table had not finished over 20 minutes after their submission. Whether they hung or were slow is not known.
