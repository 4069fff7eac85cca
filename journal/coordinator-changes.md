# Changing the coordinators of a running cluster

## Problem

The number of coordinators was fixed at creation, so a cluster that began with one needed a backup and a restore to gain redundancy. A replacement at a new address
needed a restart of every other coordinator and of every worker.

## Options

These were compared by reading the code, and only the last was built.

| Option | Assessment |
|---|---|
| Ratis's joint consensus | Ratis counts only the votes and the acknowledgements. Admission, reads, confirmations, log bounds and the guards against stalls and divergence count majorities of their own, and each would need both sets at every moment. Ratis also keeps its members in a file without a checksum |
| One member at a time | Passes through two and four members, and has the same problem, since the set changes while a term lasts |
| **End the Raft group, and start another from its last state** | Every rule keeps one fixed set. It costs an election, and the transfer of the catalog if the new members are a majority |

## Design

A *generation* is a Raft group, named by the log index of the record that created it. Every Raft call names its generation.

1. `ChangePlanner` asks each process of the list who it is, and notes its boot id.
2. The record commits in the old generation. The state then stops: later entries have no effect, and their senders repeat them in the new generation.
3. `StartCondition` waits until the record is confirmed, and until a majority of the smaller set has it among the new set. If a member that stays does not answer, the [new ones receive it](bugs/catalog/crash-during-change.md).
4. The set then spreads between all coordinators, and to the workers on their heartbeat streams. A member saves it, reduces its log to a snapshot of the start, and
   opens a new `RaftNode`. The start counts as a witnessed commit, so no log without it is elected.

## What a first draft got wrong

- **Keeping the log up to the record.** Ratis takes its members from the last configuration entry that it finds, so the old set would have returned. No entry may survive.
- **Letting a voter stay a voter.** An old disk can be admitted in the old generation, beside two peers that have not heard of the change, after its later self has voted in the new one.
  Only the process whose boot id is in the record skips the survey.
- **Answering a read from the last state.** The old generation can still confirm its leader while the new one commits. Such a read starts again.
- **Trusting `disk-history` for the generation.** If that file of a single coordinator is lost, its log would be cut at the change again. Records therefore carry their generation.
- **Preferring a command line that was edited since the change.** An edit for the first change, followed by a second change and a restart, would have brought back a replaced address.
  `--override-addresses` is explicit instead.

## Simulation

`CatalogSimulation` models elections and replication, and runs the production admission, disk history, rollback guard, witness quorums, planner and state machine.
It adds crashes, partitions of coordinators and workers, one empty or old disk at a time, and changes. Every read must include all confirmed commits, and the cluster must serve
again once the faults end. 3,000 seeds passed, with 8,604 changes, 10,737 bad disks and 209,345 reads; two ended in the documented report of a rollback, after an old disk had undone an
unconfirmed commit. Without the witness survey, the copies of step 3 or the boot ids, some seeds fail; without the repeated read, none did, so that rule rests on reasoning.
Ratis itself, the files of a log and the threads are covered only by `CoordinatorChangeTest` and `CoordinatorCountTest`.

## Limits

Ids stay dense, so a cluster shrinks by its last coordinators.
