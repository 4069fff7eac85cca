# A leader with a full disk sent nothing to a returning coordinator

Case `full_leader_blocks_returning_coordinator.py`, found by a model that tested the catalog's corrections. A regression of 6ffd8ca9.

**Symptom.** The leader reported `ok`. The coordinator that had returned reported `no quorum of coordinators` and accepted no login.

**Cause.** A leader [removes a peer's log bound durably](bug-election-retains-later-blocks.md) before it sends more. That needs a new `disk-history` file,
which a full disk refuses. The log is preallocated and still accepted entries, so nothing made the leader step down.

**Fix.** A failed save shows in `/health`. After 5 s the coordinator withdraws like a stalled one, if the others are a healthy majority.

**Rejected on paper.** Overwriting `disk-history` in place would hide the full disk from a leader that must also write a snapshot for that peer.

**Test.** `RaftCatalogTest.leaderThatCannotSaveItsDiskHistoryIsReplacedAndRejoins`.

**Cost.** A full coordinator drops out sooner. A peer that returns with an empty disk is no voter, so it waits until the leader has space.
