# A failover took minutes on disks whose fsync takes seconds

No case script. Found by a model that tested the catalog's corrections.

**How it showed.** With an fsync of 1.8 s on the coordinators, one failover took 105 s, and two had not ended after 185 s and 19 to 26 terms.

**Cause.** Ratis gives a candidate a follower's timeout. [The first fix](slow-fsync-prevents-election.md) lengthened both by restarting the server.
In one run, it took 35 s to count three late votes and 18 s to restart. The other coordinator, whose timeout was still short, then campaigned first
and had to do the same. Ten minutes later both followers could restart together, to return to the default.

**Fix.** Nothing restarts. A candidate waits 10 s for a peer that has answered its pre-vote, and about 1 s for any other. A voter does not campaign
while it handles a vote. Ratis has no setting for this, so `CandidateTimeout` sets one private flag by reflection. The test covers that after an upgrade.
Three failovers then took 16.6 to 17.1 s and one term each. With an fsync of 0.4 s one took 4.9 s, and without a delay two took 1.4 and 1.7 s.

**Test.** `RaftCatalogTest.candidateWaitsForASlowVoteInsteadOfStartingNewTerms`, which replaces `ElectionTimeoutTest`.

**Cost.** If a peer stalls between its pre-vote and its vote, and the others split theirs, the election is repeated after 10 s instead of 1 s.
