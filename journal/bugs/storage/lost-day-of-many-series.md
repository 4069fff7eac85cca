# One lost day of many series could not be deleted

**Found by** a model that tested 0.6.0: `operator_lost_day_cannot_be_deleted`.

**Symptom.** After the only replica of one day's block was lost, all 24 days of its partition were unreadable. A DELETE of that day failed with `57P03`, and the one that the error suggested removed the intact days too.

**Cause.** The key range of a block of several series spans all times of its partition, and the manifest did not keep the block's times. A DELETE of part of a partition reads the keys that it deletes.

**Fix.** From cluster version 3, `BlockEntry` has the times, and a merged or rewritten block inherits those of its sources. Scans, fits and the check of new keys skip a block of other times, and errors and `recover` name its times.
If a DELETE cannot read its keys, it starts again without the lost blocks that its times enclose: a tombstone covers each one's key range, and the intact rows in that range are written again.
Two alternatives were rejected. A tombstone for each series would take a million of them for a day. A statement that drops a block without a tombstone would let a running compaction bring its rows back.

**Tests.** `LostReplicaTest`: `lostTimesOfManySeriesAreDeletedWithoutTheOthers`, `earlierTimesOfManySeriesStayReadableAfterALaterBlockIsLost`, `deletionOfSomeLostTimesNamesAllOfTheirPartition` and `mergedBlockKeepsTheTimesOfItsSources`.

**Cost.** About 32 bytes of heap for each block with times. Such a DELETE first waits for its read to fail, passes up to whole partitions through the coordinator, and conflicts with any write to those keys.
The blocks of a clustering, which mostly do span their partition, have no times: `laterTimesOfManySeriesStayReadableAfterAClusteredBlockIsLost` is expected to fail.
