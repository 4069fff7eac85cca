# An old disk of a single coordinator hid a complete fit

**Found by** a model that tested 0.6.0: `consensus_single_coordinator_loses_search.py`, `consensus_old_disk_serves_after_growth.py` and `consensus_old_disk_stops_grown_cluster.py`.

**How it showed.** A coordinator started on an old copy of its directory, beside one worker that had been down since the copy. It served without an acknowledged fit, and gave that fit's id to the next search.
If the cluster had grown to three meanwhile, the old disk's first record reached the worker, which then made both intact coordinators report a rollback.

## Causes

1. A single coordinator's commit gave up on workers that did not answer, but its survey assumed that W workers had saved every commit.
2. It logged its session, ran maintenance and sent its position to workers before the survey had ended.
3. Found while fixing these: workers that registered during the survey counted as answers, and raised W, although they can know nothing.

## Why a commit's witnesses meet every survey

Let N be the witnesses of a log, and W = min(`replication_factor`, ceil(N / 2)). A survey is complete if the workers without an answer are no quorum. So some worker of every quorum answers.

| Coordinators | A commit is acknowledged when | An old disk is noticed because |
|---|---|---|
| 1 | A quorum has saved it | Its survey reaches one of them, before it serves or logs anything of its own accord |
| 3 or 5, all have it | At once | Without a minority of old disks, a majority still has it, and every election needs one of them |
| 3 or 5, only a majority has it | A quorum has saved it, and the majority still has it | It votes only after all peers, an intact majority or a complete survey have answered |
| During a change | The change's record is confirmed by the rule of the old set before the new set starts | An old disk follows the rule of the old set, so it finds that record or a later one |
| Unequal zones | With three or more zones and coordinators, the quorum also spans two zones | The survey uses the same definition of a quorum, whatever the zones' sizes ([zones](../../witness-zones.md)) |
| Workers join | The commit has a quorum among the workers of each log since the last confirmation | The survey of a single coordinator must be complete for each of those sets too |

Two assumptions remain, both for a single coordinator. A worker that is decommissioned stops counting at once, since otherwise a cluster that has lost its workers could never commit again. If it was down
then and returns, it can complete an old disk's survey. And a disk from before the first worker has nobody to ask.

## Options

| Option | Result, on paper |
|---|---|
| Keep W = min(`replication_factor`, N), and wait for W | With three workers and three replicas, one stopped worker stops all searches |
| W = 1, and a survey of all workers | A restart with one of 100 workers down needs an operator |
| Shrink the set of witnesses as workers stop | Helps only if they stop one at a time, and a restart then needs particular workers |
| **The W of three coordinators** | One rule for all. Commits and restarts both work with `replication_factor` workers, if N is below twice that, and as before otherwise |

For cause 2, withholding only the position was tried on paper first. The session's record would still be in the local state, which a generation that lacks it cannot replace. So the session now starts when the survey ends,
or with the first command, which can only be a worker's registration or a decommissioning. The old disk's state is then a prefix of the true one, and it catches up by itself.

## Tests

`CatalogSimulationTest.singleCoordinatorServesNoOldDisk` fails with the former rule, which it keeps as a planted fault. The simulation had missed it for two reasons: it never rolled back a single coordinator,
and its model of a confirmation had no timeouts. The other schedules passed 3,000 seeds with the new W. `WitnessQuorumsTest` checks every set of up to seven workers.
`WitnessedCommitTest` has the case itself, and `CoordinatorChangeTest` the grown cluster.

`singleCoordinatorCommitsAgainOnceItsLostWorkersAreDecommissioned` committed without any witness, and ended its survey with the answers of new workers only. It now requires that all three lost workers are decommissioned.

Five tests submitted a search to a single coordinator while no worker ran. They now do the same on three coordinators: three of `SearchRecoveryTest`, `RegressionTest.searchKeepsItsRegressorTableThroughFaults` and `WaitingSearchTest`.

## Cost

- With fewer than W workers running, a single coordinator's commits, submissions of searches included, end with `40003` after 30 s. They used to succeed. That includes workers whose disks
  accept no write at all, even after new workers have joined: those count only once the failed ones are decommissioned.
- Its restart needs more answers in small clusters: both of two workers instead of one, and with three replicas two of three instead of one. No rule lets two workers both commit and restart with either of them down.
