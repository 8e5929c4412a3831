# A refusal advised the flag that was already passed

**Found by** an independent tester of the private half. For a minute after a start from a checkpoint,
`submit --first-submitted now` was refused with the advice to pass `--first-submitted now`.

**Cause.** Neither the node nor the command checked whether a time was stated.

**Fix.** Both now say that the stated time must be over a minute after the unknown blocks.

**Test.** `TestCancellationWithUnknownPastStopsAllAttempts` checks the node's message.
