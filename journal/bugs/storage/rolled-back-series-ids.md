# The series ids of a rolled-back write count towards the limit

Open. Found by a model that tested 0.6.0 (`stress_k31_rolled_back_ids_fill_table`): after a rolled-back load of 2,047 wrong ids, a table at `'microsecond'` refuses its second series.

**Cause.** `SeriesRegistrar` commits new ids in a record of their own, so that concurrent writers agree on their ordinals.

**Why no small fix is safe.** Any open transaction, on any coordinator, may have encoded rows with such an ordinal, and the catalog does not know which. Freeing it at the abort, or at a TRUNCATE, would give those rows to
another series. Cached dictionaries also assume that a table's dictionary only grows. A fix needs a generation of the dictionary in every append, which is a new format.

**Test.** `PrimaryKeyTest.seriesOfARolledBackTransactionDoNotCountTowardsTheLimit` is expected to fail.
