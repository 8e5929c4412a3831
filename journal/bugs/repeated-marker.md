# A repeated rotation marker stalled a member, and hid a lost secret

**Found by** the writer's property test and an independent tester. A node that started from a checkpoint during a pending rotation saved its marker again. Servers drop a copy of
an entry for 256 blocks, so its submissions waited as long. If it had rotated a restored key file, the copy also hid the first marker, and a saved request was sent again.

**Cause.** Each secret had one marker, and a lookup finds only the newest copy of an entry.

**Fix.** A marker has 33 variants, and a node looks for all. A node that can search every block starts at variant 0. Any other starts at one of the remaining 32, by its height.
Both skip the variants that they find, so each successor of a secret gets its own marker.

| Alternative | Why not |
| --- | --- |
| No marker after a checkpoint start | Every later rotation of that node would be unprotected |
| Random markers that a scan finds by their tags | Keyed public entries would wait for that scan after every start |

**Tests.** `TestMarkerAfterACheckpointHidesNoLostSecret`, `TestMarkerAfterACheckpointRepeatsNoEntry` and `TestEachSuccessorOfASecretHasAMarker`. The property test permits no repeated entry.

**Cost.** Up to 66 derivations per secret at the start, and 66 lookups whenever the tip advances by more than one block.

**Open.** Two nodes that both lack blocks, of which the second cannot read the first's marker, choose the same variant for one in 32 differences of their heights
(`TestKnownIssueMarkersAfterTwoCheckpointsCanCollide`).
