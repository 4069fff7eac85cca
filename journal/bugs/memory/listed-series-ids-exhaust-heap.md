# The series ids that tasks listed exhausted a coordinator

Found by a model that traced a crash of `HeapStressTest`. Sixteen sessions ran `INSERT ... SELECT` of 15,000 ids of 224 bytes into new tables, on a heap of 160 MiB.

**Cause.** A task that meets an unknown id lists all its ids, and every running task did so at once. Heap dumps showed those results, and the ordinals that the statement kept for each task, with no reservation. Decoding them was charged without waiting.
A new table also kept the ids for which it was refused memory, so the statement's repetition on the coordinator held three copies of them unreserved.

**Fix.** A new table reserves before it adds ids. `TaskSeries` reserves a list and its decoding on arrival, or drops it. The task then runs again, usually with the ordinals of another task's list. A statement that has no list waits for the memory of one.

**Failed attempt.** Reserving only the list still crashed a heap of 208 MiB, since eight statements were admitted before any had charged its decoding.

**Tests.** `TaskSeriesTest`, `TransactionMemoryTest.newTableKeepsNoSeriesWithoutTheirMemory`.

**Cost.** While memory is short, a task can run once more, and a statement that waits for 5 s moves to the coordinator or fails with `53200`. So does one whose block has more ids than a share can decode, at about 100 bytes each.
gRPC holds a result briefly before it is reserved.
