# The draws at chunk boundaries blocked the coordinator

Case `edge_draws_block_coordinator`, found by a model that tested the drawn values. Its script was lost, and this one was rewritten from its name.

**Symptom.** One user fitted `(1,0,0)(0,1,0)[1440]` on 1.2 million readings with 30% missing, in chunks of 65,536 rows. Another user's `count(*)` of 100 rows
took 45 s. At a period of 4,096, the coordinator kept computing after `arima_cancel`.

**Cause.** `DrawPlanner` drew up to 16 edge windows at once on virtual threads, which are not preempted. A window with a long season takes seconds, so the draws held
all carrier threads. They never checked for an interruption.

**Fix.** They run on platform threads, those of one user on at most half of the cores, and check for an interruption at each missing row. The query now takes at most 0.07 s.

**Tests.** `DrawnReadingsTest.edgeDrawsOccupyNoCarrierThread`, `GapSamplerTest.interruptionCancelsADraw`.

**Cost.** One user's edge draws get half as many cores as before.
