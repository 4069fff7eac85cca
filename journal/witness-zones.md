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

That is weaker than the promise for a cluster without zones, and no fixed rule has both properties. If the workers of zone A alone could confirm a commit, a survey without A could miss it, so
a coordinator that restarts during the loss of A could not vote. A record that switches the rule while two zones are down would itself need the second zone to be confirmed. The rule stays,
since one lost zone and a restart is likelier than two zones of workers that are lost while two coordinators are not.
