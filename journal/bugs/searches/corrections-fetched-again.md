# Workers fetch a table's corrections again

Found by a model running the test suite. `ClusteredSearchTest.eachCorrectionCrossesTheNetworkOnce` failed in about one run of ten, with about 21,000 bytes against a bound of 18,720. The fits were right.

Cause: a worker released a table's cached corrections with the table's last chunk. After a write to all of a worker's chunks, the leader drops them and builds new ones, in either order. If the drop came first, every earlier correction crossed the network again.

Fix: the leader names dropped tables in `DropChunksRequest`, also to workers whose chunks of the table are already gone, and only that releases a table's corrections. After a change of leader, the cache's own eviction releases any that remain.

Tests: `RedistributionTest.releasesTheOverlaysOfADroppedTable`, which failed before the fix and replaces the test of the release with the last chunk, and `ColdSearchScenarioTest.workersLearnOfADroppedTableAfterItsChunksAreGone`. `ClusteredSearchTest` is unchanged.
