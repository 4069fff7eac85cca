# A queued block can keep its old deadline

Found by a model running the test suite on a loaded machine. Case and test: `WriteWindowTest.replyOpensTheWindowAndRestartsTheTimeoutsOfQueuedBlocks`.

Cause: `WriteWindow` admitted the queued blocks before it restarted their timeout, so one could be sent with little of it left.

Fix: the deadline is set first. With both tests of the class repeated 60 times, 13 runs failed before the fix and none after it. The test is unchanged.

`BlockSender` has since [replaced the window](../memory/concurrent-loads-exhaust-worker.md), and keeps that order. Its test is `BlockSenderTest.progressRestartsTheTimeoutsOfAllQueuedBlocks`.
