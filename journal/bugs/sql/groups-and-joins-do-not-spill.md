# EXCEPT and simultaneous joins ran out of memory instead of spilling

**Found by** a model that tested 0.6.0: `contracts_except_does_not_spill` and `contracts_concurrent_joins_do_not_spill`.

**EXCEPT.** Any DISTINCT of 24 million bigints failed. With one thread, DuckDB grew one hash table for all groups, until it failed to allocate 512 MiB. It now has [two threads](ordered-aggregates-slower.md), both external, so a statement still runs on one.

**Joins.** Three joins of 20 million rows took the query process past its resident limit. About 270 MiB of it was Java heap, since each scan sent batches of a million rows. `RemoteStatement` now sends pages of 1 MiB,
and DuckDB's allocator returns memory sooner, so the three peak at about 1,260 MiB. Eight such joins still pass the limit. So a query of tables that fails for memory beside another one is repeated in a dedicated process, where such queries run in turn.

**Tried.** `MALLOC_ARENA_MAX=1` and `MALLOC_MMAP_THRESHOLD_` did not save the three joins, nor one jemalloc arena the eight. No cheaper [check of the spilled rows](corrupt-spill-file.md) was found among DuckDB's settings.

**Tests.** `SpillIntegrityTest.countsMoreGroupsThanOneHashTableHolds` and `SharedProcessTest.queryOfTablesIsRepeatedAloneAfterAnotherOfItsUserExhaustsTheProcess`. Only the case covers the size of the pages.

**Cost.** With three threads, on a busy machine, one such join took 6.3 s against 6.0 s, a window of 5 million rows 1.07 s against 0.95 s, and 8 million groups 1.1 s against 2.5 s. The EXCEPT of 50 million rows takes 27 s, three joins 24 s, and eight 109 s.
A query that exceeds the memory on its own runs twice if another ran beside it.
