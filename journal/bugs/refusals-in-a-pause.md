# Some pauses refuse requests

**Found by** our fault runs and reviews. **The refusals stay**, because each has a second history in which the member sees the same and an answer would be wrong.

| Refusal | The other history | The wrong answer |
| --- | --- | --- |
| 503 for a read, if the pause begins between signing and certification | A replica that is now unreachable collected the signatures, and gave the block to a member | A saved record is absent |
| 503 for a read or a new sealed record, if no reachable group has a quorum | The member is cut off with a minority of each group, and the others save blocks and changes | A saved record is absent, an admitted recipient is unknown, or a revoked one is accepted |
| 409 for the cancellation of a keyed record, after a kill in the pause's first round | The disk is a copy, and its original sent the record in a round that is decided but not certified | A cancelled record is delivered |

Waiting cannot help, since the histories differ only after the pause. The cancellation is stored, and is confirmed then.

**Tests.** `TestKnownIssueSomePausesRefuseRequests` and `TestKnownIssueKillAtTheStartOfAPausePreventsCancellation`.
