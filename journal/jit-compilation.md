# Compilation and warm-up

## Problem

In release 0.3.0, three equal tables in a row took 36.9, 15.1 and 8.2 s cold, and slow one-core workers were still compiling 90 s after
their start. With the whole cluster on one core, the second search of 1e7 rows had regressed to 5 or 6 s. The goals were a worker at
full speed 15 s after its start, and 0.6 s for that search. **Both were missed:** they are now 16 to 24 s and about 3 s.

## Where the time went

An idle worker with TLS, limited to one core of a loaded machine, used 29 s of CPU. The figures are from `-XX:+PrintCompilation2` and async-profiler.

| | Seconds |
|---|---|
| C2: the 49 generated loops | 3.1 |
| C2: everything else. `PageCodec.encode` alone took 0.9 s, with every codec loop inlined into it | 8.3 |
| C1: 8,700 compilations. 4,000 were of tier 2, which is used only because C2's queue is long | 3.9 |
| The kernel warm-up's own thread, mostly unoptimized Vector API code that waited for C2 | 3.9 |
| The main thread: class loading, picocli, TLS keys | 2.3 |
| The synthetic sort and its calls | 3.7 |
| Collection | 0.8 |

Three loads and nine searches of 3e7 rows then added 6 s of C2, with 81 deoptimizations, and 2 s of collection. The wrong guess was that
the kernel shapes were the cost: they were a ninth of it. The rest was large callers, compiled early and with their callees' loops inside.

On one core, the regression was the warm-up itself. It paused only for the use of chunks, not for a sort, and its kernel part never paused. During the second
search the worker used 5.9 s, of which 1.1 s was the search. It also touched a third of the memory budget, which is gigabytes on a large machine.

## What each change gained

Mean CPU seconds of eight one-core virtual machines, from the start until the worker is idle. Each row but the first two undoes one
change, with one run on each machine. Equal runs differ by up to 15%, so the single gains are near the noise.

| Version | All | C2 |
|---|---|---|
| Release 0.3.0 | 28.8 | 11.1 |
| All changes | 17.6 | 5.9 |
| With the default inlining limits | 19.1 | 7.4 |
| With the default thresholds | 19.8 | 8.3 |
| Without waiting for the compiler | 20.6 | 6.8 |
| With the default initial heap | 19.7 | 6.9 |

- **Thresholds.** C2 takes about 10 ms for a method and saves perhaps 50 ns a call, so it pays after some 100,000 calls, not 5,000. The Vector API
  and the JDK's ciphers are the exceptions, and keep low thresholds.
- **Waiting for the compiler.** A thread that runs unoptimized loops takes half of the core from the compiler, and achieves almost nothing.
  A coordinator has spare cores, and does not wait.
- **The heap.** From 64 MiB, a worker collected 406 times in three loads and searches, and promoted 830 MB of garbage into untouched pages. With a young generation of 128 MiB, about what the new initial heap gives, it collected 60 times.
- **TLS keys.** Each context put the key into a key store, which derives a password's key, and Netty loaded Bouncy Castle from a signed jar to parse it.
  One key manager, and building only the requested subcommand, saved about 2 s together on the loaded machine.
- **The warm-up** has 24 rounds of sorting instead of 60, also builds chunks, and no longer shares a thread with the loops that a search requests. It pauses
  during the calls of a sort or search. A first version paused for any use of a chunk, second copies included, and left a sixth of the 30 s after a restart unused.

## On a cluster

Eight one-core workers, a four-core coordinator and 2.4e8 feeder rows. The same code ran once with each set of options. The load began 40 s after the start.

| | Options of 0.3.0 | New options |
|---|---|---|
| The load, s | 12.3 | 12.2 |
| The first cold search, s | 10.6 | 7.7 |
| Ten searches of new orders: the first / the median of the others, s | 2.4 / 0.75 | 1.9 / 0.66 |
| Their repeats: the first / the median of the others, s | 1.3 / 0.66 | 0.85 / 0.62 |
| C2 / collection in a worker, CPU s | 15.7 / 3.4 | 8.1 / 1.2 |
| C2 in the coordinator, CPU s | 22.9 | 7.1 |

New orders took at most 1.27 times their repeat, except in the first search after the cold one, at 2.3. That was not profiled.
With the load 15 s after the start, the first cold search took 20.5 and 20.9 s in 0.3.0, 11.5 to 12.7 s after these changes and the release's first ones to the search,
and 8.1 s with its later ones. After a restart, the preloaded search comes first, and the warm-up ends at 23 to 42 s.

