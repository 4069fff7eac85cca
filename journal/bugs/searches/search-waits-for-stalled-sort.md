# Searches waited for a stalled sort

**Found by** a model running `bin/arimadb check --seed 30001` on 71474abd.

**How it showed.** In the round of rebalancing, a request on a clustered table got no reply for the progress timeout of 4 minutes. The stall of the sorts is the injected fault: the round holds all `SortRanges` calls until its own search has finished. Each sort failed after about 60 s. The versions of the two busiest tables stopped advancing too, so the other clients were probably blocked in `arima_wait`. The reports of searches "never seen finished" prove no second hang: after a timeout, `Workload.finishHistory` does not wait for searches.

**Cause.** A search on mostly unsorted rows waited in `SortedRanges.waitWhileAdvancing` until the table's sort ended or had stalled for `--fit-wait-timeout` (10 minutes), although it could build its chunks without the sort. Meanwhile it kept its capacity in `SearchQueue` and its admission by `SeriesMemory`. Inferred from the code and the logs: the searches of other tables queued behind it, and each newly admitted search waited for the next failing sort. One run with `--faults rebalancing` did not reproduce the timeout.

**Fix.** A search leaves a sort that has not advanced for 30 s, and records the stall for the table. Later searches still request the sort, but do not wait for it, until a sort of the table succeeds or 5 minutes have passed. A limit for each search alone would be paid again by each group of admitted searches.

**Tests.** `SortedRangesTest.stopsWaitingForAStalledSortWithinAMinuteWithTheDefaultTimeout` and `laterSearchRequestsAStalledSortButDoesNotWaitForIt`.

**Cost.** If no worker finishes a batch of a healthy sort for 30 s, the search fetches its rows beside the sort, so they cross the network twice.
