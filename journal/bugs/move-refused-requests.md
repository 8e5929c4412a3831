# A moved or upgraded node refused keyed requests

**Found by** an independent tester of the private half. 32 hours after a move, every `submit` exited with 7. A node whose
loss an earlier release had reported refused right after the upgrade.

**Cause.** Every report of `lost_outbox` made a request without a time count as of any age, and every copy of the files is reported.

**Fix.** The archive stores `OutboxLossHeight` only with evidence beyond the copy: an empty outbox, `store restore`, a missing count, an unknown sealed record,
or blocks pruned beyond the outbox. Only that height causes refusals. The field joins commit file version 4, which no release has written.
The manual's move now ends with `dismiss-loss`.

**Tests.** `TestMovedOutboxRefusesNoOrdinaryRequest`, `TestCopyWithEvidenceOfALossPresumesNoAgeOfARequest`.

**Cost.** A move and a restored copy without such evidence leave the same disk; [the permanent index](permanent-index.md) serves both. A loss that an earlier release reported protects no more than it did there.
