# The wire test failed on two cores

**Found by** runs of `make test` on two cores and on saturated machines.

**Symptom.** On two idle cores, a member gave no entry statuses for three minutes. Earlier runs had no regular round, or the frames of a lossy path
([test duration](../test-duration.md)). Clients also got "the node is starting" with status 503.

**Causes.** Both are faults of the test.

- Its 25 nodes keep two cores about 80% busy even with rounds of 750 ms. With 250 ms the cluster is overloaded throughout, and the private processes, which have the lower priority, starve first.
  The error behind the three minutes was not logged, so that cause is inferred. The test now prints it.
- A crashed member serves its API before its outbox is open, and answers 503 as documented. The test excused only a refused connection. This could fail on any machine.

**Fix.** The test measures the processor time that it can get, and gives a round 2 s of it: 250 ms from eight processors on, and at most the default 1 s. Workloads and faults are defined
per round, and the features and thresholds are unchanged. That one 503 is excused for a member that the trial crashes.

The hold test had scaled its rounds by the number of processors, whatever else used them. It now takes the same measurement.

The size check also rejected two things that workers do for idle and busy members alike.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A write of exactly five blocks, in the long form too | A worker resends up to four, and a new one can join them | That one size is accepted in a download |
| Three stripes without a summary, at three members in one run with rounds of 1 s | A replica that gets a block by catch-up lacks the keys for the content that it has sent ahead, and sends another stripe. Short rounds had hidden that, since each report of a late block offsets a stripe | None. We allowed one stripe for each content that a worker had discarded, and undid that: an independent checker planted a worker that discards every second content, and it passed |

The second cause is inferred. Injected disk stalls of 200 to 600 ms gave three and five discards in two runs, but did not repeat the failure.

**Tests.** `TestWire`, `TestSizeCheck`. **Cost.** Rounds are four times as long on two cores.

**Left.** Load that begins after the measurement can still overload the cluster. `make test` takes about 25 minutes on two cores, and misses its target of ten.

## Long runs

The long form ran twice with padded rounds, each time on 8 cores of a busy machine. Neither detected a leak with the default settings.

| Commit | Result | AUC per round; per member | One-core members |
| --- | --- | --- | --- |
| 9b9c813 | Failed its size check, for the five blocks above | 0.501; 0.497 | 0.540; 0.654, which we did not explain |
| 98cd4fc | Passed | 0.499; 0.493 | 0.519; 0.514 |
