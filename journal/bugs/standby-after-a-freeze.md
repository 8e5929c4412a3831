# A standby once stayed unwritable after its active node froze

**Found by** a developer, in one of three runs of a tester's script, on real processes.

**Symptom.** The active node got SIGSTOP just after its standby had raised `duplicate_key`. For 60 s, no answer of the standby's `/v1/health` had `is_writable`.
The script kept no log, and does not tell that from a failed request.

**Attempt.** The cause is unknown, and there is no test. In over 180 repetitions on real processes, and with 150 seeds of the simulator, the standby was writable after 9 to 11 s.
Reading the workers' precedence, the stand-down and the barrier showed no state that lasts that long.
In one more run a standby raised no `duplicate_key` within 40 s. That left no log either, and did not recur.
