# Review of round protocol 4: authorship and integrity

A language model that wrote none of the code reviewed commit b41d29f in about 20 minutes. This is no human audit and no proof. [Another review](protocol-4-review-count.md) covers the count.

The question: can one or two deviating groups, with members and a network observer, learn who wrote an entry, or whether a member wrote in a round? The same was asked of [staged upgrades](staged-upgrades.md).

**Verdict: ship with the fixes of findings 1 and 2, which are made.** I found no way to decrypt an undecided attempt, to tag a member's attempts, or to save its entry again.

## Method

I read `crypto/attempt`, `protocol/{combine,submission,delivery}` except the preparation of decoys, `protocol/{keys,audit}.go`, and `upgrade`. Of the servers I read the aggregator's keys, bundles, audit and sessions, the worker's keys, lists
and verdicts, and the replica's path from a candidate to its block. Of the member I read the path from a key frame through the mailbox and the writer to the late part, and every pause of its private process.
For each input I asked who can choose its value and its time.

Both breaks have one cause. The public half cannot ask whether the writer has run, since the answer could depend on the outbox. So whoever can pause the writer gets a share that is accepted and
certainly empty. The member counts as a participant, and no alarm says that the anonymity set has shrunk. **Every new pause of the private process needs this check.**

## Findings

### 1. A forged refusal muted any member that had staged an upgrade (fixed)

1. A server, or anybody on the path, answers one dial with the TLS alert for another protocol.
2. The member starts a probe, which pauses its private process. After three failures that lasts 16 s of every 48.
3. Its public half keeps sending shares. Done to all members but one, every real entry of those rounds is that member's.

One server sufficed, for as long as operators wait between staging and the change. A member now probes only outside its attempt window, where its shares are empty anyway, and ends the probe within
about 5 ms once a header reopens the window. A member that misses the last block therefore switches a few seconds later. Tests: `TestRefusalDoesNotPauseAMemberThatCanWrite`, `TestProbeEndsWhenTheMemberCanWriteAgain`.

### 2. A key that changed during a dial muted the member (fixed)

A member fixes its keys 125 ms before the take, so that the writer can encrypt again. But a dial pauses the writer for 150 ms, and a group can force one and stall its handshake.
It sends a wrong key first, and the right one within that pause. The offer then has the wrong key, and the share names the right one. This needs the member's maintenance instant
about 150 ms before its take, which holds for roughly a tenth of the members (calculated). A group may move the take of others by delaying its replies.

| Fix | Result |
| --- | --- |
| A margin that is 165 ms longer | Rejected: every failover pays, up to a third void round for far members |
| Name the previous keys | Rejected: a wrong, a right and a wrong key within one pause mute the member again |
| Name no keys if dials have left the writer no 77 ms since the change (chosen) | The member is told of a miss. It costs a round only where a late change and a dial coincide |

The rule reads only dial times and frames. Test: `TestKeyChangeDuringADialPauseIsAMiss`, with a removal in `test/defences`. It checks the public half's decision, not the pause of a real process.

### 3. Two limits that the threat model lacked (now stated)

- A resumed memory snapshot of an aggregator holds unretired keys for up to 24 rounds. Two groups, which control ledger time, can then open a second table under one key.
- Beyond its attempt window a member sends empty shares and still counts, because a paused ledger must restart with them. Whoever delays all of a member's headers for that long mutes it.
  That is older than protocol 4. I did not test whether the member's timeouts end its connections first. Counting such members separately in the header would show it.

### 4. Smaller points

- Frames of keys carry no signature, and a miss for other keys blames the worker that reports it. One group can so drive a member off honest workers of the others. The member's alarm `excluded` shows that.
- The probe gets the whole key file, and needs only the signing keys. The same executable is about to replace the node.

## What held

| Attack | Why it fails |
| --- | --- |
| Other keys or another digest for some members, whatever the member's vote yields | The audit digest covers the keys' digest. An honest aggregator counts only lists whose digest covers its own key, so such a member is absent from the table |
| Two aggregators, a restart, an old disk, a clock step, a new round duration or protocol | Each has another nonce or configuration hash. A key is retired before the first opening, and a removed one never returns |
| One submission in two tables | It names one digest, and so one aggregator of the honest group. A worker obeys one verdict |
| Related points or mauling | All sums are committed before the honest one leaves, and the honest aggregator signs only what that table decodes to |
| Shares for something undecided | They are created from the stored decision only. A candidate without a table must have no ciphertexts, and one of an earlier format needs a lock |
| Saving an entry again | The challenge covers the context, the commitment and the payload. A copy under a multiple of the key is another entry |
| Linking a retry | Point, signature, padding and slot are new in each round, and the early content has only ciphertext. Keys of dropped entries are zero |
| A repeated generator | An attempt repeats whole or not at all, and an early part gets one late part |
| A forced switch | It needs a certified change that names the protocol, verified from the node's own tip, and an executable that the operator staged |
| A lost switch | A refusal outside the attempt window starts a probe. A node that stages late switches from its tip |

## Not checked

- No attack ran against real processes, and I measured no packet timing.
- The DPF's privacy against two groups, the vector kernels, the field arithmetic of Elligator, and consensus's rule for locked values.
- The summing of tables among workers, and the FIFO rule's wiring, which was not written yet.
- Whether a hostile sender's records can delay a recipient's writer past a take.
