# Loads sent a worker more blocks than its memory held

No case script. Found by a model that tried to repeat the exit of a worker with a small heap.

**How it showed.** One `COPY` through a coordinator with 1,500 MiB of heap ended workers with 64 MiB. With 30 concurrent loads through three coordinators of 4,000 MiB,
a worker with 512 MiB that was paused for 5 s ran out of direct memory and closed its connections, and loads failed with `57P03`.

**Cause.** A sender limited its blocks in flight by its own heap and cores, up to 1 GiB, and could send all of them to one worker. A block that has arrived cannot wait for memory.

**First fix.** Each reply to a write named a window, a twenty-fourth of the worker's heap. `WriteWindow` kept a process's blocks in flight to that worker within it. Both runs then loaded all rows.
Refusing blocks on the worker would not help, since they have already arrived.

**Failed attempt.** In cb9afcb4 a block computed its part of the window before it queued. A model testing that showed that all blocks queued before the first reply were
sent one at a time, so that 60 loads on a slow disk took over 60 s instead of 4 (`first_blocks_sent_serially`).

**Cost of the window.** A worker with a small heap receives fewer blocks at once, which matters on a slow disk. In one run each, 40 concurrent loads of a million rows to a worker with 256 MiB
took 81 s instead of 30 with an `fsync` of 1 s, and 220 s instead of 36 with one of 3 s, at cb9afcb4.

**What it left.** The window was sized for three coordinators. Workers that sent compacted or generated blocks at the same time had a window each.

**Fix.** The receiver reserves. A block of 32 KiB or more goes by `StreamBlock`: its size, the worker's grant, then its data in parts of 128 KiB. `BlockReceiver` grants in order of arrival from
an eighth of the heap, which equals the three former windows. The reservation ends with the call, or when no part has arrived for 5 s. The pool is apart from the budget, so workers that write to each other cannot deadlock.
A queued call is told when another block has been written, which restarts its timeouts, and a spare can take it.

**Options rejected, by reasoning.**

- A separate call for a lease, and then `WriteBlock`: a sender that resumes after its lease has expired still delivers the block, unreserved. The transport discards the data of a stream that has ended.
- Reading the request only once memory is free: unread streams fill the connection's flow control window, which small blocks and fetches share.
- Letting all of a sender's blocks queue on the worker: a paused coordinator's hundred blocks would each be granted, and expire, in turn. `BlockSender` has one request outstanding for each worker.

**Tests.** `BlockReceiverTest`, `BlockSenderTest`.

**Cost.** One more round trip for each large block, and a process starts at most one such block for each round trip to a worker.

**Not bounded.** Blocks under 32 KiB, other than by their senders' sessions and the limit on abandoned writes.
