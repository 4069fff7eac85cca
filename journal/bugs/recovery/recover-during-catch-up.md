# A recovery from a coordinator that was catching up lacked rows

No case script. A model found it by reading, while it fixed [the limit of blocks](../storage/retention-reaches-block-limit.md) in d84911f5.

**Symptom.** A coordinator returned after 7 days, or after a worker had been 80% full. The other disks were lost before it had caught up. `recover`
then reported lost time ranges, even of rows from before the outage. The same could happen, without any limit, to a coordinator with an emptied disk.

**Cause.** The leader replayed its log, or sent an old snapshot. The states on the way list blocks that were compacted and deleted long ago. And each
state that the follower reached let the leader delete the blocks of the state that it had returned with.

**Fix.** The leader keeps a *catch-up index* for each follower. A follower that lacks an entry at or before it gets a snapshot that reaches it, which is
installed atomically. Two things raise the index:

- The verdict that no lagging coordinator lists some compacted blocks. The leader raises the index to their retirement, checks the verdict again and
  logs both, so that later leaders find the index in their logs.
- A follower whose log does not match. It must reach the commit index that it once reported, since no block is retained for earlier states.

A restarted leader may need this very follower to commit anything. The logged index is known to be committed, so it applies its log up to there and
writes the snapshot. No verdict is made while the follower answers. On a slow link, the index would otherwise rise faster than snapshots arrive.

The record's new field does not affect the state, so the catalog's format stays 6. The verdicts of release 0.5.0 lack it, and count from the next verdict on.

**Regression.** More frequent snapshots exposed [the size of their parts](../catalog/snapshot-part-size.md).

**Rejected on paper.** `recover` could fall back to the last state that is whole. The follower would have to keep that state beside its log, and the
fallback would give up the models and rows that it had already received.

**Tests.** `InterruptedCatchUpTest`, whose four cases failed without the index, and
`RetentionTest.blockStaysIfTheStoppedCoordinatorReceivesItBeforeTheCatchUpIndexIsRaised`.

**Cost.** A coordinator that has missed the whole life of a block, or has lost its log, receives the entire catalog.
