# The kernel

## Problem

A warm search is one pass of twelve orders over 3e7 rows per core. Every order, seasonal ones included, must get a fast
kernel from one definition, with identical bits at any vector width, on one-core workers where the JIT compiler competes
with the work.

All figures are from a shared 32-thread EPYC with AVX-512, while other builds ran. Equal runs differ by up to a factor of
two, so they are best times unless stated.

## Roofline

In C, a 512-bit multiply-add takes 0.17 ns, with a latency of 1.4 ns, and one thread reads memory at 0.42 ns/row.
ARMA(2,2) with its gradient is 13 multiply-adds, so the floor is 0.28 ns/row; hand-written C reached 0.32. The twelve
orders need about 0.09 s for 3e7 rows, one read included.

## Options

The recurrence is a list of linear filters and products. In ns/row, in cache, on 8 lanes:

| Kernel | (2,1,2) gradient | (3,1,2) Hessian | Double-seasonal Hessian |
|---|---|---|---|
| Scalar, one filter at a time (one lane) | 24 | 63 | 171 |
| Scalar, generated loops (one lane) | 3.5 | 9.8 | 32 |
| Vector API, one filter at a time | 4.8 | 16 | 30 |
| Vector API, generated loops | 0.51 | 1.8 | 9.1 |
| The same on AVX2 | 0.97 | 4.4 | 13 |

One filter at a time is bound by latency: each step waits for the previous one's store and reload. Generated loops keep the
state in registers and overlap all filters. Their price is compilation: 0.2 to 0.3 s of CPU per loop, during which they ran
at up to 345 ns/row. So both are used. A shape starts on the generic loops, and a background thread calls the generated
loop on zeros until it stops allocating, which shows that it is optimized. The sequential fit uses the scalar pair.

There are 8 lanes rather than 16 or 32. More lanes would hide the generic loops' latency, but they multiply the seasonal
state and shorten the distance over which it can decay.

## What each change gained alone

| Change | Measured on | Without | With |
|---|---|---|---|
| One shared read and differencing per tile | twelve orders, JMH mean on a saturated machine | 691 ms | 301 ms |
| Seeded lanes (one sweep, not two) | the same run | 380 ms | 301 ms |
| Tiles of 1,024 steps, not 256 | twelve orders, quiet machine | 190 ms | 138 ms |
| Tiles of 512 steps, not 1,024 | twelve orders, saturated machine, 3 runs | 6.8-7.1 ns/row | 6.1-6.7 ns/row |
| No window for signals that stay in registers | twelve orders | 208 ms | 190 ms |
| Four partial sums in long filters | (64,1,64) gradient | 44-67 ns/row | 37-64 ns/row |
| Lower compile thresholds for generated loops | CPU to compile 16 loops, 2 runs | 3.8, 4.5 s | 2.6, 2.8 s |

## Tried and dropped

- Copying tiles with the Vector API instead of `MemorySegment.copy`: 1.2-1.4 against 1.2-1.6 ns/row, within the noise.
- Keeping the input's lags in registers: 6.6-6.8 against 6.8-7.1 ns/row for twelve orders.
- Loops of 16, 26 or 44 registers instead of 32, and a higher `LoopUnrollLimit`: no consistent difference.
- Windows aligned to cache lines: nothing for one-loop orders, 9.1 to 6.7 ns/row for the seasonal Hessian. Heap arrays
  cannot be aligned reliably, and native windows were not built.
- Compiling a loop on calls of at most 2 steps: 241 against 208 ms with 8 steps, probably because it is unrolled less.

## Compilation in a whole worker

Over three loads and six searches of 3e7 rows, a worker's C2 thread used 12 s of CPU, of which the generated loops took
about 1 s. The largest single compilations were Netty's. Two sets of JVM options, two runs each, against the defaults:

| Options | C2 in the worker | C2 in the coordinator |
|---|---|---|
| Defaults | 12.0, 12.4 s | 5.5, 5.4 s |
| `FreqInlineSize=100`, `InlineSmallCode=1000` | 7.9, 8.1 s | 3.3, 3.8 s |
| `Tier4InvocationThreshold=60000`, `Tier4CompileThreshold=100000`, `Tier4BackEdgeThreshold=200000` | 6.3, 6.1 s | 1.3, 1.2 s |

With the whole cluster on one core of a saturated machine and 1e7 rows, three runs each, the higher thresholds made the
fourth cold search faster (0.68-0.80 against 0.95-1.20 s) and the first one slower (18-23 against 14-19 s). Those runs did
not justify changing the defaults.

## Orders that a worker has never run

Twelve precompiled shapes left every other order on the generic kernel while C2 shared its core. Orders up to (5,d,3) have 48
shapes, counting the mean, and each has four programs: steady or exact, for sums or states. Compiling them all would take over
half a minute, so they now share at most 52 loops:

- The main loop depends on p and q alone. It always sums the residuals, and centering is a loop of its own.
- In the steady form, the derivative by the mean is the constant `phi(1) / theta(1)`, and needs no filter.
- The exact form is the main loop with a store of the residuals, followed by loops that depend on q alone.
- State sweeps run the loops of the sums.

