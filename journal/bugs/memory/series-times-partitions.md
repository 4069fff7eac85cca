# One distant time, or an unlucky load order, exhausted the heaps

Found by models that tested 0.6.0 (`stress_distant_time_kills_workers`, `stress_distant_time_kills_coordinator`, `merged_load_order_exhausts_heap`).

**How it showed.** One row at `9999-12-31` ended every worker in `arima_gaps`, and the coordinator in a concatenated search, again after each restart. 20,000 monthly series that
were not loaded in id order ended a worker with 256 MiB.

**Cause.** A task listed one key range for each run of series and each partition between a block's first and last key, unreserved: 256 x 120,000 in the first case.
The coordinator listed them too, to select blocks and tombstones, and a forecast made one call for each to count NULLs. A copy's segment in each partition was in no estimate.

**Fix.** `SeriesKeys` holds the ordinals and the times, and finds its next range from any key. Blocks, tombstones and pages are searched by alternating between it and the keys that exist.
Fetches and counts name a rectangle by its two corner keys, so relays combine them as they do ranges. A series' estimate includes its segments.
Listing only the partitions with rows was rejected without a trial: a table in which each meter has its own wrong date would bring the product back.

**Tests.** `DistantTimeTest` (with the old requests, its concatenated search failed, and the class took 168 s instead of 23 to 47 s), `SeriesKeysTest`, and `SeriesBatchesTest` for both cluster versions.

**Cost.** Corners are a new format, so a cluster of version 2 keeps the bug until it is raised. Seven cold concatenations of 1.2e7 rows took 0.9 to 1.5 s of the workers' processor
time before and 0.8 to 2.6 s after, without the first; `arima_gaps` took 0.7 to 1.0 s and 0.6 to 0.9 s. The machine was far busier during the later runs, so a small change would not show.
A batch with a time range makes a second count call. The 20,000 monthly series complete, but took 60 s on that machine, which was not profiled.
