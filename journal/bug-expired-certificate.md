# Nothing named an expired certificate

Case: `operator_expired_certificate`. Found by a model testing the operator's tools.

With an expired `node.crt`, all processes started, no worker joined, and neither the logs nor `/health` mentioned TLS. Only the peer checked
the certificate's dates.

A node now refuses to start with a certificate that is not valid, and names the file and the date. Test: `NodeOptionsTest`.
A certificate that expires while a node runs is named at its next start.
