# Searches on drivers

## Problem

Up to 0.5.2 the leader ran every search's optimizer. With 400 analysts on 35,040-row series and six cores, throughput stopped at 23 to 29
searches a second: the leader used 2.1 cores and all workers together 0.2. On 264 workers, one coordinator ran at 98% and the median worker
at 35%. A change of leader restarted every running search, on a coordinator without plans or summaries, and cost about 15 s of throughput.

## Where the assignment lives

| Option | For | Against |
|---|---|---|
| A catalog record for each assignment | Survives the leader, and the state machine could fence outcomes | A third record on each search's path. Liveness is not catalog state, so the leader still has to watch the drivers |
| No assignment: each coordinator hashes the table over the coordinators that it sees | No messages | Views differ during a fault, so a search runs twice or not at all. Admission would need a third of the workers' memory for each driver, which refuses two searches that fit, or all of it, which thrashes |
| **Soft state on the leader, sent as a whole list** | One queue and one memory budget. A lost, late or duplicated list does no harm, since the next one replaces it | A new leader must ask the drivers what they run |

The first two were rejected on paper, not built.

Outcomes go through the leader, although a driver could append the record itself, with the same number of hops. The reason is failures. A model is a
function of the snapshot, but `timed out waiting for workers` may be true of one cut-off driver only. Only the leader knows whether that driver still has
the search. The leader also checks that its history includes the record at which the search was assigned, since a catalog that went back can reuse ids.

That fence had a hole, found by reading and not by the 300 seeds of the simulation: a driver that was cut off from everything for the whole wait timeout could return during an election, and the new
leader would adopt its search together with the queued failure. A driver therefore stops its searches after 30 s without an assignment, which also returns their chunks' memory.

## Routing

Hashing the table's id needs no state, but two hot tables share one of three coordinators a third of the time. It also cannot express this: a search on an unsorted table reads
blocks that the leader's clustering has sorted and not committed, and shares its count of keys. Mirroring that state to a follower would have put a second count and a poll on the cold path.
So an unsorted table runs on the leader, and routes are sticky, with a move only when the counts of active tables differ by two, which cannot oscillate. Each assignment
carries all routes, so a new leader already has them.

One table's searches all run on one driver. Spreading them would need the summaries on each, and one owner of the chunks' placement all the same.

## What had depended on the epoch

- **Plans and shared sorts** were discarded with the epoch, because a recovered catalog can give a table's id and version to other rows. Only a recovery does that, so they now end with it.
- **Pass ids** were the epoch and a counter, and name partial sums on workers. Two drivers would have collided, so each has a random number instead.
- **The chunk registry** adopted every chunk that a worker listed. Three such registries would drop each other's chunks of older snapshots, and each other's second copies. A registry now adopts only
  the tables routed to it, and forgets those that leave without dropping them.
- **The contention probe** before a hedge was sent only if this coordinator had another pass on the worker. Another driver's passes would have looked like a slow worker,
  so any unfinished search of another table now counts too.
- **Searches that were running at a crash** run one at a time. That history is each coordinator's own, so the rule moved from the queue to the driver.
