# Guessing between downtime and a restore caused duplicates and refusals

**Found by** independent testers of the clients and of the private half. After an unnoticed restore, an old public entry was saved twice, and a cancelled record sent.
After a freeze of 5 s, or a move of over a day, new requests were refused.

**Cause.** The node forgot the entry IDs of missed blocks after a day, and then guessed from the length of the downtime whether it had written in them.

**Fix.** A second index keeps, for ever, the few entries of those blocks that a repetition needs: those that do not look sealed, and the member's own tombstones, which
now begin with a tag from its entry secret. The archive already has its sealed records. The limit of a day for a move is gone.
The index stores which period it covers, so an upgrade, an old backup and damage all fall back to the earlier rules.

**Tests.** `TestRepetitionOfAnyAgeIsFoundAfterAnUnnoticedRestore`, `TestRestoredCopyOfAnyAgeSavesNoEntryTwice`, `TestShortAbsenceRefusesNoOlderPublicEntry`,
`TestMoveOfOverADayRefusesNoOrdinaryRequest`, `TestLaterGapsDoNotHideTheLossOfThePermanentIndex`.

**Cost.** 40 to 80 bytes for ever per public entry of any member in the missed blocks, each of which is read once more before it is pruned.
A stolen key file identifies the member's tombstones, as it does its sealed records.

**What remains.** A public entry of 1,024 random bytes and an earlier release's tombstone look like every other entry, and keeping all IDs would take 470 MB per missed day at 136 entries a block.
The former is [refused](opaque-entry-saved-twice.md). Blocks that a checkpoint has skipped cannot be indexed (`TestKnownIssueEntryOfASkippedBlockIsSavedTwiceAfterADismissal`).
