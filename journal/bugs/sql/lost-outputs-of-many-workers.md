# A statement failed when more than eight workers lost their outputs

Found by a model that tested 0.6.0: `history_zone_loss_fails_query`, `history_idle_cursor_fails` and `history_silent_zone_stalls_write`.

**How it showed.** A query with an exchange failed with `57P03` after the loss of a zone of 11 workers, and so did a cursor that was idle for 11 minutes on 12 workers. After three workers were paused, an
`INSERT ... SELECT` took 20 to 40 s more.

**Cause.** A round of recovery discarded the outputs of the one worker that a reader had named, and a statement had 8 rounds. A read from a silent worker ended only at its timeout of 20 s.

**Fix.** A round first probes all holders at once, with a read of no bytes from each of their outputs. That one test finds workers that are down, restarted or without their expired spool, and works with workers of 0.6.0.
The 8 rounds are counted for each worker. A task or a read of the coordinator ends once a holder of its input counts as down. A worker is no longer penalized for a missing spool.

Checking liveness in the job's hedge callback was rejected: the scheduler stops calling it once an attempt is a straggler.

**Tests.** `FragmentRecoveryTest.recomputesTheOutputsOfManyWorkers` and `endsTheCallsThatWaitForAWorkerOnceItIsDown`. In the case, the write now ends 6 s after the pause.

**Cost.** One virtual thread for each task that reads an exchange. The outputs of a worker that only misses its heartbeats are recomputed, and so are the tasks that were reading them.
