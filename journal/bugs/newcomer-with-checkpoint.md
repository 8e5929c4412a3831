# A newcomer's outbox stayed closed or silent after its first start with a checkpoint

**Found by** an independent tester of the fix for [uncomparable branches](uncomparable-branch.md), which caused it.

**Symptom.** A new member started with `checkpoint` before its admission, and queued an entry. After a restart with a newer checkpoint, every post got 503.
After a restart without the setting, posts got 202 with the false reason `paused`, and nothing was sent. The alarm's first remedy did not help.

**Cause.** The outbox stored the first checkpoint as its position, and was refused although nothing in it came from a block. Without the setting, the ledger copy skipped
to the admission only after the outbox had opened, and the refusal then left the outbox open. A copy with retention never fetches the blocks before the admission.

**Fix.** An outbox that has neither passed a start-up barrier nor stored a location needs no comparison. A refusal after the start closes the outbox, so posts get 503.
The alarm names `retain_blocks = 0`. A position below the admission is still refused otherwise, since a discarded branch may have admitted the member earlier.

**Tests.** `TestOutboxThatNeverConnectedOpensBelowACheckpoint`, `TestOutboxWithALocationNeedsItsBranchEvenBeforeItsFirstBarrier` and
`TestWriterIsClosedIfTheStoreSkipsItsPositionAfterOpen`. Both restarts were repeated on real processes, and the late refusal and its remedy on a build without the exemption.

**Cost.** Such an outbox reads its history once at the start.
