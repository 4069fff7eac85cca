# Smaller work could delay a large reservation without end

No case script. The model that fixed [the deadlock of searches](analysts-deadlock.md) noticed it by reading. Unit tests showed the overtaking; it was not seen on real processes.

**How it showed.** While a large step or series waited for memory, each smaller one that fitted was admitted before it, and took what had just been released.
The waiter's timeout restarts with any progress, so it did not fail either.

**Cause.** `MemoryBudget` and `SeriesLedger` were first-fit.

**Options.** A strict order was not built. It would put every user's short search behind one long one, and would deadlock sessions, which hold memory while they reserve more.

**Fix.** Work may overtake a waiter only while all that has overtaken it together leaves room for it. So it waits only for the work that came before it. The rule covers
series, and the steps of coordinators and workers, none of which waits while it holds memory. A step that would not fit even without other steps, because sessions hold the memory, delays none.
Sessions' reservations remain first-fit; they fail once their user's similar work stops advancing.

**Tests.** `MemoryBudgetTest.laterStepsLeaveRoomForAWaitingStep` and `stepThatWaitsForASessionDelaysNoOtherStep`, `SeriesMemoryTest.laterSeriesLeaveRoomForAQueuedOne`.

**Cost.** While a search that needs most of the budget waits for running ones, other users' new searches queue too, unless they fit beside it.
