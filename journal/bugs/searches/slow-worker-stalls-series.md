# One slow worker stalled a concatenated search

Found by a model that tested 0.6.0 (`merged_k26_slow_worker_stalls_search`). Another found the mistake in fragments by reading.

**How it showed.** With one of three workers under `-Xint`, a search of 2 s was still planning after 36 s.

**Cause.** `SeriesJob` hedged only a worker that had stopped, and each of its jobs has one task, so it knew no peers. `FragmentJob` never hedged while over half of the workers were slow.

**Fix.** The tasks of an operation share `PeerTimes`. One that takes 1 s plus three times their mean, or 10 s without a finished peer, is repeated if a worker is idle.
Each such hedge makes the next delay four times as long. A fragment's task is hedged whenever an idle worker can run it. Neither hedge makes other jobs avoid the worker, since the task may be long everywhere.
The case then took 10.7 s against its usual 4.3 s, on a busy machine.

**Tests.** `SeriesJobTest` and `FragmentHedgesTest`.

**Cost.** An unusually long series, or a short search of over 10 s, may also run on a worker that has a core without such a task of this coordinator.
