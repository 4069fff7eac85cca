# A flipped bit removed a coordinator for good

Case: `consensus_corrupt_member_list_spreads.py`. Found by a model that tested the consensus of the catalog.

**How it showed.** The next leader committed a wrong list of members.

**Cause.** Ratis prefers `raft-meta.conf`, which has no checksum, to the configured group.

**Fix.** Every start deletes that file, since the members never change.

**Test.** `LogDamageTest.storedMemberListIsIgnored`.

**Cost.** None.
