# While a coordinator was down, each election made later blocks permanent

Case `election_retains_later_blocks.py`, found by a model that tested the core.

**Symptom.** After four restarts of the leader, 19 of 32 MiB stayed in use without any table, and loads failed with `53100`.

**Cause.** A new leader assumed that its predecessors had sent their whole log to the absent coordinator. Only the verdicts on blocks that were
[already compacted](retention-reaches-block-limit.md) outlasted it.

**Fix.** Every coordinator saves, for a peer that it cannot reach, the last transaction of all entries that the two have exchanged (`PeerLogBounds`,
`disk-history` format 4). It removes that bound durably before it exchanges more. A leader takes the highest bound of all the other coordinators.

**Rejected on paper.** A bound in the log would have to be withdrawn by a commit, for which the returning coordinator itself may be needed.

**Test.** `CoordinatorProgressTest.boundOutlastsElectionsAndRestartsUntilTheCoordinatorReturns`.

**Cost.** While two of five coordinators are down, either may have led and sent its log to the other. An election then still ends the bound.
