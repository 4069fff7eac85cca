# Witnesses across zones

## Problem

While a coordinator is down, W workers save each commit's position, and a restarted coordinator needs answers from N - W + 1. With nine workers in three zones, that is seven,
and a lost zone leaves six. One more restart of a coordinator then stopped all commits until the zone returned. The witnesses were also chosen by id, so all could be in the lost zone.

## Options

| Option | Result, on paper |
|---|---|
| Only prefer witnesses in different zones | A survey cannot rely on a preference, so it still needs seven |
| Require a witness in every zone | A lost zone blocks commits |
| Accept a survey that lacks one zone, and change nothing else | It misses a commit whose witnesses were all there |
| **Require two zones, and accept a survey whose missing workers are no quorum** | Both work without any one zone, and they always intersect |

With two zones, or W = 1, the rule stays a count, since a commit must not need both zones. So does a single coordinator's: it commits without the workers that are down.

## Changing zones

A survey uses the zones of its own log, which may be older than the commit. Two witnesses that now differ may share a zone there. `WorkerEntry.zoneVersion`
tells whether a zone has changed since the last confirmed commit, and such a worker counts towards W but not towards the two zones, unless all workers have saved the position.
Using `version` instead would have treated every move to a new address alike.

## Cost and tests

While a coordinator is down, a commit needs running workers in two zones, where any W used to do. `WitnessQuorumsTest` checks the intersection for every set of witnesses in 300
random histories of joins, removals and changed zones. `ZoneLossTest` runs Raft with a lost zone, a restart and an old disk.

## No rule has all three properties

1. While one coordinator is down, the workers of one zone A confirm a commit. That is the promise of progress up to release 0.5.2.
2. While zone A and its coordinator are down, the other two coordinators can restart.
3. One old disk loses no acknowledged commit.

Let coordinators a and b acknowledge a commit by 1, while c and the other zones' workers are down. Then zone A goes down, b returns with a disk from before the commit, and c and its workers return.
No running node has a trace of the commit, so their state is that of a power loss from which zone A has not returned. By 2 they serve, against 3. The argument uses nothing of the rule, so it also holds for
one that changes with the log.

Clusters without a dominant zone keep 2 and 3, since a lost zone and a restart are likelier than two zones of workers that are lost while two coordinators are not.

## A dominant zone

With zones of 3, 1 and 1 workers, W is 3, and the rule above had neither 1 nor the commits of P8: the two workers outside the large zone were too few. A zone is *dominant* if fewer than W workers are outside it.

| Further quorums | Without the dominant zone | With only that zone |
|---|---|---|
| None | No commit | No commit |
| All workers outside it | Commits and restarts | No commit |
| **Those, and any W workers** | Commits, no restart | Commits, no restart |

The last row was chosen. Losing the workers outside such a zone is within P7, and a restart without the zone had only allowed reads before.

**Intersection.** A survey is complete only if its missing workers are no quorum, by the same predicate (`isDominantZoneQuorum`), so it has an answer from every quorum of its own log.
It remains to show that a commit's witnesses are a quorum in each log from the last confirmed commit on:

- Every earlier quorum is still one, so the earlier argument holds for it.
- Such a log has a prefix of the workers' ids, and each prefix is checked.
- It may have any of the workers that were removed since, and these count as missing. "All outside one zone" then holds for each subset of them. Dominance is tested with the most workers outside and the least W, and the
  count with the greatest W.
- It may have a worker in an unknown former zone. The new quorums do not apply then.
- It must have cluster version 3, or its survey, or that of release 0.6.0, has only the earlier quorums. `ConfirmedCommit` carries the version, and the new quorums apply once the raise is confirmed.

`recover` likewise needs an answer from outside a dominant zone. `WitnessQuorumsTest` checks every set of witnesses in 360 further histories. `CatalogSimulationTest` has such zones, and loses a commit
if the survey ignores the new quorums.
