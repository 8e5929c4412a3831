# Review of runs, public frames, vector kernels and the cold archive

A language model that had written none of this code read the changes from b02b658 to c4dc2e4 in five areas, for leaks, lost data and wrong answers.
This is not a human or external audit. It was short, and ran one experiment; every other statement comes from reading. It changed no code.

It found no way to learn an entry's author, no reused key and no second vote.

## Findings

All were open at c4dc2e4.

| Finding | Scenario | Smallest fix |
| --- | --- | --- |
| **An attacker on the path learns an entry's payload length** | `DecryptEntry` ignores the padding. The attacker flips a byte of a [public frame](public-frames.md#content-outside-tls) and repairs the checksum. The member accepts the block if that byte is padding, and otherwise visibly leaves its worker. Against `DecryptEntries`, a binary search found the lengths 1, 137, 1,000 and 1,024 in 10 or 11 probes. Each probe needs one member's connection. Sealed entries and decoys have the full length, so this concerns public entries | Refuse padding that is not zero, as replicas do. The same probe then still shows which attempts a block drops |
| **A replica of another branch overwrites a shared archive** | [`ensureObject`](../internal/storage/cold/keeper.go) replaces an object that contradicts the replica's window, even if its certificates are valid. After a fork, a replica on the losing branch can thus replace blocks that its group has pruned. Once they are below the window, a read accepts the wrong blocks, and only a check of the whole chain notices. The other groups' archives keep their copies | Give "certified, but with another hash" its own error, and then raise the alarm instead of writing |
| **A checkpoint at the tip keeps a new replica from voting** | [`applyResponse`](../internal/server/chain.go) accepts a checkpoint of any depth, and the replica needs 256 blocks after it. If a faulty peer sends its tip, and the group needs this replica for a quorum, those blocks never come. An honest peer sends a depth of 320, and a dishonest server can already stop the ledger | Fetch the 256 blocks below the tip when the store lacks them |

The first two have since been fixed.

Two smaller points:

- A pack without records, which only fills a hole in a run, [passes the hold rule at once](../internal/member/private/writer/select.go), since it needs no token.
  It still needs a usable write, and a run has no more holes than it had unsaved packs.
- The scrub reads one random object a minute, and the listing checks only names. Silent damage to an old object can stay unnoticed for longer than the ledger has
  run, unless the operator runs `store check`.

## What held

| Area | Checked |
| --- | --- |
| Public frames | One call sets `IsPublic`, and only for a candidate's encrypted entries. Plain blocks, catch-up and the cipher keys pass through TLS. The stripe header is in the first, authenticated record. Stripes lack the ephemeral keys, so retired group keys do not open recorded stripes. The public half judges a forged stripe, so the reaction does not depend on the outbox |
| Sealed format 3 | Each sealing draws a nonce. The pack's seed also covers the contents, the note, the author's key and each recipient's key and order, so a restored random state repeats a key only with an equal plaintext. Data, signature, note and tags have separate keys. Each order has its recipient's mask, and unused slots and orders are random. A co-recipient knows the entry key, but the signature covers the ciphertext |
| Decompressor | Sizes are checked against the budget before any allocation, and the cost after every 512 bytes. All table indices stay in range for any input. Copying the model for each stream is not charged, but a stream needs a salt of 16 bytes, so an entry has about 40 at most |
| Writer | The planner selects no more entries than the usable writes, and reaches the network only through the mailbox. Records in new packs, also those that fill holes, need tokens of the hold rule. Repacking replaces the offer atomically |
| Block, purge, webhooks | They belong to the private half. The purge yields to the gate for each item. A webhook reads only received records, resolves no name for a loopback host, and uses no proxy or redirect. `allow_remote_webhooks` shows receptions, as documented |
| Vector kernels | We derived the bound again: with a product of magnitudes of 12, the largest column is 1,872 x 2^40 units, below 2^51. Doubling reaches exactly that product. Values that are not zero lie between about 2^-251 and 2^570, so none is subnormal. Secrets select by masks and permutations, never by address or branch. A point of small order does not spoil the shared inversion |
| Cold archive | The prune limit starts at 0 in each process, and rises only after an object was read and verified |
| `Replica.SkipTo` | It keeps the stored consensus state, and restarts recovery with a new nonce. Recovery cannot end while that state is above the next height |

## Not covered

The writer's recovery, cancellation and outbox files; the inbox's ordering of runs; the hold rule's own changes; the machine code of the kernels;
and whether floating-point instructions take constant time on any given processor, which we assumed for normal numbers and zero.
