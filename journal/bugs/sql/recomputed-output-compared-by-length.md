# A recomputed output was compared only by its length

**Found by** a model that read the code while it traced [another bug](window-frames-differ-between-releases.md). No wrong row was seen.

**Cause.** A reader continues in a recomputed output at a byte offset, so both outputs must have equal bytes. The coordinator compared the lengths of their partitions.

**Fix.** A worker returns a checksum of its frames, and the statement fails if two differ. A worker of 0.6.0 returns none, so its outputs are still compared by length.

**Test.** `SpooledOutputsTest`. The recovery tests of fragments show that equal work gives equal checksums.

**Cost.** One more CRC-32C of each frame, and a field in `FragmentTaskResult`.
