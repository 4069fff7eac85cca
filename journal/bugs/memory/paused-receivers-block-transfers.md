# Several paused workers blocked a peer's other transfers

Inferred by a model from [the send queue](sent-rows-exhaust-heap.md). It was never seen on real processes, and has no case script.

**Cause.** A response keeps its memory until it has been written. The kernel of a paused process answers TCP keepalives, so the bulk server's write blocked for as long as the pause,
and a gRPC response stayed queued until its deadline of 30 minutes.

**Fix.** The bulk server closes a connection whose receiver has accepted nothing for 10 s, and the receiver repeats the call through gRPC. A worker's gRPC server pings a caller that has been
silent for 15 s, and closes the connection after 15 s more.

**Tests.** `BulkTransportTest.responseToAReceiverThatStopsReadingEnds`, `RpcServerTest.callerThatAnswersNoPingIsDisconnected`.

**Cost.** A virtual thread for each bulk response, and a ping every 15 s on each idle connection to a worker. Neither was timed. A process that is paused for 30 s reconnects to the workers.
