# Restored replicas forked after a restart

**Found by** an independent tester of the servers, on real processes.

**Symptom.** Replicas that were restored from before an admission waited with `missing_blocks`. After a restart of all of them, rounds resumed on a new branch without an alarm.

**Cause.** Only a missing consensus state made a replica [accept guests](later-members-as-witnesses.md). Recovery saves one before rounds resume, so the second process refused the witnesses.

**Fix.** The empty file `awaiting-witnesses` marks the data directory until rounds resume. A process that finds it accepts guests, and does not vote until members have had the time to connect.

**Test.** `TestMemberAdmittedAfterTheBackupsIsAWitnessAfterARestart` in `internal/sim`.

**Cost.** Such a restart delays the first vote by up to five rounds.
