# Servers that restarted in a pause served nobody

**Found by** an independent tester of the core, on real processes.

**Symptom.** One group had no quorum, and the replicas of another were restarted in turn. Members then answered reads and new records with 503.

**Cause.** A server welcomed members only once it took part in rounds, which needs all three quorums.

**Fix.** After 3 s, a server welcomes members if its clock agrees with its own group and with every other that has a quorum. The conditions for
taking part in rounds are unchanged.

**Test.** `TestServersThatRestartInAPauseConfirmReads` in `internal/sim`.

**Limit.** If all running servers restart at once, none knows that it was not rolled back, and reads get 503 until rounds resume.
