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

## Followers

A long poll that had records waited for the proof too. On separate machines that took one to two rounds, so a recipient got two blocks' records every 2 s, 0.8 s after
their authors at the median. One machine hid it, since its blocks arrive before the next submission. A follower reads on anyway, so with `follow=true` any page
with elements counts as full. It is a parameter because a released client may read one page with `wait`, and rely on its completeness.

## A list that never ended

A client that read `/v1/blocks?from=` until a page was empty never finished: the proof that a page is current takes about a round, and that round adds a block.
A busy inbox has the same fault.

| Option | Result |
| --- | --- |
| Omit whatever was saved after the request arrived | By reasoning, it never ends either. The omitted block is there when the next request arrives, which then waits for another. |
| Answer a page with elements at once | A client that reads one page would miss a record that its author has seen saved. |
| Skip the wait if the cursor is that of the last answer | The same, for a client that polls. |
| Omit the later elements only if that leaves the page empty | Chosen. |

A block was saved after the request if its round began later. The node bounds the ledger time of the request from two groups' answers to a later submission, so a stopped
local clock or one dishonest group can only make the page longer. That proof fails for a block that was in flight when the request arrived, and the wait can end in exactly
that phase every time. A last page with elements therefore also waits for the block in flight, and the next request arrives between two blocks.

With a record in every round on a local cluster, 16 lists ended after 2 to 4 requests and 1.3 to 3.2 s. If blocks take longer than a round to reach the node, one is
always in flight, and such a client must pass `stale=true` after its first page. Servers would have to state when each block was certified to remove that limit.

## Which reads wait

Claims of absence, last pages, counts, backward pages, outbox lists with `state=saved` or `since` or on a node that does not write, the roster and the refusal of an unknown name wait.
Saved records and full forward pages do not, unless an outbox page follows an unsaved submission, ends after the latest block or has a count.
The wait lasts at least until the block of the node's next submission: 1.1 s on average in 60 searches on a loaded machine with one-second rounds.
