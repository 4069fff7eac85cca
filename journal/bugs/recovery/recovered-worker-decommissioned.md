# A worker that a recovery made active again reported `decommissioned`

Case `operator_recovered_worker_reports_decommissioned.py`, found by a model that tested the operator's tools.

**Symptom.** `recover` continued from a catalog older than a worker's removal. That worker stored new rows but reported `decommissioned`,
so `cluster start` stopped it and advised emptying its directory.

**Cause.** The worker remembered one refusal until its process ended.

**Fix.** It reports `decommissioned` only while that is some coordinator's latest answer. After such a refusal it is not joined until a
coordinator accepts a heartbeat, so `cluster start` waits for an answer.

**Test.** `UndoneRemovalTest`.

**Cost.** While all coordinators are down, a removed worker reports that it is not registered.
