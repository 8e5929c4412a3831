# Reads got 503 after all servers restarted in a pause

**Found by** our review of [an earlier fix](restart-in-a-pause.md), and shown in the simulator.

**Symptom.** One group had no quorum, and all running replicas restarted at once. Members answered 503 until rounds resumed.

**Cause.** A new process states no bound until members have had five rounds to present later certificates. That time ran only while all three groups had a quorum.

**Fix.** For reports, it also runs while the server serves members with a quorum in its own group. Votes and `/readyz` keep the old condition, and so does a replica that was restored from a backup.

**Tests.** `TestServersThatAllRestartInAPauseConfirmReads`. `TestRolledBackServersConfirmNoStaleReadInAPause` fails without the five rounds.

**Cost.** If the running groups were rolled back and every witness is offline, a read now gets the old height in a pause, as it does without one.
