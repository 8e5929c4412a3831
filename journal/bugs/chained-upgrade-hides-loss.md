# A disk loss under the second release was not reported after an upgrade through the third

**Found by** an independent tester of the operator's tools, on real processes. Lists lacked a public entry without an omission, although `sent` had a sealed record that the outbox lacked.

**Cause.** Only a commit file of version 2 caused [the comparison](upgrade-hides-outbox-loss.md), and the third release converts that file without one.

**Fix.** A commit file of version 3 causes it too. An upgrade from the third release under load, with batches, a key rotation and a killed member, reported no loss.

**Test.** `TestUpgradeReportsALossThatVersion3DidNotRecord`.

**Cost.** One read of `sent` at the upgrade. A loss that was dismissed under the third release is reported once more if `sent` still has a record that the outbox lacks.
