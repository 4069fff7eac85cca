# Nothing named an expired certificate

Case: `operator_expired_certificate`. Found by a model testing the operator's tools.

With an expired `node.crt`, all processes started, no worker joined, and neither the logs nor `/health` mentioned TLS. Only the peer checked
the certificate's dates.

A node now refuses to start with a certificate that is not valid, and names the file and the date. Test: `NodeOptionsTest`.

A model testing the operator's tools then let a certificate expire on a running cluster. Open connections continued, a write that needed a
new one failed with 57P03, and every `/health` stayed 200. `CertificateExpiry` now gives 503 with the date, and logs warnings from 30 days
before. Test: `NodeOptionsTest.healthNamesACertificateThatExpiresAfterTheStart`. A load balancer that reads `/health` then drops all
coordinators, although some statements would still work.
