# A standby refused requests although it had the rotated key file

**Found by** an independent tester of the core. After a rotation that restarted the active node first, the standby's queued record became `unverifiable`, and new requests got 409.

**Cause.** While it ran with the previous file, the standby saw the marker and stored a horizon of a lost secret. Nothing lowered that.

**Fix.** The horizon is dropped once the key file has the successor of every marker, and the archive has been rebuilt with it.

**Test.** `TestRotatedKeyFileEndsTheRefusalsOfAStandby`.

**Cost.** None known.

**Open.** A node that has pruned blocks cannot rebuild its archive, so it does not know the records of that time and keeps the horizon
(`TestKnownIssuePrunedStandbyRefusesRequestsAfterALateRotation`). A second scan of only those blocks is untried. The manual restarts the standby first.
