# `recover` without workers can keep an aborted INSERT (open)

Case `recover_without_workers_keeps_aborted_insert.py`, by a model that tested the catalog's corrections.

**Symptom.** Only the survivor's log has the commit record of an INSERT, which the others aborted and whose block they deleted. A recovery that reaches
no worker keeps it. Reads of its time range then fail, and so do those of acknowledged rows in that range.

**Cause.** Without workers, `UncommittedTail` cannot tell this from an acknowledged INSERT of the survivor's last second.

**Not fixed.** No attempt was made. Ending before every unproven insertion would give up acknowledged rows in the more common case. Left to try: end
only before one that overlaps stored rows, or let the owner remove a lost block without the other rows of its range. Run `recover` while the workers run.

**Test.** `UncommittedTailTest.keepsNoUnprovenInsertionBetweenCommittedRowsIfNoWorkerAnswers` is expected to fail.