Padding p with zero coefficients was rejected on paper: it halves the loops, but adds a multiply-add to the average sweep.
Two ways to let both forms share one main loop failed. In ns/row, without a mean, one noisy run each:

| Residuals | (4,2) | (5,1) | (4,2) on AVX2 | (5,1) on AVX2 |
|---|---|---|---|---|
| Not stored (chosen) | 0.53 | 0.49 | 1.04 | 1.15 |
| Always stored | 0.93 | 0.92 | 1.45, in two loops | 2.47 |
| Stored with a stride of 0, set at run time | 0.49 | 0.57 | 1.80 | 1.94 |

Splitting the main loop on AVX2 helped only (5,3), from 1.97 to 1.58; [another split](slow-roots.md#each-changes-gain) did better. `VECTOR_ACCESS_OOB_CHECK=0` changed nothing measurable.

The table below is one reference worker's share: 29 chunks of 2^20 rows of spliced load, with twelve orders drawn from
`(0..5,0..2,0..3)` at their fitted coefficients, in two passes. Eight searches ran once and then again. Times are the
process's CPU, compiler included, from one run each on a machine with a load of 20 to 60.

| Milliseconds | Warm-up | First search | Mean of the eight | Mean of their repeats |
|---|---|---|---|---|
| Twelve precompiled shapes | 5,700 | 4,720 | 1,780 | 470 |
| Shared loops, and cached lane states | 11,700 | 1,280 | 610 | 440 |
| A warm-up with slow roots and both passes | 14,900 | 1,340 | 550 | 370 |
| That, shorter, and the code around the loops left to C1 | 11,500 | 540 | 400 | 310 |

The wrong guess was that only the loops mattered. With them compiled, C2 still spent 2 s on `ChunkEvaluation` and
`LaneIteration`, into which it inlines everything, and did so again after each new branch.

## Slow roots

A root that outlasts a lane took three sweeps: one in the first pass, and two in the second. The first sweep now starts all
lanes from zero, which makes it independent of the chunk's start state, and the second pass takes its end states from a cache.
An entry is removed when it is used. This gain was not measured alone.

[Moments](slow-roots.md) later replaced most of the first sweep. One pass was not attempted. Longer histories serve roots down to about `1 - r = 1e-3`, but 97% of these searches have an order
with d = 2 and an MA part, most of which need the second round trip anyway. Sums as a quadratic in the start state cost about
as much as the state sweep, and no pass would run from the true states.

## Remaining headroom

Such a search is about 15 sweeps of 14 multiply-adds, 135 ms, and two reads of 13 ms. It takes 240 to 330 ms here, and 450 to 800
on AVX2. Copying and differencing the tiles, once for each d and pass, is 30% of that; centering adds 0.2 ns/row to an order
with a mean. The two passes of `(2,0,1)(1,0,1)[48](0,1,1)[336]` take 0.5 s, and 4 s of CPU the first time.

Polynomials of more than 12 coefficients stay on the generic loops: (64,1,64) takes 37 ns/row against a floor of 8.4.

## The pass of a warm search

The goal was 0.12 s for a worker's 3e7 rows. Twelve random orders average 147 multiply-adds a row, which is 0.10 s at two vectors a cycle and
2.8 GHz, and twice that while the core's other hardware thread does the same. The disassembly of the loops showed no range checks, and spills only
from p = 4 on. **The goal was missed.** Builds were loaded side by side in one process, and alternated search by search on eight one-core Zen 5 machines,
three rounds each. Equal work took 216 to 376 ms, but the ratios held to a few percent.

| Variant | CPU of a search, relative: median (range) |
|---|---|
| 0.3.0, both passes; median 297 ms | 1 |
| [One pass](one-pass.md) | 0.93 (0.90-0.96) |
| **And centering in the main loop, and each difference taken from the tile of the one below** | 0.84 (0.80-0.88) |

On a loaded machine, the centering gained about 5% alone and the differences about 3%. The loops are now 70% of the pass, and reading and
differencing 14%. These did not help:

| Variant, relative to one pass | Result |
|---|---|
| Centering in the main loop of every shape | (5,3) spills, and takes 70 ms instead of 23. Hence the limit of 28 registers |
| One address register for all lags of the input | 1.02 alone, 0.98 with the centering; dropped |
| Huge pages for the chunks | 1.00 (0.96-1.04) |
| Touching the next tile between orders, since Java has no prefetch instruction | 1.07 to 1.17 |
| The MA filter before the AR filter, which saves q multiply-adds | Its loops alone were 3 to 25% faster for (3,2), (4,2) and (5,3), and no faster for (1,1) and (2,1). Not adopted: the residual would cancel the digits of a signal that the MA filter has amplified |

A directional derivative costs as many multiply-adds as the gradient, so a cheaper confirmation was not found.

**A loop that never gets fast.** With lower compile thresholds, the first loops of a process could still allocate after C2 had compiled them, probably
because the Vector API had no profile yet. They did so for good, their orders stayed on the generic kernel, and each held the compiling thread for 40 s. Such a
loop's class is now generated again, which cured a case that had failed on all of eight machines.
