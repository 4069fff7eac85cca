# The refusal of a restore after recover named the wrong cause

**Found by** a model reading the code.

**How it showed.** After `recover`, a cluster without tables or searches refuses a restore, with an error that says that it has run a search.

**Cause.** A recovery advances the last search id, and a restore requires it to be 0.

**Fix.** The error and docs/backup.md name the recovery. The refusal stays: the lost commits may have had searches whose ids clients still hold, and restored searches keep their ids, so these could come to name other models. The surviving state cannot show that there were none.

**Test.** `RecoveredIdsTest.refusalOfARestoreNamesTheRecovery`.