`COPY` of 2e7 rows over TLS did not change beyond the noise: 2.0 to 4.6 s against 2.0 to 4.4 s inwards, and 5.0 to 6.4 s against 5.1 to 7.4 s outwards.

## The whole cluster on one core

`bench peer --workers 1 --runs 4 --r-runs 0`, alternately, on a one-core virtual machine. The new version also has the release's other changes.

| Cold search of 1e7 rows, s | ba9e6af | fb5ec731 |
|---|---|---|
| The first after the start | 16.3, 18.5, 19.4 | 8.3, 7.8, 11.6 |
| The second | 3.1, 3.5, 4.8 | 2.8, 3.1, 2.7 |
| The third | 3.2, 2.5, 5.4 | 1.6, 1.8, 1.3 |
| The fourth | 1.7, 2.1, 3.7 | 1.9, 1.9, 1.3 |

That was the fastest of nine machines. The others finished one or two pairs: the second search took 4.6 to 7.6 s before and 2.3 to 3.7 s
after, and the first 18 to 33 s before and 14 to 27 s after. The sort, the build, the summary and the pass alone take 0.55 s of the worker's compute thread, so
0.6 s is out of reach even without a compiler. In the second search, the compilers still take 0.8 s, and the rest of the coordinator 0.6 s.

## The ahead-of-time cache

Each cache was recorded from a worker's start and warm-up in 0.3.0. The runs were side by side on the loaded machine.

| Arrangement | Started after, s | CPU until idle, s |
|---|---|---|
| No cache | 2.5, 2.6 | 25.7, 28.2 |
| `-XX:AOTCache`, with the incubator module: parsed classes only | 2.0, 2.0 | 22.9, 23.7 |
| The Vector API's classes on the boot class path: linked classes | 1.5 | 24.8 |

JDK 25 archives no boot layer that has an incubating module (`ModuleBootstrap`), and without that it links no classes. So there is no supported
arrangement. The unsupported one links them, but gained no more, since the cache has no compiled code and C2's time stayed the same.
The supported cache gains 3 to 4 s, part of which the TLS change also removes. It has 56 MB and is valid for one JDK build and one set of jars, so
every installation would need a training run. It is not used.

## Rejected

- **Keeping the whole JDK in C1 code.** As little C2 time as the thresholds give, but nothing outside the list could ever be optimized, ciphers included. With the worker's
  own package in the list, the generator's loops took two to ten times as long.
- **`InlineSmallCode=500` with `FreqInlineSize` of 100 or 50.** 2 to 3 s less C2 than the chosen limits, but loads and sorts computed 20 to 50% longer, beside the list above.
- **No bounds checks in the Vector API.** It saves 1.0 of the loops' 4.7 s, but an indexing error would corrupt memory.
- **No unrolling** saves 0.3 s of that, and **no C1 code for the loops** 0.7 s, which needs a directives file and diagnostic options.
- **Loops that C2 vectorizes itself.** Not built: a recurrence carries eight lanes of state in registers from step to step, which the auto-vectorizer cannot do.

## Remaining

The generated loops are now the largest part, at about 4 s, of which nearly half is for the exact form that is compiled last. Most of a loop's vector
operations are in its prologue and epilogue. Class loading is another 4 s. Each of a coordinator's three query processes takes 2.8 s to
start, or 2.1 s with these thresholds, which they do not use.
The warm-ups of seasonal loops and of drawn values were added after these measurements.

## The first call of `arima_fit_each`

On a worker that is limited to one core, the first call on 1,000 series took 42 CPU seconds, and the second 19. C2 compiled 1,325 methods in 20 s, most of them large callers with streams inlined. The machine was a busy Xeon.

| Option | CPU seconds of the first 1,000 searches, in one process |
|---|---|
| As before | 36.8 |
| Default thresholds for the packages without vectors | 34.9, and later searches 9% slower |
| No inlining of streams and memos | 34.7 |
| `MaxInlineLevel=5` | 36.4 |

No option removes more than a tenth, so the work moved instead: after its other warm-ups, an idle worker searches 600 synthetic series. The first call then took 28 s, with 3.2 s of compilation. With other `SearchResources` than a task's it
took 32 s, on a busier machine. The searches of a long table took the same time with and without it. The warm-up should always have paused during `arima_fit_each`, but that service's calls were not tracked.
