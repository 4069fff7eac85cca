# An open snapshot retained blocks that were written after it

Case: `core_pin_retains_later_blocks`. Found by a model testing the core.

While one REPEATABLE READ transaction was idle, 17 reloads of a 7 MB table filled a disk budget of 120 MB, and DROP TABLE freed nothing.

**Cause.** A pin covered every block that was retired after its snapshot, whenever the block was written.

**Fix.** A reader's pin does not cover a block whose transaction began after the pin. Earlier logs replay as before: a block that a
leader proposed to release was older than any pin that overtook the proposal.

**Test.** `GarbageCollectionTest.readerDoesNotRetainBlocksThatAreWrittenAfterItsPin`.
