# A connection that stopped during its handshake was kept for good

Case: `contracts_connection_never_ready.py`. Found by a model that tested the contracts with libraries and the operating system.

**How it showed.** Every write failed after 120 s, with three live workers.

**Cause.** gRPC has no timeout or keepalive between the TLS handshake and the peer's settings.

**Fix.** `RpcChannels` replaces a connection that is not ready at four checks, 5 s apart.

**Test.** `NodeIdentityTest.connectionThatNeverBecomesReadyIsReplaced`.

**Cost.** Calls to a machine that drops all packets wait for their deadlines, where they used to fail at once after the first 30
s.
