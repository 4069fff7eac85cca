# A power loss on a full disk could corrupt `disk-history`

**Found by** a model that reviewed the changes of coordinators. No power loss was tried.

**Cause.** A full disk forces the removal of a log bound to overwrite the file in place, which changed its first sector and the checksum in its last. With five real coordinators at addresses of 14 characters, the file had 448 bytes,
so names that are 7 characters longer exceed a sector. A coordinator with a corrupt file counts as outdated.

**Fix.** The padding that replaces the bound is chosen so that the checksum stays the same (`ChecksumPadding`). Only the first sector changes, and the format does not.

**Test.** `CoordinatorProgressTest.boundRemovalOnAFullDiskChangesOnlyTheFirstSector`.

**Cost.** 34 checksums of the file for each such removal.
