# From a load's commit to sorted ranges

## Problem

After [the first attempt](exchange.md), the sort was still 11 to 16 s of a cold search on the reference cluster. Rows that were loaded in time order
went through the same exchange.

## Method

27 one-core virtual machines with TLS and 8e8 rows, which is the reference cluster's load for each worker. They have 9 sources for each batch instead of 33,
so costs for each call count for less here. Each run starts new processes, waits 35 s, loads, and searches at once. The time of a sort is
the leader's log line, without the key count. **Most figures are one or two runs,** and the JIT options and summaries changed in between, so
compare only within a table. Within each table, all versions gave the same models.

| First sort of shuffled feeders, 60 MB a worker | Seconds on a worker, before | After |
|---|---|---|
| The network tunnel, and time stolen by the host | 1.4 | 1.1 |
| Slicing, sorting and encoding; afterwards also building the chunks | 0.9 | 0.8 |
| C1 and C2 | 1.0 | 0.55 |
| gRPC's event loop and the threads of the calls | 0.7 | 0.65 |
| Garbage collection, mostly the first touch of pages | 0.5 | 0.15 |
| Writing the blocks | 0.3 | 0.15 |
| Idle | 0.8 | 0.9 |

The tunnel and the write are the floor, about 1.3 s.

## Concatenating pages

Feeders are shuffled in runs of 32,768 rows, as files are that arrive out of order. Their slices are whole pages that do not interleave, yet
each row was decoded, scattered and encoded again.

| Option | Outcome |
|---|---|
| Decode and encode in order, without the scatter | Not built. The codecs were most of the cost, and of the compilation |
| Hand the sorted values to the chunk cache | Not built. It saves a decoding, but keeps the encoding, and serves one column |
| Let a page have fewer than 256 rows, and copy slices as pages | Chosen: block format 2 |

| Seconds | Before | After |
|---|---|---|
| Compute thread in the first sort | 0.9 | 0.35 |
| First sort | 5.3 | 4.4, 4.4, 4.7 |
| Second table's sort | 4.6 | 4.2, 4.2, 4.0 |

I expected C2's 0.8 s to go as well. It stayed, spread over the slicing code and the JDK.

A full-precision table that followed the feeders then took 11.7 s instead of 8.6, in one run each. The likely cause is that feeders no longer
warm up the sorter. For that path a full grid is now encoded without column vectors, which was not measured alone.

## Loads in time order

| Option | Outcome |
|---|---|
| Place consecutive blocks on one worker during the load | Not built. `COPY` does not know its length, and would write to one group at a time |
| Sort each range where most of its rows are, for good | Not built. Runs of one or two chunks make seasonal states cross the network at every chunk |
| Build each chunk on a replica of its main block, and cluster later | Chosen |

The search moved 90 MB instead of 1,640, and took 7.5 s instead of 8.2: less than I expected from removing a 3.2 s sort. Workers were idle for
half of it, at the barriers that follow. The table still pays a whole exchange later, in the background.

## Building chunks during the sort

The builds were a barrier of their own: about 1.5 s of work and 1 s of waiting. The waiting search now asks each worker for the chunks of the
ranges that it has finished.

| Whole search, s; alternately | Without | With |
|---|---|---|
| First table | 16.4, 16.0 | 13.7, 17.4 |
| Second table | 13.0, 12.3 | 12.9, 11.9 |

The gain is within the noise. It stays because concatenation is too cheap to reveal a slow machine, whereas the builds make it sort fewer ranges.
Later tables include the builds in the time of the sort.

## The bulk transport

| Option | Outcome |
|---|---|
| Larger HTTP/2 frames | Not built. gRPC has no setting for them, and Netty would still handle each TLS record |
| A protocol of its own in Netty, on the same port | Not built. It needs gRPC's internal negotiator, and keeps the event loop |
| The JDK's `SSLSocket` | Not built. Its AES-GCM is slow until C2 has compiled it |
| Blocking sockets with BoringSSL's engine, on a second port | Chosen |

| Sort, s; alternately | gRPC | Bulk |
|---|---|---|
| Feeders, with the JIT options of 0.3.0 | 7.6, 6.3 | 5.7, 5.7 |
| Feeders, with today's | 5.6, 5.3 | 4.0, 4.0 |
| Full precision, with today's | 14.5, 13.3 | 11.0, 10.4 |

I had planned it as a switch that is off, because gRPC was only 0.7 s in the first profile. Higher compile thresholds then doubled that.
The prototype had a pool of connections at a fixed offset from the RPC port, and failed if that port was closed. The product asks each peer for its
port, keeps one connection, and uses gRPC while it has none, so an upgrade behind a firewall still works.

The first prototype hung: the engine can hold handshake data, so it must be called before the socket is read. Local clusters have no TLS, so the
history checker's proxies never see this transport.

## Relays that fetch once for their row

A relay repeated each reader's request to the sources, so two stages saved connections but no calls. It now runs one fetch of the same sources at a time, and
the requests that arrive meanwhile share the next. Rounds that wait for the whole row were not built: one slow reader would hold up 31 others.

A temporary program ran the real `RelayBatcher` among 1,024 modelled workers and 341 sources. Each is one core that spends an assumed 1 ms on either end of a
call, and 6 ms on each MB. Handshakes are not modelled, and nothing ran on 1,000 machines.

| 3e9 rows | Calls a worker | MB a worker | Modelled seconds |
|---|---|---|---|
| Full precision: direct / relayed / shared | 1,023 / 1,116 / 335 | 24 / 47 / 47 | 3.4 / 3.8 / 1.7 |
| Feeders: the same | 1,705 / 1,860 / 518 | 6 / 12 / 12 | 4.3 / 5.8 / 1.8 |

## The key count

It took 0.55 s before the first sort and 0.15 s later. A block now skips the intervals in which it has no row, which gave 0.4 s. A block within one
interval is counted from the manifest, so a clustered table needs no call. Histograms made at load were not built: a block that is shuffled by row needs a count
for each of thousands of ranges, whose bounds are not known until the load ends.

## Result

The last column also has the changes to compilation, summaries and passes that were made meanwhile, and its sorts include the chunk builds.

| Seconds | 3be8394 | At the end |
|---|---|---|
| First table: sort / search | 5.3 / 19.4 | 3.8 to 4.1 / 8.7 to 9.3, three runs |
| Second table | 4.6 / 13.3 | 3.0 / 5.9 |
| In time order: search | 8.2 | 5.3 |
| Full precision: sort | 8.6, without the builds | 9.9, 9.9 |

The goals of 6 s, 3 s and 7 s are missed. Full precision was not profiled again; in the first attempt the tunnel and the writes were its floor.
1e9 rows on 10 workers were not run again.

Four more tables were searched while, for about the first two, one worker was paused for 2.5 s in every 5.5 and another was killed every 11 s. They took
15.6, 10.5, 7.5 and 5.9 s, and gave the models of the runs without faults.

## Not built

- **Not waiting for `fsync`.** It took 0.04 s of a worker's sort.
- **Summaries during the sort.** They depend on the chunk's predecessor, and on the series' time grid.
