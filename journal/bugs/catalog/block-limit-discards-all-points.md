# The limit of blocks discarded every restore point

**Found by** a model that read the code of 0.6.0.

**Symptom.** On a worker at 90% of its limit of blocks, four points of one-row blocks beside one large block were all discarded, although one sufficed.

**Cause.** `RestorePointExpiry` converted the excess of blocks to bytes by their mean size, which small blocks never add up to.

**Fix.** Bytes and blocks are two separate excesses, and a point is discarded while either remains.

**Test.** `RestorePointTest.limitOfBlocksDisplacesOnlyThePointsThatExceedIt`.

**Cost.** One pass over the catalog's replicas in each round in which a worker is above 75% of that limit and a point exists.
