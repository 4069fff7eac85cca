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

**Test.** `SharedCatalogMemoryTest`.

**Cost.** Loading a snapshot reads the file three times: for the checksum, the fields' bounds and their content. A dictionary of long ids has more segments, and a lookup of a new id probes each. The tables of a full restore must now fit the catalog's limit.
