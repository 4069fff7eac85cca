# Failure detection on a busy coordinator

## Problem

Under repeated corrections on the reference cluster, a leader at 2.9 of 4 cores twice counted a quarter or more of its live
workers as down. The run does not show which delay caused it. The code allowed three:

1. Heartbeats were handled on virtual threads. These are not preempted, so a few long computations held all carrier threads.
2. Silence was measured in wall time. After a pause of 6 s, the first reader saw every report as expired, before the queued
   heartbeats were handled.
3. After a pause of 10 to 20 s, gRPC's keepalive on the workers closes their connections. The coordinator took each closed
   stream for a killed process, which counts at once.

A blocked apply thread was suspected too, wrongly: a heartbeat reads the catalog from a volatile field and takes no lock of it.

## Options

| Option | Verdict |
|---|---|
| A longer timeout | Delays every real detection, and a longer pause still exceeds it |
| Ignore expiry when many workers expire together | Hides a partition or the loss of a rack |
| A pause detector that extends deadlines afterwards | Readers can run before it does, and it misses a starved handler |
| A clock that advances on the thread that handles heartbeats | Chosen. Whatever stops the handler stops the clock, and readers never see wall time |

The stream has a platform thread of its own. The clock ticks there every 100 ms, by at most 500 ms. For 6 s after a pause of 5 s
or more, a closed stream counts only as silence. The cost is that a worker killed during such a pause is noticed up to 6 s later.
`BusyCoordinatorTest` covers each case.

On a loaded machine, we suspended the coordinator of three workers with SIGSTOP and read `arimadb_segments` 60 times as it resumed,
once for each pause. After 25 s, 0.2.0 showed two workers as down in one read, and this design none in any. After 8 s, neither
did. The reference cluster's run has not been repeated.
