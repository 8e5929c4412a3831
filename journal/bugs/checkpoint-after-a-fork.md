# A checkpoint hid a discarded branch

**Found by** our review of [the rollback of private data](discarded-branch.md). It was not tried on real processes.

**Symptom.** A member of a discarded branch started its new ledger copy at a checkpoint above its old height. Its outbox and archives kept that branch as saved.

**Cause.** A position below the ledger copy could not be compared, and counted as correct.

**Fix.** The resolution of a fork ends with a change that retires most replica keys of a group, and every checkpoint has all changes. If such a change follows a position that
cannot be compared, the outbox and the archives answer 503, and their alarm names the height from which to fetch the ledger.

Fetching the one missing block was rejected: its height would show the servers when the outbox was last written.

**Tests.** `TestOutboxStaysClosedIfACheckpointFollowsTheResolutionOfAFork` and `TestArchiveStallsIfItsLedgerCopyStartsAfterTheResolutionOfAFork`.

**Cost.** A member cannot skip such a rotation by a checkpoint and keep its private data, even if there was no fork.

**What remains.** Without such a rotation above its height, the node has the same files as after a long downtime without a fork.
A [later fix](uncomparable-branch.md) asks the operator.
