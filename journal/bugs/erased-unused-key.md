# A change could put an erased group or operator key in force

**Found by** an independent tester of the operator's tools. The lead came from reading. After two runs of `key rotate` and a change to the newest key, `--update` accepted the middle key, whose secret was erased. That would end all rounds or all changes.

**Cause.** Erasure took every key that was older than the current one, but the review refused only keys that the ledger had used.

**Fix.** Both use the ledger's history. A group or operator key is erased exactly if the ledger has replaced it. Server keys, which a change can always replace, and the files of a worker, which has no history, followed [later](erased-unused-server-key.md).

**Test.** `TestUnusedKeyBetweenTwoRotationsStaysUsable`.

**Cost.** A key that was never in force, or only on a discarded branch, stays in its file.
