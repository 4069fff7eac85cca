# The sweeps of the sparse solver

## Problem

A pass of twelve orders over 3e7 rows with 0.5% of the days missing took 1.2 to 1.5 s of a Zen 4 core, and its multiply-adds need 0.2 s. The goal was 0.35 s.
On a Zen 5 it took 0.75 to 0.85 s with AVX-512 and 1.4 to 1.8 s with AVX2. With AVX-512 the four loops of [the sparse solver](sparse-solver.md) were 41% of that, the sweeps' work for each piece and missing row 13%, and the reads 7%.

All times are seconds of one Zen 5 core for 3e7 feeder rows, with a worker's JVM options, on a machine with about one runnable thread for each core. The orders are (1,1,0), (2,1,0), (3,1,0), (4,1,0), (0,1,1), (0,1,2), (0,1,3), (3,1,2), (4,1,2), (5,1,2),
(3,1,3) and (4,1,3). A run repeats a pass over 16 chunks of 596,523 rows 20 to 36 times, or 200 times for one order. Its *best* time sums each chunk's least one. Old and new ran side by side three times, on rotating cores.

## What bounds a loop

| Loop alone, ns a step of 8 lanes | Forward (0,1) | (2,2) | (5,3) | Backward, q = 3 | Sums (0,1) | (2,2) | (5,3) |
|---|---|---|---|---|---|---|---|
| AVX-512, forward with inputs | 1.36 | 1.60 | 2.17 | 1.31 | 1.16 | 1.40 | 1.80 |
| The same in the L1 cache | 1.33 | 1.57 | 2.23 | 1.37 | 1.25 | 1.48 | 1.99 |
| The same, unrolled four times | 1.33 | 1.42 | 1.55 | 1.24 | 1.11 | 1.34 | 1.75 |
| **Forward without inputs** | 1.14 | 1.24 | 1.53 | 1.25 | 1.10 | 1.33 | 1.78 |
| The same, aligned to cache lines | 1.15 | 1.24 | 1.42 | 1.25 | 1.10 | 1.26 | 1.72 |
| The same, unaligned, two blocks at once | 0.82 | 1.01 | 2.12 | 0.69 | 0.66 | 1.03 | 1.28 |
| AVX2, with inputs, one half of the lanes after the other | 2.36 | 2.49 | 4.26 | 2.42 | 2.27 | 2.76 | 4.97 |
| AVX2, with inputs, both halves at once | 1.72 | 2.65 | 7.09 | 1.31 | 1.20 | 3.66 | 5.68 |

- **A wrong guess: that the L2 cache or the alignment is the limit.** With AVX-512 it is the latency of one multiply-add, 1.1 ns. With AVX2 it is the count of the terms, and the 16 registers.
- **So loops for each order pay after all,** mostly where a core does 8 multiply-adds a cycle, as with AVX2 here and on Zen 4. `SweepLoopGenerator` emits them. They run both halves of the lanes at once if all vectors fit in the registers.
- **A term with a weight of 0 changes no bit.** So the loop of (5,3) with a mean serves every order until its own is compiled, and no scalar twin or estimator version is needed.
- **Inputs are read only near gaps** (`GapSpans`), which also saves clearing them. Without MA terms, the first sweep runs only there.

## Each change by itself

Each cell has the three best times, and in parentheses the range of the medians.

