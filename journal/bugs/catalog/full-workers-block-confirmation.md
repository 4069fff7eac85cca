# With a coordinator down, full workers stopped every statement

Case `full_workers_block_confirmation.py`, found by a model that tested the core.

**Symptom.** A load that filled the workers' file systems ended with `40003` instead of `53100`. DROP TABLE then failed too, or freed nothing.

**Cause.** A worker saved its catalog position in a new file, for which the blocks had left no space. So no commit could be witnessed.

**Fix.** The position is padded to a fixed size and overwritten in place.

A worker that was already full at the upgrade could not replace its unpadded file (`full_worker_upgrade_blocks_drop.py`). Extending that file is not atomic.
So until there is space, it is overwritten at its old size, without the cluster id, which the worker knows (format 2). The first attempt left out
the commit's time. That freed too few bytes for the term and index after a recovery, as a model that tested it found (`unpadded_position_after_recovery.py`).

**Tests.** `CatalogWitnessTest.savesPositionsWhileNoFileCanBeCreated` and `overwritesAnUnpaddedFileWhileNoFileCanBeCreated`.

**Cost.** Workers now also assume that a sector is written atomically. A file system that copies on write can still refuse the write.
