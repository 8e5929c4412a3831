# Answers of a node that is behind

**Problem.** Each handler decided by itself whether to wait for the ledger, and most did not. After a restart a saved
block gave 404, and an export ended early with exit code 0.

The first three options were rejected by reasoning and not built.

| Option | Failure |
| --- | --- |
| 503 for everything until caught up | During an outage a member cannot read a saved record or watch its queue. |
| Wait before every read | An old block waits up to a round for a new one. |
| Return a short page, since only an empty one marks the end | Clients take a short page for the whole result. |

**Choice.** A handler returns its answer with the condition under which it is right, and one loop waits for that
condition or gives 503. The zero value is the strictest, and a test calls every route on a node that is behind.

| Answer | Condition |
| --- | --- |
| Absence, a last page, a count, the roster | The node has every block that any member had at the request's arrival, and has scanned it. |
| Status, the outbox, a pending state | The node is caught up, or an alarm says that it cannot catch up. |
| A saved block, record or proof; a full ascending page | No fork is known. |

**Wrong guess.** `export entries` took its last height from the status, which a node that is cut off still gives. It now
asks for the latest block.
