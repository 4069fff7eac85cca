# A cancel request over TLS ended without a close_notify

**Found by** a model that tested clients: psycopg 3's `cancel_safe()` with libpq 18 raised an error, although the statement was canceled.

**Cause.** The server closed the TCP socket below the TLS layer.

**Fix.** `ClientConnection` shuts down the TLS output first, which costs one record.

**Test.** `ConnectionSecurityTest.endsACancelRequestOverTlsWithAnAlert`. The fix was not run with libpq 18.
