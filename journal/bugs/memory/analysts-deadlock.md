# Concurrent seasonal searches deadlocked on memory

Cases: `caches_analysts_deadlock`, `caches_summary_growth_deadlock`. Found by a model testing the caches and reservations of fits.

## How it showed

Forty users each submitted one weekly search. No fit ended, the nodes were idle, and 709 of 750 MiB were reserved while 43 MB were live.
Twelve searches of one user with six differencings each stopped likewise, and their fits failed one `--fit-wait-timeout` after another.

## Cause

Both were hold-and-wait. Each user's series were limited, but their sum was not, so they took the room that a step needs, and only the
end of a search would have returned it. A series that needed another summary waited for it while it kept its earlier ones. Each series
also paid for a summary that all of them shared. A third instance was found by reading: a step could wait for a statistic whose
computing thread waited for that step's memory.

## Fix

`SeriesLedger` accounts for all open series, counts a shared statistic once, and keeps one invariant: held bytes plus 1.5 times the
largest step of any open series fit the budget. It never blocks. A series that it refuses is closed, queues again for one and a half
times what it needed, and repeats its unfinished fits; the demand grows with each attempt, so their number is bounded. A step never waits
for another thread's statistic. A wait for the budget counts from the last running step, and shows as `waiting for memory`.

Letting the oldest series wait while younger ones yield was considered and not built: a younger one can be blocked on a statistic that
the oldest is computing, so it would never yield.

## Tests

`SeriesMemoryTest`, and `ManyAnalystsTest`, which runs seeded random searches of many users on a small budget. Its first version passed without
the fix, because the summaries were too short to outgrow an admission; `searchesOfOneUserThatOutgrowTheirAdmissionAllFinish` fails without it. Three existing tests of
`SeriesMemoryTest` changed: all series are now admitted before use, a step that can never fit beside its series fails at once with `54000`
instead of after a timeout, and the test of cache eviction closes its series first, because open series share their statistics.

## Cost

A search that queues again repeats work on the rows, with the same results. A series that has had a step above a sixth of the budget
keeps that room until it closes, so fewer series are admitted beside it.
