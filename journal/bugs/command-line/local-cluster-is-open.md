# A local cluster was open to every account on its machine

Case: `known_local_cluster_is_open`. Found by a model testing the limits that the documents admit.

Any process could join a default local cluster as a worker and receive its rows, and the catalog and blocks had mode 644.

**Fix.** `cluster start` creates certificates, also in an existing directory, and its processes use the mutual TLS of a deployment.
SQL and monitoring stay in plaintext, so that connection strings and scrapers keep working, and `recover` finds the certificates
itself. A shared secret in each call was rejected as a second way to authenticate. The launcher sets a private umask, and each process
removes other accounts' permissions from its `catalog` and `segment-*` directories. The data directory itself is left alone, since it
may be a directory with other uses.

**Cost.** A local cluster's processes encrypt their traffic. Test clusters stay in plaintext, which their fault proxies read.

**Test.** `ClusterCommandTest.clusterIsClosedToOtherAccountsAndStopsAfterRenaming`.
