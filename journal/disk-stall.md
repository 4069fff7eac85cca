# A leader whose fsync does not return

All writes failed, no election happened and every `/health` said ok. Ratis caps the commit index at the leader's own flush
index, so two healthy followers do not suffice, and heartbeats and reads need no disk.

| Option | Verdict |
|---|---|
| Exit the process | Needs a supervisor, and takes down all coordinators that share a slow disk. Not built. |
| Transfer leadership, or restart the Raft server | Both write to the stalled disk first, and the node could win the next election. Not built. |
| Stop sending and accepting Raft messages | Chosen. The followers see a dead leader, and nothing has to be written. |

A stall is 5 s without progress of either the log's flush index or a one-byte probe. The probe covers an idle log, and
workers. The delay is counted in timer ticks, since by the clock every process that was paused would look stalled on waking.

A node withdraws only if it has just heard from a majority whose own delay is below 2 s. Otherwise a disk that all
coordinators of one machine share would turn every hiccup into errors, where waiting succeeds. A stalled worker only
reports it: its reads may still work, and late writes already go to spare workers.
