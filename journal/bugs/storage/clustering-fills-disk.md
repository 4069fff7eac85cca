# Clustering used the disk reserve

Case: `storage_clustering_fills_disk`. Found by a model testing storage and compaction.

## How it showed

Six tables that were clustered together, or one whose texts compress less in time order, filled the disk budget, and an INSERT failed
with `53100`.

## Cause

Only the leader kept the reserve, from an estimate, and separately for each table. Merges checked nothing.

## Fix

Workers refuse a sorted block, its copies and a merged block beyond 80% of the budget. A clustering that this leaves incomplete is
abandoned, and backs off with jitter, so that competing tables take turns.

Two kinds of merge may use the reserve, since they are how a full disk gets space back: the rewrite of one block without its deleted
rows, and a merge that at least halves its sources. The first version delayed all of a
table's merges after a refusal, so a DELETE on a full disk could free nothing for an hour. Rewrites now have their own delay
(`CompactionSizeTest.nearlyFullDiskTakesOnlyTheMergesThatFreeSpace`).

## Tests

`CompactionSizeTest.clusteringThatOutgrowsItsEstimateLeavesTheDiskReserveAndBacksOff`;
`BlockStoreTest.compactionLeavesAFifthOfTheBudgetToOtherWrites`.

`ClusteringTest.workerTakesNoRangesBeyondItsDiskSpace` required 8 or 9 sorted blocks, but the eighth already lies in the reserve. It
now requires that the used bytes end within one block below 80%.

## Cost

Tables that compete for the space are clustered minutes later, and an abandoned attempt wastes its writes.
