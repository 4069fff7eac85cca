# A worker's steps reserved less than they needed

Found by a model that read the code after [the same mistake in fragments](fragment-reservation-was-capped.md). It has no case script.

**Cause.** `MemoryBudget.reserveStep`, `SendQueue` and the generator cut a request down to a third of the budget, or to the queue's share, and then allocated all of it. Two or three
such steps ran at once, whatever their sizes.

**Fix.** Each is charged in full. A step of over half the budget waits for that half, so it runs alone, and one of over three quarters of the heap fails with `54000`. Refusing all that exceed a share was rejected,
since a worker with 104 MiB builds full chunks. Compactions and sorts still start with at most a third, because their reservations grow with each allocation.

**Tests.** `MemoryBudgetTest.largeStepIsChargedInFullAndRunsAlone`, `SendQueueTest.responseBeyondTheQueueIsChargedInFullOrRefused`. Two older tests used sizes that are now refused, and got the nearest ones that keep their purpose.

**Cost.** On a worker with under about 350 MiB of heap, fewer builds of full chunks run at once.
