# A large UPDATE and a scattered DELETE did not finish

**Found by** a model that ran 0.6.0 on 100 one-core workers. On 4.4e9 rows of 150,000 meters, an UPDATE of each meter's last month (2.2e8 rows) and a DELETE of a scattered 0.1% were canceled after 150 s, with the workers over 80% idle.

| Cause | Fix | Test |
|---|---|---|
| Each updated row passed through the coordinator four times: selected, spooled, merged and written | Once its query has returned 8 MiB, an UPDATE that keeps its keys starts again as an insertion on the workers. The keys of those blocks identify the old rows. If they do not, the first query continues | `LargeUpdateTest` |
| Those keys would have come from one merge of 4,300 blocks, in pages of a few hundred rows | `KeyWindows` reads and probes up to 16 key ranges at once. Upserts of whole rows share it | `RowEditorTest.keysOfManyBlocksAreReadInSeveralWindows` |
| The rows between deleted runs were rewritten by key range. In a table that was loaded by meter, each range had rows of 26 blocks on different workers, so the coordinator copied the whole table | `RewritePlanner` divides them by block. A worker rewrites only blocks that it stores | `RewritePlannerTest` |
| A block of 35 meters spans the keys of all, so after the UPDATE each task was sent all 150,000 tombstones | `TombstoneSelector` selects them by the block's series | `RowEditorTest.blockOfWholeSeriesGetsOnlyTheirTombstones` |
| Neighboring blocks have the same replicas, so probes in key order kept three of 100 workers busy: 50 s of the UPDATE | An UPDATE knows that its keys are stored. It probes only the first and the last of each series, and compares the count between them | `RowEditorTest.wholeRunsAreProvenByTheirFirstAndLastKeys` |
| Each batch of 500,000 keys probed every block, also in key order: 43 s of the DELETE | A batch of mere keys grows to 2^23 while memory is spare. Probes go out in random order, up to 128 at once | `RowEditorTest.keysThatExceedOneProbeAreCountedAcrossItsSlices` |

With the first four fixes, the statements took 70 and 93 s on that cluster, whose profile gave the last two. With all, they took 21.7 and 55.3 s, against a goal of 60 s each.
Those are single runs, on different hosts.

| On one busy machine with three workers; medians | Before | After |
|---|---|---|
| UPDATE of one series, 200 rows | 0.21 s | 0.18 s |
| UPDATE of 300,000 rows | 1.2 s | 0.75 s |
| UPDATE of 2 million rows | 5.2 s | 1.9 s |

Finding the runs on the workers was rejected. It needs a new message, and an exchange of the stored keys unless the table is clustered, while the keys of a regular grid cost the network almost nothing.
Starting every UPDATE on the workers was rejected, since they write one block for each block that has a selected row.

**Cost.** The first 8 MiB of a large UPDATE are computed twice. One that returns to the coordinator has also written its rows in vain.
