# A time of day without readings made every evaluation serial

**Found by** a model that tested 0.6.0: `numerics_unobserved_phase_runs_on_one_thread`.

**Symptom.** `(1,0,0)(0,1,1)[48]` on 2.2 million half hours without the one at noon was still running after 41 CPU seconds on the coordinator. It now completes with 4 there.

**Cause.** No reading determines the level of that phase. Its prior variance of 1e6 entered every missing reading of the phase, so `RoundingErrors` rejected every result of the gap solver, and the driver ran the row filter on all rows.

**Fix.** From estimator version 3, two changes bound that variance. Neither changes a sum, so the row filter still checks the solver.

- `StartStage` adds the level's square to the sum of squares, and subtracts its known effect on the determinant.
- `ProjectionStage` removes the level from the state every 64 seasons, and at the end of a chunk. So seeds converge too.

**What failed.** The first change alone passed the case. But the level is then a random walk, and the error estimate grows with the length. Its limit is 1e-12 a row:

| Order | Phases without readings | Rows | First change | Both |
|---|---|---|---|---|
| `(1,0,0)(0,1,1)[48]` | 1 | 2,200,000 | 1.1e-14 | 1.8e-17 |
| `(0,1,1)(0,1,1)[48]` | 20 | 2,200,000 | 5.3e-12 | 8.8e-15 |
| `(1,0,0)(0,1,0)[24]` | 10 | 175,200 | 2.1e-12 | 1.8e-14 |
| `(1,0,0)(0,1,0)[24]` | 10 | 2,200,000 | 2.6e-11 | 1.8e-14 |

**Not fixed.** A phase that has a few readings, and then none for many thousands of seasons, takes the same random walk. The first column suggests that many such phases can still reach the row filter.

**Test.** `GapSolverTest.unobservedPhasesLeaveTheSumsAccurate`.

**Cost.** Only for series with such a phase: a few products of state matrices for each projection. An evaluation of the second row took 6.6 s before the projections, with a scan, and 5.0 s with them (single runs).
