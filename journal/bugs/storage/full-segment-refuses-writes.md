# One full segment made a worker refuse every write

No case script. Noticed by reading, by a model testing the operator's tools.

**Symptom.** With segments on different file systems, a worker refused blocks with `53100` once the smallest was full, although it reported the others' free space.

**Cause.** A block went to the least used segment, and a full one stayed the least used.

**Fix.** Only segments with room for the block are candidates. If there is none, the one with the most free space is tried.

**Test.** `BlockStoreTest.blockAvoidsASegmentWithoutFreeSpace`.

**Cost.** One `statvfs` for each segment at each write.
