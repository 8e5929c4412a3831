# A disk loss under the second release was not reported after the upgrade

**Found by** an independent tester of the operator's tools. Lists lacked a public entry without an omission, although `sent` had a sealed record that the outbox lacked.

**Cause.** Commit format 2 could not record a loss, and only newly scanned blocks were compared with the outbox.

**Fix.** Before it replaces that commit file, the scan looks up each archived record in the outbox. If one is missing, it reports `lost_outbox` for all scanned blocks. A loss of only public entries leaves no evidence. An archive that the third release converted followed [later](chained-upgrade-hides-loss.md).

**Test.** `TestUpgradeReportsALossOfTheOutboxUnderVersion2`.

**Cost.** One read of `sent` at that upgrade, before the scan continues.
