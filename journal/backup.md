# Backup, restore and privileges

## The problem

Release 0.1.0 could not keep a model outside its cluster. COPY exported one table at a time, each from a different instant,
and copying data directories needed a stopped cluster and restored only onto the same workers. A loading job had to be an
administrator or own its table.

## What a backup holds

Only the first option was built. The others were rejected by reasoning, not by measurement.

| Option | Assessment |
|---|---|
| **Visible rows, in the column encoding of scans** | Uses the existing scan, pins, replica failover and write path. Tombstones are resolved, and new block ids and placements come without further code. All bytes pass through one coordinator. |
| Block files, copied from the workers | Could run in parallel, but needs a new authenticated path to the workers. A block's header holds its id, so each would be rewritten, and tombstones and commit orders would need translating. |
| A script of SQL and COPY | Needs a snapshot that spans statements, and statements that insert models. Formatting every value costs more than copying pages. |

It is one file, so one rename publishes it. Checksums are cumulative, because a checksum for each record alone accepts a
file with a record missing or moved. A record's length has its own checksum, so that damage cannot cause a large allocation.

A running fit pins an older version of its table than the backup holds. Resubmitting it after the restore would include later
rows and break P4, and backing up each pinned version could multiply the size. It is restored as failed.

## Increments

A day adds a thousandth to a table of three years, but each backup copied all of it.

| Option | Assessment |
|---|---|
| The blocks that the base lacks | Clustering rewrites blocks without changing a row, so the day after a load would be a full copy. A restore would also need tombstones and commit orders |
| The key ranges in the change log | Precise, but the log has 4,096 entries: one commit a second loses the base in about an hour |
| The ranges of the blocks and tombstones that are newer than the base | Needs no history, but is as coarse as a block. A deletion of whole blocks leaves no trace, so keys outside all older blocks must count as changed too; that costs nothing where there are no rows |
| **The intersection of the last two** | Each covers all changes. The base is described by one version for each table |

A recovered catalog can give a table's id and version to other rows, so the base also names its position in the log, which must be part of the cluster's history.

The client merges the files while it sends them, newest first, and drops the older rows in replaced ranges. Merging on the server would keep every table's write buffer open until the
last file. Choosing tables and omitting failed ones needs no code on the server either.

Parts written through several coordinators were considered: copies at different versions, followed by one increment since the earliest, give a consistent snapshot. But the result is one file on one
client, whose network and disk are no faster than a coordinator's. So only the decoding and encoding are parallel. On a quiet machine with 32 cores that gives 2e7 rows a second, so by
extrapolation a full backup of 3e9 rows takes 2.5 minutes, and its restore 10.

Two costs of an increment did not follow the changed rows:

| Cause | Change | Before | After |
|---|---|---|---|
| A write to 60,000 series spans the keys of their whole partition, of up to 24 days | An increment also names the times in the change log. On day 22 of a partition, three runs on a quiet machine | 6.5e7 rows, 130 MB, 2.5 to 3.5 s | 2.88e6 rows, 8 MB, 2.0 to 2.4 s |
| Each table waited for its own read | The following tables are read ahead. A full backup of 2,000 small tables, three runs at a load above 100 | 12 to 28 s | 4 to 9 s |

A table of many series that gets over 4,096 commits between two backups has lost the times, and still costs the first figure.

## An atomic restore

A log record is limited to 4 MB. At 500 fits a day, the models exceed that within weeks.

| Option | Assessment |
|---|---|
| One commit for each table and search, then a marker | Every reader must check the marker, and an interrupted restore needs a cleanup. |
| **Fragments staged in the open transaction, and one record that applies them** | An abort, a coordinator's restart and the cleanup of orphaned transactions already discard the transaction, and the fragments with it. No reader changes. |

Searches keep their ids, because scripts store them, so the target must never have issued one. Table ids are not visible in
that way, and are offset by the target's last one, since they name cached chunks.

Users who exist in the target keep its passwords. Otherwise a restore would replace the password that the operator is using,
and a local cluster's `pgpass` would stop working.

## Privileges

Grants are a field of the table, and GRANT is a statement of the transaction. So they roll back as in PostgreSQL, vanish with
the table, and are checked against the state in which the commit is applied. A separate registry would have needed its own
cleanup, and an id for a table that the same transaction creates.
