# Loads sent a worker more blocks than its memory held

No case script. Found by a model that tried to repeat the exit of a worker with a small heap.

**How it showed.** One `COPY` through a coordinator with 1,500 MiB of heap ended workers with 64 MiB. With 30 concurrent loads through three coordinators of 4,000 MiB,
a worker with 512 MiB that was paused for 5 s ran out of direct memory and closed its connections, and loads failed with `57P03`.

**Cause.** A sender limited its blocks in flight by its own heap and cores, up to 1 GiB, and could send all of them to one worker. A block that has arrived cannot wait for memory.

**Fix.** Each reply to a write names a window, a twenty-fourth of the worker's heap. `WriteWindow` keeps a process's blocks in flight to that worker within it. A larger block is sent alone, as is each
before the first reply. A queued block's timeout restarts whenever an earlier one succeeds, and a spare can take it. Blocks under 32 KiB do not queue. Both runs then loaded all rows.
Refusing blocks on the worker would not help, since they have already arrived.

**Failed attempt.** In cb9afcb4 a block computed its part of the window before it queued. A model testing that showed that all blocks queued before the first reply were
sent one at a time, so that 60 loads on a slow disk took over 60 s instead of 4 (`first_blocks_sent_serially`).

**Tests.** `BlockReplicationTest.writesInFlightFillButNeverExceedTheWindowOfTheirWorker`, `WriteWindowTest`.

**Cost.** A worker with a small heap receives fewer blocks at once, which matters on a slow disk. In one run each, 40 concurrent loads of a million rows to a worker with 256 MiB
took 81 s instead of 30 with an `fsync` of 1 s, and 220 s instead of 36 with one of 3 s, at cb9afcb4.

**Not bounded.** The window is sized for three coordinators. Workers that send it compacted or generated blocks at the same time have a window each.
