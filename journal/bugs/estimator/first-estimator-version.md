# Fits at cluster version 1 missed the promised agreement

**Found by** `arimadb check --seed 70422` and the survey of 0.6.0. The fixes of that release applied only from cluster version 2, so a cluster that was upgraded but not raised kept the faults:
coefficients up to 3.4e-5 from `fit --sequential` with `d = 0` on an integrated series with gaps, standard errors 10% off, and weekly residuals that were too large after a gap
([the mean's bound](noisy-gradient-at-mean-bound.md), [the Hessian](noisy-difference-hessian.md)).

**Cause.** The release kept estimator version 1, bit for bit, so that it could run beside the development builds of cluster version 1.

**Fix.** That estimator is deleted, with the five classes that only it used. A stored search or model of version 1 is computed as version 2. The release supports cluster versions 2 and 3.
Its first session in a cluster of version 1 sets the latest version, as in a cluster of 0.5.2, so that upgrade needs a full stop. The checks for version 2 outside the state machine went too. The state machine keeps
its own, since it still replays old logs.

One trap: `ModelEquation.of(order, coefficients)` named version 1 to turn rounded gains off, also in fits of version 2. It is now a flag, and those fits keep their bits.

**Tests.** `UpgradeTest.opensDataOfFirstClusterVersion` and `ClusterVersionTest` expect the latest version after the first start. `MixedReleasesTest` compares the bits with fd542058.
Tests that used version 1 as a reference now compare two filters directly (`MissingReadingsTest`), or with log-likelihoods that it computed (`SpectralRunsTest`).

**Cost.** A cluster of version 1 cannot be upgraded node by node, unless it is first raised to 2 on 0.6.0.
