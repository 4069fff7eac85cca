# A burst of long searches delayed a short one by half a minute

**Found by** a model that tested the limits of 0.6.0.

**How it showed.** Eight users submitted six seasonal searches each on tables of 4e6 rows, to a coordinator with a heap of 1 GiB. A ninth user's search of 500,000 rows then took 20 to 28 s instead of 0.4.

**Cause.** A thread dump showed it in the queue of `SeriesLedger`, not behind any computation. A new series asks for room for its longest summary, which is 24 MiB from 262,144 rows on, and the side pool
allowed a user 8 MiB. On a larger heap the long series fit the side pool too, and filled it. A short series also queued behind its own user's long one.

**Fix.** Only short series, by the definition of the search queue, use the side pool. They enter it with their chunks' records alone, and reserve summaries as they need them. A user's short and
long series have separate queues; the ledger already keeps later series from delaying the first in its queue.

`SeriesMemoryTest.shortSeriesDoesNotOvertakeItsOwnersQueuedOne` asserted the wait that the promise forbids. Its replacement asserts its purpose, that short series cannot starve the long one, and the promise.

The fix's tester showed that this was incomplete: two orders with a period of 48 on 1.2e6 rows outgrew the side pool, and then waited for up to 25 s. So long series that are open together
now leave an eighth of the budget to short ones, which is two of the longest summaries on a heap of 1 GiB. A series that is alone may still take as much as before.

**Cost.** Concurrent long series can hold 9/16 of the budget instead of 11/16. A short series that outgrows the side pool repeats its unfinished fits, and it still waits if short ones together need more than the eighth.

**Tests.** `SeriesMemoryTest.shortSeriesThatOutgrewTheSidePoolRunsBesideLongOnesThatHaveGrown`, `SeriesMemoryTest.shortSeriesRunsWhileLongOnesOfManyOwnersQueue` and `shortSeriesOfItsOwnerNeitherWaitForAQueuedLongOneNorDelayIt`.
