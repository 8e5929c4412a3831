# Lists of unsaved submissions ignored a lost outbox

**Found by** an independent tester of the clients, by reading the code. `outbox --state queued` or `cancelled` had no omission after a restore.

**Cause.** Omissions described only saved records, although the unsaved ones are lost for good.

**Fix.** Those lists report `lost_outbox` until it is dismissed, unless `since` follows the loss.

**Test.** `TestRestoredOutboxIsReportedUntilItIsDismissed`. **Cost.** Those commands exit with 6 after a restore.
