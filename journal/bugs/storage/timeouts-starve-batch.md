# Timeouts of other sessions starved a small commit

**Found by** a model that reviewed 0.6.0: `review_timeouts_starve_other_commits`.

**Symptom.** While sessions kept sending INSERTs with a `statement_timeout` below the time of a block's write, an INSERT of the same user without a timeout waited until they stopped.

**Cause.** `GroupCommitter` discards a batch if a member is canceled before its record. The other members joined the next batch, together with new ones that were canceled in turn.

**Fix.** The members of a discarded batch go first, in a batch without new members. If that is discarded too, each gets its own. Committing them alone at once was rejected: one cancellation
among 64 writers would cost 63 blocks and records.

**Tests.** `GroupCommitterTest.transactionsOfADiscardedBatchAreNotExposedToLaterCancellations` and `transactionsOfABatchThatIsDiscardedTwiceCommitAlone` decide the order of all events.

**Cost.** None without cancellations. With them, a transaction's rows are written at most three times.
