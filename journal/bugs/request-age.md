# An old request without a time was saved twice after a lost outbox

**Found by** the project's own review, and shown by an independent tester of the clients. A public entry was repeated a day after its
first copy, on a node that had lost its disk and pruned that block.

**Cause.** A request without a time counted as at most a day old. Every restart leaves missed blocks, so without any such rule every node would
finally refuse these requests.

**Fix.** The rule no longer applies while the node reports a lost outbox. The refusal names both remedies: a stated time, and `outbox dismiss-loss`.
A restore that leaves no evidence looks exactly like a restart, and needed [the permanent index](permanent-index.md).

**Test.** `TestLostOutboxPresumesNoAgeOfARequest`.

**Cost.** Those refusals. While `sent` does not open, the report is unreadable, and such requests wait.
