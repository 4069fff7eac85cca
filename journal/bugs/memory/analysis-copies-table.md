# Forecasts of one meter ended a coordinator whose table had a million

Found by a model that tested 0.6.0 (`stress_forecasts_of_one_meter_kill_coordinator`).

**Cause.** Each request for a driver had the statement's whole snapshot, with all ids, blocks and tombstones. Neither side reserved it.

**Fix.** From cluster version 3, a request names the table's id and version. If the driver's table has changed, it has the manifest, and the driver uses its own dictionary, which only grows.
Only the snapshot of a dropped table is sent whole. The sender reserves what it sends, and the driver is charged for it. Sending only the selected series' blocks was rejected, since the driver's caches take
snapshots of one version to be equal.

**Tests.** `AnalysisTablesTest`.

**Cost.** A write between the request and its arrival costs a second call. At version 2 the requests are as large as before, and queue for their memory.
