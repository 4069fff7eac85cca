# A revoked user could still add series to a table

**Found by** a model that tested 0.6.0: `loader_revoked_user_changes_table`.

**Symptom.** After a REVOKE, an open transaction inserted rows with new ids. Its COMMIT failed, but the ids stayed, and used up the table's limit of series.

**Cause.** A transaction checked each privilege once, and in REPEATABLE READ in its snapshot. New ids are committed at once, by a record that named no user.

**Fix.** Each use of a privilege, and each check of ownership, also looks at the coordinator's latest state. From cluster version 3 the record names its user, and the
catalog refuses it without the INSERT privilege. That also stops a statement that is already running. At version 2, a replica of 0.6.0 would accept such a record, so the
coordinator checks the current catalog just before it sends one; a REVOKE between the two lets that one record pass.

**Tests.** `GrantTest.revocationRefusesTheNextWriteOfAnOpenTransaction` and `revocationRefusesTheSeriesOfARunningStatement`.

**Cost.** Two fields in catalog format 10, and a lookup in memory for each batch of rows.
