# A search that queued again asked for memory that was never free

Case: `caches_requeued_search_never_fits`. Found by a model testing [the fix of the deadlock](../memory/analysts-deadlock.md), which had caused it. No release has it.

**How it showed.** While any session held a few bytes, a large search stayed in `waiting for memory` for `--fit-wait-timeout`, all other searches waited behind it, and it then failed.

**Cause.** Its demand plus the added half was capped at two thirds of the budget, and was requested as one reservation. That fits a share only if nothing else is reserved.

**Fix.** Held bytes are taken a step's size at a time, so the ledger alone limits them. The added half never takes a series past half of the budget. A series that runs alone also
leaves a sixteenth to sessions beside its largest step.

**Test.** `SeriesMemoryTest.requeuedSeriesRunsBesideAnIdleSession`. Two other tests there have new figures for that sixteenth.

**Cost.** A series and its largest step that would need the last sixteenth are refused with `54000`.
