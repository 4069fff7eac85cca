# After a restore, a fit of unchanged rows was reported as outdated

No case script. Noticed by reading, by a model testing the operator's tools.

**Symptom.** A fit with `time_to` ignores later appends. After a restore, its forecast warned that the table had changed since the fit.

**Cause.** A backup had no change log, so any key could have changed since any earlier version.

**Fix.** Backups of version 5 hold each table's change log, and a restore keeps it. An earlier backup still gives the warning.

**Tests.** `CatalogRestoreTest.restoreKeepsSearchIdsAndReusesNoTableId`, which used to require the loss of the log, and
`backupWithoutAChangeLogMayHaveChangedAnyKey`, which now requires it for earlier backups.

**Cost.** Up to 4,096 ranges for each table. Earlier releases cannot read the new backups.
