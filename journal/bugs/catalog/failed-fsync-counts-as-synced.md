# A commit whose fsync had failed was acknowledged

Case: `contracts_failed_fsync_counts_as_synced.py`. Found by a model that tested the contracts with libraries and the operating
system.

**How it showed.** After one `EIO` and a later power loss, the log ended before that commit.

**Cause.** Linux marks the pages of a failed fsync as clean. The restart read the entry from the cache, synced nothing, and
raised the synced index.

**Fix.** Every start writes the entries after the synced index again, in place, and the synced index too. A received snapshot is
synced before its rename, and is transferred again after a failure.

**Test.** `StoredLogTest.entriesAfterTheSyncedIndexAreWrittenAgain`.

**Cost.** One more fsync per segment at a start.

**Other options.** Cutting those entries would be safe only while the synced index is itself current. A copy to a new file would
need space on a full disk.
