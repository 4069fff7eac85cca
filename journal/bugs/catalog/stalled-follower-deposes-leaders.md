# A stalled follower made every leader step aside

Case: `consensus_stalled_follower_deposes_leaders.py`. Found by a model that tested the fixes of the catalog. No release had it.

**How it showed.** With one follower's disk stalled and one worker killed, there was an election every 6 s.

**Cause.** The follower counted its live workers on the thread that its disk had blocked, so it kept reporting the dead one, and
[the leader yielded](../searches/leader-without-workers.md) to it.

**Fix.** The count is at most a second old whichever thread asks, and a leader yields only to a peer with a healthy disk.

**Test.** `WorkerReachGuardTest`.

**Cost.** None.
