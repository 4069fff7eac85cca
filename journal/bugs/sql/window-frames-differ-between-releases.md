# A window's lost output could not be recomputed by the other release

Found by a model that tested [the fix to the memory of fragments](../memory/fragment-reservation-was-capped.md), which caused it: `rechecklimits_upgrade_fails_window_recovery`. It was never released.

**How it showed.** A worker of 0.6.0 was restarted with this release while cursors were open. Three of six with a running `sum` of bigints, or a running `min` or `max` of text, failed with `XX000`:
"workers 1 and 1 computed different rows". With narrow rows all were right, since a frame then always has 4,096 rows.

**Cause.** The estimated size of a text vector depends on its dictionary, and decides where frames end. 0.6.0 has one dictionary for a task's results, and the running state gave each batch its own.
Recovery compares only the lengths of two outputs, and a reader resumes at a byte offset. So outputs of equal length with other frames could also have given wrong rows, which was not seen.

**Fix.** Until cluster version 3, such an aggregate computes the vector of 0.6.0, and reserves its memory first. The coordinator chooses once for a statement, by `FragmentTask.streams_window_texts`.

**Test.** `WindowOperatorTest`.

**Cost.** Until the raise, each such aggregate reserves 104 or 40 bytes for each row of its task, and fails with `54000` if the budget cannot hold that. `FragmentTask` has a new field.
