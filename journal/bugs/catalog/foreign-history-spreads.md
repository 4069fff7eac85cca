# An empty coordinator spread another cluster's disk history

Case: `consensus_foreign_history_spreads.py`. Found by a model that tested the consensus of the catalog.

**How it showed.** Three intact disks, or three empty ones, waited for ever.

**Cause.** Histories were merged whenever either cluster id was empty, and the latest surveyed log was never forgotten.

**Fix.** Histories are merged only under equal cluster ids. An empty coordinator joins the cluster of the confirmed leader that
it follows. A peer's later answer replaces its earlier one. A log without a disk history takes its cluster id from its records.

**Test.** `AdmissionTest.foreignDiskLeavesNoTraceOnceItIsEmptied`, `historyWithoutAClusterIsIgnored` and
`LogDamageTest.logWithoutADiskHistoryStillNamesItsCluster`.

**Cost.** None.
