# A task that got its worker killed was tried 8 times

Known from the development of 0.6.0, and reproduced by a model that tested it: `stress_k22_large_orders_kill_workers`.

**How it showed.** Two workers had a heap of 2 GiB, and were killed at 700 MiB resident, as by a container. One `arima_fit_each` of `(57..64,0,61..64)` had five kills within 90 s.

**Cause.** `SeriesJob` counted every attempt without a response alike, so its limit had to tolerate network faults. Fragments had no count.

**Fix.** `WorkerLosses` serves both jobs. A loss is an exit if the worker is down or has another boot id, and the fourth fails the statement. The limit of 8 remains for all losses. While two of a task's
workers are down, it does not run on the last live one.

The first kills remain, since the container is smaller than the heap. Nothing tells such a kill from a failed machine, so a lower limit would fail innocent statements.

**Test.** `WorkerLossesTest`. The case ends with `54000` after four kills.

**Cost.** A task that is hit by four unrelated exits fails. One that is hit by two waits for a second live worker, a fragment's for 10 s.
