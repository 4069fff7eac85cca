# A full cluster's backup could not be restored on the same heap

Found by a model that filled a catalog with series ids. The restore failed with `54000` once a table's ids took a ninth of the heap, although a catalog may take a third.

**Cause.** The transaction reserved three copies of the ids, and its commit had six: the dictionary, the statements, the serialized commit, the staged fragments, their parsed form and the new dictionary.

**Fix.** A restore keeps only the dictionaries, and encodes them one fragment at a time as it stages them. The parsed commit shares the fragments' arrays. So there are two copies at most, of which the restore reserves one,
and the catalog's limit covers the other. A snapshot of cluster version 3 stores each fragment in an element of its own, since a parser holds a field twice. Earlier versions keep the old limit.

**Tests.** `ClusterRestoreTest.seriesIdsAreReservedOnceAndStagedInFragments`, `TransactionMemoryTest`. With real processes and heaps of 256 MiB, a full catalog of 370,000 ids of 224 bytes was restored as a cluster and as a table,
and on three coordinators of which one was killed during the staging.

**Cost.** The ids of a restore can take two thirds of every coordinator's heap during its commit, and the other coordinators reserve nothing for them. A restore of chosen tables with series takes three catalog records or more, instead of one.
