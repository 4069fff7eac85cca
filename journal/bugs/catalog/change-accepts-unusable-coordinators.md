# A growth to coordinators that could not run stopped the cluster

**Found by** a model that tested the operator's tools: `tools_change_accepts_old_release_coordinators.py`.

**How it showed.** `arimadb_set_coordinators` grew a cluster from one coordinator to three. The new ones ran a release without the cluster's version, or had another `--chunk-rows`. They refused to vote or exited,
so there was no majority until both were restarted correctly.

**Cause.** The planner checked a new coordinator's address and its empty log, but not the two settings for which a coordinator refuses a cluster after it has joined.

**Fix.** A coordinator's profile has its version range and its `--chunk-rows`, and the call is refused with `55000` if either does not match. A raise of the version in the second between the change and a new coordinator's
first session is still not checked against it.

**Test.** `ChangePlannerTest`.

**Cost.** Two fields in the profile. A coordinator of 0.6.0 sends neither, so its `--chunk-rows` is not checked.
