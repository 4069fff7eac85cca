# Fits seemed to hang in `summarizing`

**Found by** a model that fitted long series with gaps on a cluster with `--chunk-rows 65536`, and saw that phase for over 100 s.

**Cause.** With another chunk size than the default, the driver [follows the whole path](../../../docs/estimator.md) on one thread. A likelihood or a regression reported nothing meanwhile, so it kept its first phase.
On a loaded machine, 4 of 25 searches of one to three million rows stayed there for over 45 s. Run together without a timeout, all four ended, after 85 to 477 s and 132 to 522 passes.

**Fix.** That path reports its phases. It is no faster.

**Test.** `ReferencePhaseTest`.

**Cost.** None.
