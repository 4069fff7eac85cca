# Adding workers ended the worker that held the rows

No case script. Noticed by a model reading the worker, and shown on real processes by the model that fixed it.

**How it showed.** One worker with 32 cores and 320 MiB of heap held a table of 100 million rows. Five workers with 1 GiB joined and took their
shares, and the first exited with `OutOfMemoryError`.

**Cause.** Each receiver reserved its own batches, but the sender sliced one response on every core, and counted each only after it was allocated. It could not
wait for its budget, whose holders wait for their peers' rows. Whole blocks for repair were read in the same way.

**Fix.** `SendQueue` has an eighth of the heap, apart from the budget. A response waits there for three times the size of its pages, before it is
sliced, and leaves once the transport has written it. It also leaves after 5 s, or a paused receiver would block all others. Whole blocks count in `WorkingMemory`.
The same run then moved its 80 ranges.

**Tests.** `SendQueueTest`, `BlockReplicationTest.blockIsSentOnlyWithinTheWorkingMemory`.

**Cost.** A fetch takes one more task on a compute thread. A worker with little heap for its cores sends fewer responses at once.

**Not bounded.** Responses that take over 5 s to send, and those that a relay forwards in a cluster of 256 workers or more, are counted in the budget but never wait.
Their receivers' reservations limit them.
