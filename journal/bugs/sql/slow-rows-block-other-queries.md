# A slow query on few rows blocked all queries on the workers

**Found by** the model that fixed [the cancellation of such a query](canceled-like-keeps-threads.md).

**Symptom.** While a LIKE of two very long texts ran, no other user's query of a large table did.

**Cause.** A task returned its compute thread only between batches, and all statements share one queue.

**Fix.** A task's steps run in the turns of a `TimeSlicer`, as the fits of short series do. The loops that check for cancellation also yield when their turn has expired.

**Rejected on paper.** With a queue for each user, two such queries would also take the thread that is kept for searches.

**Test.** `FragmentFairnessTest`.

**Cost.** Each running task has a platform thread, and each step two more thread switches. On 3 million rows, a filter took 0.12 s against 0.14 s, 100,000 groups 0.27 s against 0.26 s, and a LIKE 0.69 s against 0.60 s (medians of alternating runs on an overloaded machine).
A regular expression took a fifth longer with a check of the turn at each character, so it makes one every 1,024.

**Open.** A slow task keeps its memory. With 32 cores and a heap of 4 GiB, 27 tasks of that LIKE took all that statements may use, and further tasks waited.
