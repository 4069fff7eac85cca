# Seasonal draws ended a worker, and ignored a cancellation

No case script. Both were leads of a model that read the sampler, and the model that fixed them reproduced them on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| `(1,0,0)(0,1,0)[4096]` on a series with one gap of six seasons ended a worker of 512 MiB with `OutOfMemoryError` | The precision matrix has an entry for each pair of missing readings within a season, and nothing counted it | `ProfileCholesky.callWithPrecisionMatrix` waits for its bytes, and refuses over a third of the heap |
| A worker still computed 15 to 20 s after `arima_cancel`, with 30% of 1.2 million readings missing at a period of 1,440 | `FairExecutor` never interrupts a task, since that would close a block's channel | The draws run within `FairExecutor.runCancelably` |

The matrices have a `WorkingMemory` of their own. In the common one, a factorization of many seconds would delay other users' queries.

**Tests.** `FitMemoryTest.outageWhoseDrawsExceedTheHeapIsRefused`, `ChunkViewsTest`, `FairExecutorTest.cancellationInterruptsOnlyTheCancelablePartOfATask`.

**Cost.** Fewer large draws run at once, and a fit whose matrix took over a third of an otherwise idle heap now fails. A canceled request's draws are repeated by the next search.
