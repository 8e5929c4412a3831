# `cancel` stopped at its first ID

**Found by** an independent tester of the clients. On a restarted node that was cut off, `meridian cancel A B C` never asked for B and C, which were then delivered.

**Cause.** The command retried the first 503 until it gave up, and returned. It also reported a stored cancellation as refused.

**Fix.** It asks for every ID before it repeats any, and reports each outcome. A cancellation that is stored but unconfirmed gives exit code 5.

Only a silent node ends the pass, since a second tester found that each ID then took a minute.

**Tests.** `TestCancelAsksForEveryID`, `TestCancelWaitsOnceForASilentNode`. **Cost.** None.
