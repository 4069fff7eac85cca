# `recover` took restored workers for witnesses

**Found by** a model that tested the detection of copied workers, and shown on real processes by another.

**How it showed.** Only a killed leader's log had the commit record of a DELETE, which the next leader discarded. Two of three workers were then restored from earlier copies, and the third was down.
`recover --accept-loss` kept the DELETE, so 50 of 100 acknowledged rows were gone.

**Cause.** Enough answers without a later term prove that no later leader existed. A copy has forgotten that term, and only the coordinators' survey asked whether a worker is one.

**Fix.** For that proof a copy counts as no answer, so the command waits for other workers or for `--accept-worker-loss`. Its blocks still count, and it still saves the recovery.
The refusal names the copies, and asks to start workers only if some gave no answer.

**Tests.** `UncommittedTailTest.copiedWorkerDoesNotRuleOutALeaderThatDiscardedADeletion`, `oneCopyAmongThreeWorkersLeavesAQuorum` and `shortageMessageNamesCopiedWorkersAndAsksToStartOnlyMissingOnes`.

**Cost.** One more call to each worker. If all workers were restored and the last entries are undecided, the recovery needs that option.
