# A second recovery reused the ids of lost fits

Case: `operator_recover_reuses_ids`. Found by a model testing the operator's tools.

Recovering one copy of a catalog twice gave a lost model's `fit_id` to a model of another table.

**Cause.** Every recovery skipped the same number of ids.

**Fix.** Search ids also jump to the clock's milliseconds, and fit ids to its microseconds, which stay below 2^53. Ids are issued more
slowly than that. Table ids keep the constant skip: no statement takes one, and they become 32-bit OIDs.

The first fix skipped at least the constant. A recovery within 17 minutes of another thus overtook the clock, and two such
recoveries of one state repeated their ids. A model found this by reading, and the second test showed it. The constant now applies only
if the clock is behind the ids.

**Cost.** Ids have 13 and 16 digits after a recovery. A clock that is set back between two recoveries can still repeat them.

**Test.** `RecoveredIdsTest`.
