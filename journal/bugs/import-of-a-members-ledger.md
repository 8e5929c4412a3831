# The import of a member's `ledger/` was reported as damaged

**Found by** an independent tester of the operator's tools, on real processes.

**Symptom.** In the documented recovery of all replicas, each `store import` appended the blocks and then exited with 2, because the source lacked `outbox/`, `inbox/` and `sent/`.
The third release exits with 0.

**Cause.** An earlier fix made `import` run the whole `check` on its source, and the owner marker in `ledger/` names a member.

**Fix.** If the source has no private directory, manifest or consensus state, `import` checks only its blocks and the marker of their height.

**Test.** `TestLedgerOfAMemberIsImportedWithoutItsPrivateDirectories`. **Cost.** None.