| Change | AVX-512, before | After | AVX2, before | After |
|---|---|---|---|---|
| Loops for each order, and spans | 0.82, 0.71, 0.70 (0.89 to 1.01) | 0.76, 0.59, 0.58 (0.79 to 0.96) | 1.43, 1.43, 1.42 (1.69 to 1.92) | 0.81, 0.79, 0.73 (1.11 to 1.21) |
| One product converts the boundaries of all lanes; the missing rows' sums stay in registers | 0.64, 0.61, 0.57 (0.83 to 0.85) | 0.62, 0.55, 0.58 (0.77 to 0.87) | 0.81, 0.78, 0.70 (0.92 to 1.22) | 0.83, 0.65, 0.70 (0.92 to 1.03) |
| The first sweep ends a decay length from each gap; shared buffers and spans | 0.53, 0.51, 0.47 (0.63 to 0.71) | 0.39, 0.48, 0.44 (0.52 to 0.64) | 0.61, 0.56, 0.61 (0.78 to 0.82) | 0.52, 0.59, 0.61 (0.77 to 0.78) |
| The same on scaled windows of vic_elec | 0.44, 0.47, 0.46 (0.59 to 0.70) | 0.48, 0.50, 0.44 (0.62 to 0.72) | 0.60, 0.67, 0.59 (0.78 to 0.83) | 0.62, 0.60, 0.55 (0.83 to 0.88) |
| [The Hessian's pass](analytic-hessian.md): generated forward loops, one without stores, and products without padding | 1.20, 1.43, 1.42 (1.67 to 1.77) | 1.18, 1.28, 1.17 (1.55 to 1.66) | 1.94, 2.18, 2.04 (2.48 to 2.56) | 1.68, 2.17, 1.84 (2.08 to 2.64) |

**The second and third changes are within the noise of these timings.** By profile they save 5% and 4% of a pass on feeders. The third helps only orders whose MA roots decay within a few hundred rows, which on both loads are
those with p up to 1, and not with single gaps. Its shorter sweep changes bits and needs the third estimator version, which alone has the Hessian's pass. Under the second version, 1,100 random chunks with five tasks each had the bits of the start commit.

With the solver's changes of the same day:

| Pass | AVX-512, before | After | AVX2, before | After |
|---|---|---|---|---|
| Twelve orders, days | 0.74, 0.69, 0.79 (0.89 to 1.00) | 0.42, 0.46, 0.42 (0.59 to 0.62) | 1.37, 1.35, 1.35 (1.53 to 1.84) | 0.55, 0.58, 0.56 (0.72 to 0.79) |
| Twelve orders, 1% singly | 0.79, 0.87, 0.80 (0.99 to 1.15) | 0.69, 0.64, 0.64 (0.76 to 0.87) | 1.96, 1.57, 1.45 (1.76 to 2.16) | 0.82, 0.84, 0.95 (0.88 to 1.19) |
| (2,1,2) alone, days | 0.091, 0.085, 0.090 (0.13 to 0.17) | 0.083, 0.072, 0.065 (0.10 to 0.13) | 0.17, 0.18, 0.18 (0.25 to 0.26) | 0.087, 0.090, 0.083 (0.13 to 0.17) |

**The goal is missed.** With AVX-512 and days, the loops are now 41% of a pass, the reads 9%, the rest of the sweeps 16%, and the solver with everything else 34%.

## The cost: compilation

The orders without a mean have about 140 loops, which take 6 s of a core. A worker compiles them while it is idle (`FilterWarmUp`). Otherwise a loop is compiled after 4e7 steps, which is more than a first search takes on 3e7 rows.
Loops with a mean usually wait for that count. Without its own loops, a pass took 0.66 s instead of the start commit's 0.76 with AVX-512, and 1.08 instead of 1.43 with AVX2 (one run each, after the second change).

C2 twice left a loop allocating for good, both times because it lacked the exact class of a receiver and fell back on a JDK method's shared type profile:

| Symptom | Cause | Fix |
|---|---|---|
| The general loop of the sums allocated 256 bytes a step, if short chunks came first | `sum.add(output)` has a loop-carried receiver | `output.add(sum)` |
| The row filter's largest loops were never optimized, in 5 of 8 one-core processes. Three attempts then blocked the compiler thread for 24 s | In a large method the operations are inlined late, after `intoArray` has needed the class of their result | `Class.cast` to the species' class before each generated store: 0 of 12 processes. The sweeps and the complete series' kernel are as fast as before |

The second did not occur at the start commit, and I did not find which change spoiled the profile. Handwritten vector loops have no such cast.

### A third cause, which the start commit also has

Real workers still logged "The JIT compiler did not optimize the loop" for the row filter's backward loops. The test is a first search of `(4..5,1,0..1)` on 6e6 feeder rows without their weekends, on a new two-core worker of a heavily loaded machine.
All operations were intrinsified, but the loop allocated 176 bytes a step. A worker failed if and only if its deoptimization log had a `class_check` trap in the Vector API's `ImplCache.find`, which runs that branch at the first use of an operator.
A new class then fails in the same way, so `TieredLoop`'s attempts do not help. I did not find how the trap leads to the allocation, and could not provoke it outside a worker.

| Code | Workers | With the trap | With unoptimized loops |
|---|---|---|---|
| The start commit | 7 | 2 | 2, whose searches did not end in 55 s |
| Casts before stores | 13 | 4 | 4 |
| **Also a cast of each value that is carried to the next step** | 13, three with AVX2 | 7 | 0 |

- In three failing workers, casts of the loads, or of the operands or results of the division and the negation, did not help.
- The cast on the back edge replaces the one before the value's final store, so the largest loop keeps its 7,131 bytes of bytecode. With casts at the loop's entry, on its back edge and before the final store, 56 loops exceeded HotSpot's limit of 8,000 bytes for compiled methods.
- The loops of the sweeps and of the complete series' kernel have no cast on their back edges. I saw no warning about them.

## What failed

| Attempt | Result |
|---|---|
| Blocks of 1,024 steps instead of 2,048 | 20% slower with days |
| Blocks of 4,096 steps | 4 to 9% faster with days, 9 to 16% with single gaps, and equal with AVX2. Not adopted: it changes bits, and its two buffers take 512 KB, which is the whole L2 cache of some processors |
| Loading all boundaries of a block at once, so that their cache misses overlap | No gain, in two variants |
| Touching the packed rows before decoding them, in one, four or sixteen streams (in C) | Slower. Touching one byte of each page gained a tenth with small pages. A read takes 4.9 ns a step from memory and 1.7 from the cache, so bandwidth bounds it |
| A map of each block's spans | Its lookups cost as much as the spans. Each block now holds them |
| Tiles of 64 to 256 steps in the Hessian's sweeps | Slower than 512 |

## Not done

- **Two blocks at once** would save about a quarter of the loops' time with AVX-512 on Zen 5. On Zen 4 the loops need an estimated 212 cycles a step for 179 multiply-adds, so it could save 15%, with twice the buffers.
- **The first sweep without its AR terms** would save 19 of those 179, but needs other boundaries, and cancels digits where an AR root is near an MA root.
- **Aligned native buffers.** The Hessian's sweeps store seven unaligned vectors a step, which may cost more on Zen 4 than here.
- **Reading once.** The two reads are over a third of a single order's pass, and the differenced chunk would fit in no private cache.
