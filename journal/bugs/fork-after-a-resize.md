# A resized group hid a fork

**Found by** an independent tester of the servers, on real processes.

**Symptom.** The servers' branch had added two replicas to a group. When the witness of the lost branch returned, no server stopped.

**Cause.** Evidence was verified under the latest configuration, so that retired keys stop nobody. A certificate has exactly a majority of each group and names
signers by index, so another size or order of a group invalidated it too.

**Fix.** The monitor keeps the groups of every configuration. It verifies a certificate under the one that its header names, and then requires that each signer's key is still a replica's.

**Test.** `TestForkIsDetectedAfterAGroupIsResized`.

**Cost and limit.** Adding replicas no longer retires evidence. A branch with a retired signer still stops no server, because retired keys can forge the same evidence.
