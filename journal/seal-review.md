# Review of sealed records

A language model read `internal/crypto/seal`, package `disclosure` and the record receipts at commit 1436264 against docs/records.md. It had
written none of that code. This is not a human or external audit. The same model then wrote the fixes, including
[the second pack format](pack-proofs.md), which [a second model](#second-review) reviewed.

The adversaries were a dishonest author, a co-recipient, the holder of a receipt or a disclosure, and the holder of a retired key file.

## Faults fixed

The three leaks of packs and [the retired signing key](retired-member-keys.md) were known before. The review added these.

| Fault | Fix | Test |
| --- | --- | --- |
| The receipt of a large single record linked up to 80 entries too | It lists one, or two if the first is not in the last block | `TestProofsLinkNoFurtherEntry` |
| Every packed receipt showed the record count and the record's index | A padded tree | `TestProofOfOneEntryShowsNothingOfThePack` |
| A packed disclosure showed the request tag, from which a retired key file confirms the recipients and the idempotency key | It shows a salt that needs the current secret | `TestRetiredSecretDoesNotDeterminePackedID` |

The new format had three traps of its own.

- An author who picks the pack key zero would make the verifier open the pack layer, find an incomplete chain, and refuse a true disclosure. The verifier opens only the entry layer.
- An author could sign or commit wrongly in just the entry that it sends last. Recipients check all entries (`TestPackWithOneUnprovableEntryIsRefused`).
- An author can give two request tags one ID. A second record under that ID would spoil every disclosure that covers it, so archives drop it (`TestSecondRecordWithOneIDIsDropped`).

## Checked without a finding

- Every cipher key depends on the one-time key, which depends on every input of the plaintext. The zero nonce is safe, also after a lost disk.
- All keys of 128 bits are used with a binding, so an attack on many entries at once gains nothing.
- The MAC commits to its key, so all recipients and verifiers of an entry get one plaintext.
- The signature covers the ledger, all one-time keys and all slots. A recipient cannot readdress a record, or move it to another ledger.
- Small-order and negated one-time keys, and points of the twist, open nothing. The batch inversion has no zero denominator.
- Every length is checked before it indexes, and decompression stops at its limit.

## Not fixed

- The disclosure of a single record shows its request tag. Somebody who also holds the author's retired key file, and guesses the idempotency key,
  confirms the recipients. A single record has no layer that a disclosure leaves closed; packing it closes this.
- Anybody can add an unrelated later entry to a single record's receipt, and so postdate it. The first entry and its block stay in the file, and a disclosure proves the true time.
- Anybody who has seen a packed receipt can commit to its ID again, and obtain a receipt with a later time. Nobody can obtain an earlier one.

## Second review

Another language model, which had written none of it, read the second pack format, its proofs, and the packing of queued single records at
commit 8a3c30e. It then repeated the reported faults of both releases on `meridian dev`, most with a variant. It wrote the following fixes,
and nobody else has reviewed those.

| Fault | Found by | Fix | Test |
| --- | --- | --- | --- |
| A pack's ID key was a function of its list of recipients. Each recipient could therefore group its records by their other recipients, and notice a blind copy | Reading | One key for each submission | `TestSeparateSubmissionsShareNoIDKey` |
| A copy of a data directory stood down, took over, and delivered a record that the first node had cancelled with 200. It had verified its queue only once, at its start | Reading, then real processes | Standing down reopens the gap and the barrier | `TestCopyThatTakesOverSendsNothingThatTheFirstNodeCancelledOrPacked` |
| An idle member that was killed reported a lost outbox for ever | A variant that passed when it should not have | [Other signs](incomplete-answers.md#detecting-a-lost-outbox) | `TestOutboxWithoutALogIsLostOnlyIfTheMemberRanWithAnotherDisk` |
| An unopenable `sent` blocked every keyed record and its cancellation | Known | The writer scans its gaps itself, and waits only if they hold a record that the outbox lacks | `TestKeyedRecordsWaitForAnUnopenableArchiveOnlyIfTheOutboxLacksARecord` |
| A member that had never posted and stopped cleanly in a pause could not confirm a cancellation | Real processes | A clean stop stores the height also for an unused outbox | `TestCancellationInAPauseAfterACleanStopWithAnUnusedOutbox` |

### What a disclosure proves

An author can prove a record that no recipient got, and can prove an earlier time than the inbox shows. The second format adds nothing to
that: with the first, it could seal the same ID to itself beforehand. A recipient gains one power, which is to date a record to an earlier entry
of its pack. That is 11 rounds for a full pack, and more across an outage. Nobody can date a body before the author's signed commitment to it.
Letting only the last entry prove would cost every pack a further round, because that entry would have to wait for all others. We kept the format, and
`verify` now says that a disclosure does not prove a delivery.

### Checked without a finding

- Reusing a signed entry under another key changes its commitment unpredictably. Matching a chosen root takes about 2^128 hashes.
- A receipt's salt belongs to one entry, so its root identifies no other entry of the pack.
- A merge takes only scanned, released requests with no entry in flight or saved. It is one transaction with a fresh nonce, and keeps the debts.
- Each merged record has its own DEFLATE stream, and the archive finds either form by its request ID after a restore.
- A second node can take the key over if the first is overdue in the round in which the second starts. We found no way in which that saves an entry twice:
  a share needs one process in all three groups, and a worker's claim of 4 rounds outlasts the attempt window.

### Limits that remain

- A member that is killed as a pause begins cannot confirm the cancellation of a keyed record, since its disk may be an old copy. It answers 409 and never sends the record.
- Eight entries hold five random records of 1,024 bytes. A queue model of 4.3 Poisson arrivals a second gives a p99 of 3.6 s for five a round, and 1.9 s
  for six. Six need 800 bytes of an entry, which has 706 beside its slots, signature and commitment. One run of 100 s, at a load average of 120 on 32 cores,
  gave 4.05 s without an ordering key and 2.91 s with one. In an earlier run, at a load average of up to 430, rounds stopped and over half of the records timed out.
