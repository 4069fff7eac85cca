# A coordinator that could not serve kept its clients

Cases `load_isolated_first_host.py` and `load_healthy_without_workers.py`, found by a model that studied operations.

**Symptom.** With the first of three hosts cut off from the others, every new libpq connection took 30 s. A coordinator that no worker reached failed
every read of a table, and its `/health` was `ok`.

**Cause.** A login is a linearizable read, and waited as long as any. `/health` tested only the quorum.

**Fix.** `QuorumTracker` follows the status rounds. During an election a majority of voters still answers, so a login waits. After 5 s of rounds without one, it fails
at once with `57P03`, on which libpq tries the next host. `/health` fails if workers are registered and none is live.

**Rejected on paper.** A short timeout for the login's read would refuse clients during an election on slow disks, which takes up to 17 s. The time since the last
successful round would refuse the first login after a pause of the process.

**Cost.** A script that waits for a restarted coordinator's health must start the workers first.

**Tests.** `LoginTest`, `MissingWorkersTest`.

## A follower without a link to the leader

A model that tested the catalog cut only that link (`consensus_follower_without_leader_link.py`). The follower still reached a majority, so each login took 30 s.

**Fix.** A status names its sender's leader. A round also fails if another voter has a leader, and this coordinator either follows none or gets no reply from it. An election is unaffected, since no voter
keeps a leader during one. A login that waits for the leader's entries ends in the same way (`LoginTest`).

**Cost.** Two bytes in each status. Peers of release 0.6.0 name no leader, so the delay remains beside them.

## Open sessions of that follower

Each of their statements still waited 30 s. After 5 s of rounds with a majority but without the leader, a read or an unsent record now fails at once with `57P03`. Rounds without a majority do not count, so a statement
still outlasts a partition of up to 30 s. A record that was sent still waits for its outcome (`LoginTest.followerThatIsCutOffFromOnlyTheLeaderRefusesStatements`).

**Cost.** A statement no longer outlasts a cut of that one link of 5 to 30 s, and is refused for up to one status round after the link returns.
