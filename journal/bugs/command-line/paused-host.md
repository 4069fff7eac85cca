# Commands hung on a paused coordinator

Case: `loader_paused_first_host`. Found by a model testing the loader.

**Causes.** The driver's `connectTimeout` covers only the TCP handshake, which a paused process completes. The shutdown hook of `fit`
waited for its blocked connection. No command noticed a coordinator that stopped in mid-statement.

**Fix.** `ConnectionOptions` tries one host at a time with a login timeout. The hook waits 10 s, and then says how to cancel.
`ServerMonitor` closes a connection whose coordinator has not answered a probe for 60 s; this covers `backup` too. A socket timeout
was rejected, since a valid statement can be silent for longer than any limit.

**Tests.** `CommandOutcomeTest.triesEachHostWithItsOwnTimeoutAndPassword`, `SearchesTest` and `ServerMonitorTest`.
