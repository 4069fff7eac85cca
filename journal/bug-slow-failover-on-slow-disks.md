# A failover takes minutes on disks whose fsync takes seconds (open)

No case script. Found by a model that tested the catalog's corrections, without a control run.

With an fsync of 1.8 s on the coordinators, one failover took 105 s, and another had not ended after 90 s. No commit was lost. The likely cause is
that each coordinator restarts its Raft server to lengthen its election timeout (`ElectionTimeout`). No fix was attempted. There is no test, since only a time would show it.
