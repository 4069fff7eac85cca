# Adding workers ended the worker that held the rows

No case script. Noticed by a model reading the worker, and shown on real processes by the model that fixed it.

**How it showed.** One worker with 32 cores and 320 MiB of heap held a table of 100 million rows. Five workers with 1 GiB joined and took their
shares, and the first exited with `OutOfMemoryError`.

**Cause.** Each receiver reserved its own batches, but the sender sliced one response on every core, and counted each only after it was allocated. It could not
wait for its budget, whose holders wait for their peers' rows. Whole blocks for repair were read in the same way.

**Fix.** `SendQueue` has an eighth of the heap, apart from the budget. A response waits there for three times the size of its pages, before it is
sliced, and leaves once the transport has written it. Whole blocks count in `WorkingMemory`.
The same run then moved its 80 ranges.

At first a response also left after 5 s, or a paused receiver would block all others. So slow responses were unbounded, as were the rows that a relay forwards. Neither was seen to end a worker.

- An overdue response now moves to a second pool of the same size, or stays in the queue while that is full. Its receiver, known by its connection, gets no further response meanwhile. Without that rule one paused
  receiver with a large heap could fill both pools. Canceling the response would be simpler, but gRPC gives a server no way to discard a message that it has queued.
- A relay counts rows in `RelayMemory` before it stores them, and until their responses are written. It refuses at a third of the budget, and the readers call the sources. Waiting in `SendQueue` could deadlock,
  since a relay would hold its own queue while it waits for its sources'.

**Tests.** `SendQueueTest`, `RelayBatcherTest`, `BlockReplicationTest.blockIsSentOnlyWithinTheWorkingMemory`.

**Cost.** A fetch takes one more task on a compute thread. A worker with little heap for its cores sends fewer responses at once.

Several paused receivers can fill both pools, [until their connections are closed](paused-receivers-block-transfers.md).

**Not reserved in advance.** A relay learns the size of a source's response only on its arrival, so gRPC's buffer holds it before the relay can refuse it.
