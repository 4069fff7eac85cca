# A worker of an earlier release joined and gave wrong answers

Case: `operator_old_release_worker.py`. Found by a model that tested the operator's tools.

**How it showed.** With a worker of 0.2.0, queries returned deleted rows.

**Cause.** No message named a version, and protobuf ignores unknown fields.

**Fix.** Every call and reply has a protocol version (`RpcProtocol`), and either end refuses a missing or different one. The
check of replies matters, since a reader also tries replicas that are not live.

**Test.** `NodeIdentityTest.callOfAnEarlierReleaseIsRefused` and `replyOfAnEarlierReleaseIsDiscarded`.

**Cost.** Nodes of different releases cannot work together, even during an upgrade.
