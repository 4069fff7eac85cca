# A zone with most of the workers stopped commits, lost or alone

**Found by** a model that tested the catalog on real processes: `consensus_largest_zone_loss_stops_searches.py` and `consensus_one_zone_of_workers_stops_commits.py`.

**How it showed.** With zones of 3, 1 and 1 workers and one coordinator down, searches failed with `40003` without the large zone, and writes with only that zone.

**Cause.** A commit needed three witnesses in two zones.

**Fix.** Such a zone has [further quorums](../../witness-zones.md#a-dominant-zone), from cluster version 3.

**Tests.** `WitnessQuorumsTest`, and the planted fault `SURVEY_IGNORES_DOMINANT_ZONE` of `CatalogSimulationTest`.

**Cost.** In those two states, a coordinator that restarts now waits for the missing coordinator or a missing worker. It used to serve reads.

**What remains.** In other clusters, one zone's workers still confirm nothing. [No rule](../../witness-zones.md#no-rule-has-all-three-properties) allows that together with a restart during the loss of that zone.
