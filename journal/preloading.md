# Preloading

## Problem

Chunks and summaries were built only when a search needed them. So the first search after a restart, or after a settlement, paid for all of
them, although the workers had been idle for most of a minute. The first search that drew an order with a slow root also paid for a longer summary, and
those searches were the whole p95 of the warm ones.

## Options

| Option | Verdict |
|---|---|
| Store summaries beside the blocks | Helps a restart, but not a settlement, and the chunks must still be decoded. It needs a new file format |
| Build only the chunks in the background | Leaves the summaries, the draws and the compilation of the real code paths |
| A list of the summaries in use, kept by the estimator | A second description of what a search needs, and lost in a restart |
| **Repeat the latest search, and discard its models** | Chosen. The catalog already stores it, and it takes the same path as any search. It costs one pass more than needed |

A preload yields to real searches completely: any search on a long table cancels it. Workers cache by chunk, so little is lost.
Only fits that completed in at most four passes are repeated, so a search that crashes or takes minutes never runs unasked.

The change log was too coarse for this. It divided a block's keys into 256 buckets, so 500 late days marked every chunk as changed, where a quarter was.
It now uses up to 16,384.

[The release's measurements](release-0.4.0.md) have the times.

## The statistics of all common orders

The preload added a fixed list of summaries. On the reference cluster, the first two warm searches still took 1.6 and 3.2 s, against 1.05 s later. With 5,000
short chunks on one machine, a trace showed the causes: the moments that predict states, and a third level for one order with `d = 2`.

The preload now chooses the start of each of the 72 orders, which reads exactly what their searches will. It also runs the optimizer on the series' own summary before
the first warm search does. It keeps no start.

The first 20 warm searches then took 0.70 s at the median and up to 1.9 s, against 0.53 and 0.96 s for the next 40. In the early ones, up to 266 chunks waited over 30 ms, probably for the
compiler: the synthetic warm-up has neither a request nor the Hessian that one order needed. The balancer was also moving chunks as it learned the speeds. So a driver's first preload now
runs one evaluation of each order whose start is a minimum, twelve at a time. It takes no step, so a hard order cannot run unasked for long.

## A preload of an outdated snapshot

On a loaded machine, a test once counted one chunk too many after a correction. A preload reads the table, and acquires its chunks later, once for the fits and once for the summaries. If a write commits
in between, maintenance drops the changed chunk, and the preload builds its old version again. A sleep of 3 s at that point reproduced it: 20,512 rows were built instead of 20,256.

The preload now checks, once it holds the chunks and before it builds any, that no row has changed, and otherwise starts again. After three such attempts it continues, so that continuous writes cannot starve it.
`SeriesPreloaderTest` commits the write from inside the opening of the series. The end-to-end test now waits for the preload before it writes, and runs without hedges: a preload that a search cancels can build a
chunk that no response reports.
