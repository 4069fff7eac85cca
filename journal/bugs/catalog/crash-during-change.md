# One crash during a change of coordinators stopped the cluster

**Found by** `CatalogSimulation`, and shown on real processes by a model that tested the catalog. Neither bug lost data.

## A new coordinator restarts

`consensus_change_leaves_new_coordinator_without_vote.py`. One that was killed after the call's check counted as an empty disk, so the loss of another disk needed `recover`.

**Fix.** `disk-history` has a random id, which is the upper half of each boot id and is synced before the check is answered. The directory that the record names then counts as intact, and is admitted like any restart.
Its state is that of a copy made just after it had joined, which is one old disk, so the survey of peers and workers covers it. The record's format is unchanged.

## A coordinator that stays is down

`consensus_change_waits_for_one_coordinator.py`. The new generation waited for copies of its start on the coordinators that stay, although a majority of both sets ran.

**Fix.** Once a call to such a coordinator fails, the others send the start to the new members (`StartSender`), whose synced copies count too. As many members as before have it when the removed ones stop taking part.
A copy has no effect until its generation starts. Repeating the check just before the commit would only have shortened the window.

**Tests.** `CoordinatorChangeTest.newCoordinatorThatRestartedAfterItsCheckVotesBesideALostDisk` and `newCoordinatorReceivesTheStartInPlaceOfOneThatStaysAndIsDown`. The simulation now requires progress with one
coordinator down at any step of a change, and excuses no second bad disk. It fails with `NO_DIRECTORY_ID` and with `NO_START_TRANSFER`.

Of 20,000 seeds, with 59,398 changes and 70,935 bad disks, none lost a confirmed commit. Before these fixes, 29 seeds ended without progress, under the weaker check.
In 15, [an old disk undid an unconfirmed entry](undone-unconfirmed-entry.md).

**Cost.** In that fault, statements wait for one transfer of the catalog. A new coordinator of release 0.6.0 has neither fix.
