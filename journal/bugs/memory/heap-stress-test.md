# The check for heap outside the budget never met the statements that crashed

Noticed by the models that tested 0.6.0: `HeapAuditor` ran only beside the overload benchmark and the fault runs, whose tables have few series.

**Fix.** `HeapStressTest` runs it while 16 sessions draw 39 kinds of statements on four tables. Reading the code for it also showed memory that nothing reserved: the steps of stored forecasts,
a series' rows that `flatMap` buffered, and the queue and the ids of `arima_fit_each`. They are now reserved, streamed or batched.

**Tests.** `HeapStressTest`, `SeriesStreamTest.storedForecastsReserveTheStepsOfOneSeries`.

**Result.** A run of 420 s with 100,000 series and heaps of 384 MiB had 1,611 statements, no exit and no violation. It found [one needless refusal](../storage/repeated-texts-exceed-block.md).
207 statements failed with `53200`, most of them fills, anomalies and regressions, which reserve their largest size. It was not run on the code before these fixes.

With seed 3, 60,000 series and heaps of 256 MiB, it ended a coordinator that copied long ids. That led to two fixes, of [the ids that tasks list](listed-series-ids-exhaust-heap.md) and of [a scan's pages](scan-pages-exceed-reservation.md).

**The test was too weak.** A model that reviewed it saw that one successful statement made it pass. Indeed `arima_acf` and `arima_ljung_box` of one short series always failed with `22000`. Now a further session runs each kind that
has not succeeded, without a timeout, and what is then left runs alone. A failure must have the message of the timeout or of a memory limit.

**Cost.** CI's run takes 15 s after its set-up, and covers a part of the statements at a size below that of the known crashes. The test has no COPY, no DDL on shared tables, and no commit.
