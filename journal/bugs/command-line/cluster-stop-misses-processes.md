# `cluster stop` reported a renamed, running cluster as stopped

Case: `operator_cluster_stop_misses_processes`. Found by a model testing the operator's tools.

**Cause.** A process was recognized by the path in its arguments.

**Fix.** It is also recognized by its port and by its standard output being the node's log file. The pid alone would let `stop` in a
copy of the directory end the original. A system without `/proc` still has only the path.

Sibling: `cluster start` without `cluster.json` replaced the password, and could start fewer nodes than the directory has. It keeps the
password and refuses that. The systemd unit also gets `OOMPolicy=continue`, so that a killed query process does not stop its
coordinator; that setting has no test.

A model reading the launcher found another: a process whose pid file could not be written, as on a full disk, kept running where
`cluster stop` could not find it. It is now killed (`PidFileTest`).

**Tests.** `ClusterCommandTest.clusterIsClosedToOtherAccountsAndStopsAfterRenaming` and
`ClusterConfigurationTest.lostConfigurationKeepsPasswordAndNodes`.
