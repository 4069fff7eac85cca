# One statement ended the workers in turn

Found by a model that tested 0.6.0: `sql_window_kills_workers` and `sql_computed_texts_kill_workers`.

**How it showed.** Workers with 1,200 MiB of heap exited with `OutOfMemoryError`, under four running aggregates of one partition of 6 million rows, and under 60 computed texts of 3,800 characters.

**Cause.** A task reserved an estimate, capped at 5/8 of a share, and nothing compared that with what it held. The estimate assumed that a key can be sliced, and omitted computed texts and vectors.
Each window function kept a state and a result for every row.

**Fix.**

- `TaskMemory` counts what the operators, the output and the evaluator hold, and grows the reservation with it. If other work holds that memory, the task releases its own and starts again with a larger
  reservation. Beyond 15/16 of the budget it fails with `54000`, which is not retried.
- A window function keeps one running state, and computes one batch at a time.
- Workers report the largest input that a task can hold, and the coordinator computes a window with a larger partition itself.

Refusing by the estimate was rejected, since that assumes full buffers: a small heap could not have run small statements. For the same reason a task that runs alone may exceed a share. One limit of characters for all
expressions would have refused queries that fit.

**Tests.** `FragmentMemoryTest` and `TaskMemoryTest`. The first case now returns its result, and the second gets `54000`.

**Cost.** Counting takes a few additions for each computed text and each batch. Its time is not resolved: at a load average of 200 on 32 cores, two alternated runs on 3 million rows took the following seconds.

| Query | Before | After |
|---|---|---|
| A running sum | 2.0, 1.4 | 1.0, 3.3 |
| A million groups | 1.2, 0.6 | 0.9, 1.3 |
| A text for each row | 0.9, 0.9 | 1.2, 1.6 |

Other work on a worker waits while a task holds more than a share. A running aggregate with text results keeps them for every row [until cluster version 3](../sql/window-frames-differ-between-releases.md).
