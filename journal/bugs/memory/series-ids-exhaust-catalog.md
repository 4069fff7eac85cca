# Series ids ended a coordinator

Cases `keys_series_ids_bypass_catalog_limit`, `operator_staged_commit_exceeds_catalog_limit`, `operator_undo_exceeds_catalog_limit`, `operator_series_ids_exhaust_heap` and
`stress_catalog_snapshot_kills_coordinator`, found by models that tested 0.6.0.

**Symptom.** `OutOfMemoryError`, either beyond the catalog's limit, or within it on the thread `catalog-snapshot`, and sometimes again after the restart.

**Causes.** `CatalogSize.checkCommand` looked into three kinds of command, and so missed staged commits, full restores and `arimadb_restore_table`. A snapshot was one message, built with up to three copies of
a table's ids, and repeated the ids for every restored copy and restore point. Loading it held the file, the message and the state at once. A merge of dictionary segments could copy 2^20 ids of any length.

**Fix.**

- Switches without a default size every command, statement and undo command. A staged commit is sized as a whole with its first fragment.
- A snapshot is written and read as a sequence of partial messages, which protobuf merges. A large table is a sequence of deltas, a form that earlier releases already decode, so this needs no cluster version.
- From cluster version 3, the file stores each segment of ids once. At version 2 it cannot, so there a restored copy counts in full.
- A merged segment takes at most 1/32 of the heap.

**Rejected on paper.** Wrapping the segments' arrays without a copy fixes only the writer. Mapping the file fixes the reader, but turns an I/O error into a crash.

**Test.** `SharedCatalogMemoryTest`. With real processes, release 0.6.0 loaded a snapshot of 500,000 series that this code had written at cluster version 2, and three coordinators with heaps of 256 MiB
and a full catalog caught up an emptied one and restarted.

The backup of that cluster [could not be restored](restore-copies-series-ids.md) on the same heap.

**Cost.** Loading a snapshot reads the file three times: for the checksum, the fields' bounds and their content. A dictionary of long ids has more segments, and a lookup of a new id probes each: adding 1e6 UUIDs in batches of 10,000 on a heap of 1 GiB took 1.14 to 1.40 s of CPU, against 0.93 to 1.01 s (three alternating runs on a busy machine). The tables of a full restore must now fit the catalog's limit.
