# `recover` applied removals that never committed

**Found by** a model that tested the operator's tools, in two ways.

| Symptom | Cause | Fix |
|---|---|---|
| A DELETE that never committed was applied if a RENAME or a restore followed it in the survivor's log | An entry that added stored blocks to a table proved that it and all earlier ones had committed. A renamed or restored table's blocks are stored either way | Only blocks that the previous state had neither in a table nor retired are proof |
| A discarded `arima_delete`, purge, or change of a user or view was applied, and not reported | Only the removal of rows counted as a loss | `Removals` lists whatever an entry deletes or overwrites, for the decision and for the report |

**Test.** Five cases of `UncommittedTailTest`, three of which were expected failures. The tester's scripts no longer exist, so they were not rerun.

**Cost.** If the survivor's last second has such an entry, also an expiry of searches or restore points, `recover` needs the workers' answers or the operator's choice where it did not.
