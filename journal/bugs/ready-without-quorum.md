# A server became ready without a quorum

**Found by** `TestMetricsDescribeFailures` on a starved machine. The test was then made to wait, which an independent review found looser.

**Symptom.** `/readyz` succeeded just after `meridian_ready` was 0, while a group had lost its majority.

**Cause.** The grace period of 750 ms is meant to keep a server ready. It also let one become ready that had been behind.

**Fix.** A server that is not ready needs every quorum to become so. Its part in rounds is unchanged.

**Tests.** `TestUnreadyServerStaysUnreadyDuringTheQuorumGracePeriod`, and the metrics test without its wait. **Cost.** None.

## Stand-alone workers

An independent tester of that fix found that a stand-alone worker stayed ready while another group had no quorum, since it has links only to its own.
Its status now also follows its replicas' reports about the other groups (`TestNoWorkerIsReadyWhileAnyGroupLacksItsQuorum`).
The cost is that it has no grace period for them, so its `/readyz` can fail during a brief stall. It serves members as before.
