# One user's high orders stopped all other searches

Case: `large_step_blocks_all_searches`. Found by a model testing the isolation of users.

**How it showed.** One user submitted three searches of `(57..64,1,57..64)` to a coordinator with 1,500 MiB of heap. Another user's AR(1) fit of 20,000 rows then stayed in
`waiting for memory` for minutes.

**Cause.** A series with its largest step may need all that `SeriesLedger` can grant. While it was first in the queue, [no later series could overtake it](large-reservation-starves.md), and while it ran, none fitted.

**Fix.** A side pool, half of the sixteenth that was left to sessions, admits the series that would otherwise queue. The two pools do not count each other, so the large series
is not delayed, and no search that fitted before is refused. A series that outgrows the side pool queues again.

**Tests.** `SeriesMemoryTest.shortSeriesRunsWhileAnotherOwnersNeedsTheWholeBudget` and the one after it.

**Cost.** While the side pool is full, the largest step waits if idle sessions hold over a thirty-second of the budget. A series beyond a sixty-fourth of the budget, such as one of 2^18 rows or more
with a heap under 3 GiB, still waits for such a search.
