# Loads sent a worker more blocks than its memory held

No case script. Found by a model that tried to repeat the exit of a worker with a small heap.

**How it showed.** One `COPY` through a coordinator with 1,500 MiB of heap ended workers with 64 MiB. With 30 concurrent loads through three coordinators of 4,000 MiB,
a worker with 512 MiB that was paused for 5 s ran out of direct memory and closed its connections, and loads failed with `57P03`.

**Cause.** A sender limited its blocks in flight by its own heap and cores, up to 1 GiB, and could send all of them to one worker. A block that has arrived cannot wait for memory.

**Fix.** Each reply to a write names a window, a twenty-fourth of the worker's heap. `WriteWindow` keeps a process's blocks in flight to that worker within it. A larger block is sent alone, as is each
before the first reply. The wait counts against the write's timeout, and a spare can take a queued block. Blocks under 32 KiB do not queue. Both runs then loaded all rows.
Refusing blocks on the worker would not help, since they have already arrived.

**Test.** `BlockReplicationTest.writesInFlightFillButNeverExceedTheWindowOfTheirWorker`.

**Cost.** A worker with a small heap receives fewer blocks at once.

**Not bounded.** The window is sized for three coordinators. Workers that send it compacted or generated blocks at the same time have a window each.
