# A regressor table in every task exhausted direct memory

Found by a model that tested 0.6.0 (`stress_regressor_table_exhausts_direct_memory`).

**Cause.** Each task of an `_each` function carried the whole table, and only the results limited the tasks that ran at once.

**Fix.** From cluster version 3, an operation sends the table once to each worker, which caches it by its digest. A worker that has lost it says so, and gets it with that task. Every request
with a table reserves three times its size.

**Test.** `SeriesBatchesTest.regressorTableIsReservedAndSentOnce`.

**Cost.** One more call to each worker for each statement. At version 2, fewer tasks run at once: 2 with a table of 19 MB and a heap of 1 GiB.

**That fix could hang.** In `HeapStressTest` with seed 12, 60,000 series and 256 MiB, a lone `arima_fit_each` had not ended after 12 minutes. Its reservation for reading a table of 500,000 rows filled the share, so each request waited
for memory, failed and was retried. Requests that find no share are now charged and sent one at a time (`RegressorBroadcastTest`), which is slower on many workers.
