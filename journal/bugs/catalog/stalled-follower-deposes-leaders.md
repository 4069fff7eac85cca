# A stalled follower made every leader step aside

Case: `consensus_stalled_follower_deposes_leaders.py`. Found by a model that tested the fixes of the catalog. No release had it.

**How it showed.** With one follower's disk stalled and one worker killed, there was an election every 6 s.

**Cause.** The follower counted its live workers on the thread that its disk had blocked, so it kept reporting the dead one, and
[the leader yielded](../searches/leader-without-workers.md) to it.

**Fix.** The count is at most a second old whichever thread asks, and a leader yields only to a peer with a healthy disk.

**Test.** `WorkerReachGuardTest`.

**Cost.** None.

## A follower that resumes from a pause

**Found by** a model that tested the leader's timeout: a follower was paused for 8 s, one of 11 workers was killed meanwhile, and the leader resigned.

**Cause.** After a pause of 5 s or more, a coordinator keeps all workers live for the heartbeat timeout of 6 s, so that they can reconnect. It reported that count, and the leader yields after 5 s.

**Fix.** It reports only the workers with a heartbeat since the pause. Those of the first second do not count, since the socket may have buffered them. The leader's own count and its timeout are unchanged.

**Test.** `BusyCoordinatorTest.workerCountsAsReachedOnlyAfterAHeartbeatThatFollowsALongPause`.

**Cost.** A resumed follower reports its workers up to 3 s later.
