# A merged search with a coarse time_interval ended a worker

Found by a model that tested 0.6.0 (`merged_coarse_interval_kills_worker`).

**How it showed.** With 3e7 half-hourly rows and a `time_interval` of 4 hours or more, a worker with 256 MiB exited, or a response exceeded 64 MiB.

**Cause.** A build was sized by the readings that the grid keeps, but fetches all rows of its series. NULLs and repeated times were not counted either.

**Fix.** A description reports the stored rows, which size the owners' shares, the groups and the reservations. A chunk whose series exceed a group reserves once, and reads them in parts.

**Tests.** `SeriesCopiesTest.buildsAChunkFromOneSeriesAtATimeIfTheyStoreManyRows` and `countsTheNullsAsStoredRows`. A SQL test with 1.2e7 rows in one chunk was dropped: it passed without the fix too,
probably because the copies stayed cached. So only the case checks that the coordinator passes the counts on.

**Cost.** 16 bytes for each series on the coordinator. A coordinator of 0.6.0 sends no counts, so its searches are sized as before.
