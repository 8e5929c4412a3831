# A backup that was cut before its first segment restored as an empty ledger

**Found by** an independent tester of the operator's tools.

**Symptom.** `store restore` exited with 0 for a transfer that had ended just after the directory `ledger`. Cutting backups in random file orders showed two more
cases: a member's `ledger/` alone passed for a replica's backup, and an `outbox/` without its log for an unused one.

**Cause.** Only a copy with blocks needed the marker of its height, since a store without blocks had none. The manifest, which lists the rest, can be missing too.

**Fix.** Every copy gets that marker, also for height 0, and needs it. A release's backup without blocks is accepted if it has exactly the ledger files of one, and
the file by which that release ended a backup. An outbox without a log needs that file too. The owner marker in `ledger/` also states the role.

**Not fixed**, except for [a part without any data](part-of-a-backup.md). A part can have the same files as a complete backup of a release: only the marker of first height 1, an empty outbox without a manifest, or a member's
whole ledger without any owner marker. Refusing those would refuse that backup. New copies omit the marker of first height 1, so none passes without its blocks.

**Tests.** `TestInterruptedTransferIsRefused`, `TestBackupWithoutBlocksIsRestored`. Of 479 cuts of eight backups
by earlier programs, 75 were restored before and 19 now. All eight, and eight without blocks, restore when complete.

**Cost.** None.
