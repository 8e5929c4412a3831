# Private data stayed on the discarded branch of a fork

**Found by** two independent testers, of the core and of the operator's tools. After the documented procedure, a repeated record was `saved`
but not in the ledger. An inbox listed a discarded record and lacked a surviving one, without an omission.

**Cause.** The outbox and the archives stored heights without hashes, so a replaced ledger copy looked like the old one.

**Fix.** Each stores the hash of its latest block, and compares it once the ledger copy has reached that height. Reads answer 503 until then.

- An archive cuts its log at the first header that the ledger copy contradicts, and scans on from the last shared one. A rebuild would lose what is pruned.
- The outbox looks up every saved entry. A submission that lacks one becomes `failed`, and frees its idempotency key. Sending it again unasked was
  rejected: its body may be gone, and a client that follows the manual would save a record without a key twice.
- If the last shared record is pruned, neither can tell what to keep, so both raise an alarm and change nothing.
- A member whose ledger copy is on another branch than the certified blocks makes no attempt.

**Tests.** `TestArchiveLeavesADiscardedBranchDespiteAnyDiskFailure`, `TestOutboxLeavesADiscardedBranch`, `TestRollbackOfTheOutboxSurvivesTheFailureOfEveryCall`,
and on real processes `TestForkStopsNodesUntilOperatorsResolveIt`.

**Cost.** Version 4 of the outbox's log and of the archive's commit file. A node that has lost blocks serves no saved record until it has them again, unless the read allows stale answers.

**What remains.** A ledger copy that starts above the stored block has no hash to compare, so a [later fix](uncomparable-branch.md)
asks the operator. Data that an earlier release left on a discarded branch has no hash either.
