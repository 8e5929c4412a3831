# Filters of the outbox list hid a known loss

**Found by** independent testers of the clients and of the operator's tools.

**Symptom.** After a restore, `outbox --counterparty NAME` lacked acknowledged submissions and exited with 0. So did `--until`. With `--state queued` it exited with 6.

**Cause.** A list that included saved submissions took its omissions only from the archive's gaps. Those concern public entries, which have no counterparty, and the
times of blocks.

**Fix.** Every outbox list that can have unsaved submissions reports their loss.

**Test.** `TestListsAgreeAfterTheLossOfTheOutbox`, which had expected no omission in two of these lists. **Cost.** None.
