# Simultaneous joins waited for each other's memory

**Found by** a model that tested 0.6.0: `stress_concurrent_joins_deadlock_on_memory`.

**Symptom.** Half of 16 joins with a table of 250,000 rows failed with `53200` after 5 s.

**Cause.** Each grew the reservation of its broadcast while it read the rows, and waited while it held the earlier part.

**Fix.** The broadcasts of a pipeline share one reservation, which grows without waiting. After a shortage, `Broadcast.createMessages` releases it, waits for twice as much, and reads the rows again.
If that wait ends too, [the coordinator joins](fragment-fails-query.md).

**Test.** `FragmentMemoryTest.simultaneousJoinsDoNotWaitForEachOther`.

**Cost.** While memory is short, a smaller side is read several times.
