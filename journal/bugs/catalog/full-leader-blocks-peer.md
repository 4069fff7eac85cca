# A leader with a full disk sent nothing to a returning coordinator

Case `full_leader_blocks_returning_coordinator.py`, found by a model that tested the catalog's corrections. A regression of 6ffd8ca9.

**Symptom.** The leader reported `ok`. The coordinator that had returned reported `no quorum of coordinators` and accepted no login.

**Cause.** A leader [removes a peer's log bound durably](../storage/election-retains-later-blocks.md) before it sends more. That needs a new `disk-history` file,
which a full disk refuses. The log is preallocated and still accepted entries, so nothing made the leader step down.

**Fix.** A failed save shows in `/health`. Once it has blocked a peer for 5 s, the coordinator withdraws like a stalled one, if the others are a healthy majority.

**Failed attempt.** At first any failed save led to the withdrawal. If the other disks filled seconds later, none could save a vote, and no leader was left for
the DROP that would free them (`full_leader_withdraws_without_successor.py`, by a model that tested it).

**Later.** Withdrawing did not help a peer with an empty disk. The leader now [removes the bound in place](full-leader-blocks-emptied-peer.md) and sends to the peer until it can withdraw.

**Tests.** `RaftCatalogTest.leaderThatCannotSaveItsDiskHistoryIsReplacedAndRejoins` and `leaderThatCannotSaveItsDiskHistoryServesWhileItBlocksNoPeer`.
