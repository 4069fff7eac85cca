# A coordinator served a state that an old disk had undone

**Found by** `CatalogSimulation`, in 5 of 20,000 seeds. A check of each read against the leader's log found a sixth.

**Cause.** A new leader's first entry is empty, so no witness saves it. If it is committed on a bare majority and one of those disks is rolled back, a later leader uses its index for a record.
A coordinator that had applied the empty entry compared only indexes. It ignored the new state as a replay, and a read took the old state for the leader's. Ratis also refuses to replace an entry that it has
committed, so that coordinator accepted no entries until it was restarted.

**Fix.** No quorum changes.

- The local state has the term of its last entry (`AppliedState`). A state of a later term replaces it, whatever the indexes.
- A read returns only a state that has the leader's term, commit index and incarnation. By log matching, the first two make it a prefix of the leader's log. The third covers two leaders of one term, which a
  forgotten vote allows. A read that a later term overtakes starts again.
- If a leader's entry contradicts a committed one that `RollbackGuard` does not protect, the follower restarts its Raft server, which forgets the commit index. A process may restart at any time, so this adds no new state.

**Tests.** The planted fault `STATES_ORDERED_BY_INDEX` fails the six seeds, and none of the 20,000 has a wrong read without it. Two tests of `FollowerLogTest` use Ratis.

**Cost.** A read that overlaps an election may ask for a read index twice. A follower whose snapshot ends with the undone entry serves nothing until it receives a later snapshot or is emptied.

## Still open: 10 of the 20,000 seeds stop

If the undone entry is a record, its holder reports a position that the leader lacks. That is also what several old disks look like after the loss of an acknowledged commit, for which the stop is promised.
No node can prove that the record was never confirmed, since that knowledge may have been on the old disks.

A coordinator that is admitted by a survey of the workers could raise its term to the clock's milliseconds, so that the undone history wins no later election. On the 10 seeds, that let 2 continue and 8 still stopped.
It was not kept, since it makes elections depend on clocks. `CatalogSimulationTest.clusterContinuesAfterAnOldDiskHasUndoneAnUnconfirmedCommit` is expected to fail.

## Further seeds

Seeds 20,000 to 49,999 had no wrong read and no lost commit. Ten stopped with `the catalog was rolled back`, and five without progress, as those five also do on the earlier code.

Only seed 23162 was traced, and it has another cause. An emptied coordinator was admitted at the start of a generation with boot count 1, while its peers kept 4 for it. Its next restart took the disk for outdated,
and another disk was old by then. It is not fixed, and was not tried on real processes. `coordinatorThatJoinedWithAnEmptiedDiskRestartsBesideAnOldDisk` is expected to fail.
