# The server looked too little ahead in a pipeline

No script. Leads of a model testing the clients, which a model fixing SQL reproduced with psycopg 3.3.

**A single DELETE got 40001 at Sync**, in 5 of 25 runs beside two writers. psycopg sends Close for an evicted statement between Execute and Sync, so the server
did not see that the DELETE ended its batch. `MessageReader.peekMessageType` now looks past Close messages.
Test: `ProtocolTest.deleteBeforeCloseAndSyncNeedsNoRetry`. A DELETE that another statement follows before Sync, as in `executemany`, shares a transaction
with it, and can still get 40001: its row count may be sent before the commit.

**A disconnection behind more than 64 KiB of messages went unnoticed**, and the running statement continued. No larger buffer would help, since TCP delivers the
end only after all data. While the lookahead is full, `SessionHandle` repeats a ParameterStatus message, and a closed socket fails the second one.
Test: `ProtocolTest.statementEndsWhenItsClientDisconnectsBehindPipelinedMessages`. Cost: such a client receives two short messages a second.

**A canceled COPY FROM waits for the client's next message.** This is no bug: PostgreSQL 15 did the same, and both then failed the COPY with 57014,
inside and outside BEGIN, whether data or the end followed.
