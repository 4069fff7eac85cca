# `recover` without workers kept an aborted INSERT

Case `recover_without_workers_keeps_aborted_insert.py`, found by a model that tested the catalog's corrections.

**Symptom.** Only the survivor's log had the commit record of an INSERT, which the others aborted and whose block they deleted. A recovery that reached
no worker kept it. Reads of its time range then failed, and so did those of acknowledged rows in that range.

**Cause.** The survivor's disk is the same whether that INSERT was aborted or acknowledged. `UncommittedTail` guessed.

**Fix.** `recover --accept-loss` is refused while an unproven entry changes rows and the workers that answer cannot decide it. Workers answer without a
coordinator, so the operator can start them. If their disks are lost, the models must still be recoverable: `--accept-worker-loss` says so, and the
[earlier rule](recover-without-workers.md) applies. If it is given for workers that later return, either wrong guess remains possible.

At first any quorum counted as deciding. But a full worker saves a later term without its lineage, and then only the blocks of all workers decide
(`recover_guesses_after_full_workers.py`, by a model that tested this fix). An emptied worker also counted twice towards N.

**Rejected on paper.** Ending before every unproven insertion would lose acknowledged rows. Retaining aborted blocks for an absent coordinator would
let one failed load fill the disks, and would not decide a DROP.

**Tests.** `RecoveryTest.recoveryOfAnUnprovenInsertionNeedsTheWorkerUnlessItsLossIsAccepted`, `UncommittedTailTest`.

**Cost.** A recovery from a coordinator that failed within about a second of a write needs N - W + 1 workers, or the option.
