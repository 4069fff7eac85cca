# Idle cursors over `_each` functions kept their memory

Found by a model that tested 0.6.0 (`stress_idle_each_cursors_keep_memory`).

**Cause.** The reservation for the tasks that ran ahead had no idle timer.

**Fix.** An idle stream cancels its tasks, drops their results, and spills the models that it has read ahead to an unlinked file in the data directory. It keeps the batch that is being read. Scanning the
models again was rejected, since rows with equal keys have no fixed order.

**Tests.** `BatchWindowTest.idleWindowKeepsOneBatchAndContinuesAtTheSameResult`, `SeriesStreamTest.idleCursorReturnsItsMemoryAndContinues`.

**Cost.** The dropped results are computed again. The case's eight cursors keep 37 MiB instead of 216. If the disk is full, a cursor keeps what it could not spill.
