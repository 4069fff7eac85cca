# One coordinator counted twice after an address change

Case: `contracts_coordinator_counted_twice.py`. Found by a model that tested the contracts with libraries and the operating
system.

**How it showed.** A commit was acknowledged with two copies of five.

**Cause.** A channel reconnected to its cached address, which another coordinator had taken, and no call said for whom it was
meant.

**Fix.** Every call names its cluster and the intended node (`NodeIdCheck`). Workers know coordinators only by address, so a
coordinator also refuses a call for another one's address. A refusal makes the caller resolve the name again. `Quorum` counts
distinct ids.

**Test.** `NodeIdentityTest`.

**Cost.** Up to four headers per call, which HTTP/2 compresses.
