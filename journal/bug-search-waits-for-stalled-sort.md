# Searches wait for a stalled sort (open)

**Found by** a model running `bin/arimadb check --seed 30001` on 71474abd.

**How it showed.** In the round of rebalancing, while the network held all `SortRanges` calls, a request on a clustered table got no reply for the progress timeout of 4 minutes. Each sort failed after about 60 s. The versions of the two busiest tables stopped advancing too, so the other clients were probably blocked in `arima_wait`. The reports of searches "never seen finished" prove no second hang: after a timeout, `Workload.finishHistory` does not wait for searches.

**Cause.** A search on mostly unsorted rows waits in `SortedRanges.waitWhileAdvancing` until the table's sort ends or has stalled for `--fit-wait-timeout` (10 minutes), although it could build its chunks without the sort. Meanwhile it keeps its capacity in `SearchQueue` and its admission by `SeriesMemory`. Inferred from the code and the logs, and not reproduced on a cluster: the searches of other tables queue behind it, and each newly admitted search waits for the next failing sort. The logs show neither which request timed out nor which of the two limits was reached.

**Fix.** None was attempted. A candidate is to record the stall for each table, across sort attempts, and to skip the wait once it exceeds a short limit. A limit for each search would be paid again by each group of admitted searches. A limit below the duration of a cold worker's first batch would start a second exchange beside a healthy sort.

**Test.** `SortedRangesTest.stopsWaitingForAStalledSortWithinAMinuteWithTheDefaultTimeout`, expected to fail. It shows the wait, but not the queueing.
