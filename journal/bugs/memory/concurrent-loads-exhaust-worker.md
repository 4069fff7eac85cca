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
In one process on loopback, with one write at a time and a load average of 150 on 32 cores, a block of 8 MB took 63 to 71 ms as a stream and 58 to 64 ms as one message (four alternating rounds
after a warm-up, with `fsync`). One of 81 KB took 12 to 15 ms and 10 to 14 ms. Whole loads, alternately with 0.5.2 on workers of 256 MiB and at a load average of 150 to 300, were too noisy to show a difference of 20%:

| Workers | Load | This build, s | 0.5.2, s |
|---|---|---|---|
| 3 | `COPY` of 4 million rows | 10.1, 4.4, 4.9, 2.4 | 7.5, 4.7, 3.9, 2.1 |
| 3 | Generating 12 million | 22.8, 8.6, 5.0, 3.7 | 20.6, 9.1, 4.2, 3.5 |
| 4 | `COPY` of 4 million rows | 7.7, 5.0, 2.4, 1.9 | 7.9, 4.6, 2.3, 3.1 |
| 4 | Generating 12 million | 15.1, 6.2, 4.8, 3.1 | 13.5, 4.5, 3.3, 3.5 |

**Unconfirmed guess.** In each of those two runs one worker logged gRPC's `Stream closed before write could take place`, which a call gives that is canceled while its response is written. The sender then canceled its call
once the block was durable, and was changed to wait for the call's end. The warning recurred after that, and 2,000 writes gave none with either version, so another canceled call is the likely cause.

**Not bounded.** Blocks under 32 KiB, other than by their senders' sessions and the limit on abandoned writes. An attempt to exploit that failed: 900 sessions on three coordinators each flushed a row of 30 KB
to one worker with a heap of 64 MiB, which was paused for 3, 8 and 20 s, and it survived.
