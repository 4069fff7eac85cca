# From 100 to 1,000 machines

## Problem

With 994 workers, each one fetches rows from about 330 replica sets, so direct redistribution needs 330,000 TLS connections
for messages of about 70 KB. A pass has the coordinator send 994 requests for 20 ms of work each. Both were expected to be
limits, so each got a second design.

- **Two stages.** Workers form a square. A reader fetches through the worker in its own row and the source's column. That is
  64 peers each, for twice the bytes.
- **Tree merge.** The coordinator sends 32 messages. Their receivers forward them and merge the results.

## Measurements

`bench search --rows 3e9 --keep --repeats 3 --warm-searches 5`, on 994 one-core workers, with TLS. Redistribution affects only
cold searches and merging dominates only warm ones, so two configurations compare both choices.

| Seconds | Cold, in order | Warm: median (range) of 15 |
|---|---|---|
| Two stages, tree | 24.3, 9.4, 6.8 | 0.38 (0.25-0.60) |
| Direct, flat | 32.0, 13.1, 8.9 | 0.31 (0.20-0.40) |

The runs were not alternated, because each switch restarts the coordinators and a minute cost 17 core-hours. The second
configuration had warmer workers and colder coordinators, and three machines had unresponsive links by its end. All 36
searches gave the bits that 100 workers gave.

## Decisions

Two stages won every cold search despite the colder workers, so they are the default from 256 workers. That threshold is a
guess: at 100 workers bytes are the cost and two stages were not tried.

The tree was the wrong guess. Four cores send 994 requests quickly enough, and a relay is one slow core that also has chunks
to compute. The ranges overlap, so the simpler design is the default up to 2,000 workers, and the tree stays as a switch.

There was no rehearsal with hundreds of workers on one machine; the steps were 10, 100 and 994 machines. Heartbeats took
about 30% of each four-core coordinator with 840 workers connected. The manifest of 2,907 blocks was no problem.

## The next bottleneck

Ten times the machines halve a cold search. A worker then moves only 23 MB, twice, but serves and makes hundreds of calls,
so the cost is per message: the first search, which opens connections, takes 3.6 times as long as the third. Fewer, larger
messages would need the relay to fetch once for its whole row. A warm search of 1e9 rows is no faster on 994 workers than on
100; what remains is the coordinator's optimization of the summaries, two catalog commits and the fan-out. Neither was
profiled at this size.

## Short series beside a cold sort

With a fair queue alone, searches on short series had a p95 of 3.2 s during a cold sort of 3e9 rows on 100 workers. Such a
search makes up to a dozen round trips, and each could wait for a running sort task. The executor now has one spare thread,
which no single queue can occupy.

With it, the same traffic had a p95 of 0.97 s, but the cold search beside it took 25.7 s instead of 16.6 s. The two sets of
three runs were on different machines, so neither figure is the change's alone. Forty short waits outweigh one long one.

## Ten workers and the page cache

1e9 rows on 10 workers took 245 s cold, against 5 s on 100. Each worker stored 2.3 GB of blocks with about 0.8 GB of page
cache, and most had read 70 to 220 GB from disk after that search and part of a second: every fault on a mapped block read
2.5 MB for a slice of kilobytes. With the device's read-ahead at 128 KiB, one run took 46 s. The worker should instead ask
for exactly the range that a batch needs. [exchange.md](exchange.md#exact-reads) has the result of that.
