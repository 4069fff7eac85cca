# Decommissioning counted dead workers as remaining

Case: `operator_decommission_counts_dead_worker`. Found by a model testing the operator's procedures.

## How it showed

With replication factor 2, three workers and one of them dead, a live one could be decommissioned. Every write then failed, and nothing
cancels a decommissioning.

## Cause

The catalog counted registered workers, as it knows nothing of liveness.

## Fix

The command carries the ids of the workers that are down, and the catalog does not count them, so simultaneous calls stay safe. A
worker that is itself down is judged as before: removing it costs no capacity, and is how its lost rows become deletable.

## Tests

`MembershipTest.workerThatIsDownDoesNotReplaceALiveOne`.

## Cost

A call is refused while a needed worker restarts.
