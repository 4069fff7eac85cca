# Two libpq settings acted differently than in psql

Case: `contracts_libpq_settings`. Found by a model testing the contracts with libraries.

The driver matched the password file against the whole list of hosts, and ignored the root certificate in the mode `require`.

**Fix.** `ConnectionOptions` gives the driver one host at a time, and verifies the certificate in every mode once a root certificate
exists, as libpq does.

**Tests.** `CommandOutcomeTest.triesEachHostWithItsOwnTimeoutAndPassword` and
`DeploymentTest.createdCertificatesSecureClientsNodesAndMetrics`.
