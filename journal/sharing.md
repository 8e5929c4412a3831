# Sharing history

**Problem.** A newly admitted surveyor could not be given earlier records. A disclosure file could be mailed, but that is observable, and its records are in no search.

| Option | Verdict |
| --- | --- |
| Send only the entries' keys, and let the recipient read the blocks | 16 bytes an entry. But a new member has no old blocks, fetching them shows what it looks for, and a key opens the whole pack. |
| Post each body again, with its author as a field | Proves nothing. |
| One record for each proof | A proof can exceed a record's size, a share would have many statuses, and proofs of one pack repeat its header. |
| **One document that holds the disclosure** | Chosen. It needs no new format, and the recipient runs the public verifier. |

The share omits every transition, and the recipient verifies it against its own. Its size then does not grow with the roster's history, and retired server keys forge nothing outside their own rounds.

My first version passed the recipient's chain to the public verifier as a trusted checkpoint, which replays every transition twice. With 6,000 members and 200 admissions, scanning a share of one record took 1.04, 1.12 and 1.27 s, and a hostile member
can send four shares a second: it could have stalled any inbox. The scan already has the verified history, so that now keeps what each transition replaced, and rewinds the roster to a proof's block without checking a signature again.
That takes 2.9, 3.8 and 4.3 ms (`BenchmarkScanOfAShare`, alternately on one core of an AMD EPYC).

## In the recipient's archive

Shared records are rows of the inbox with the cursor of the share and their own time, like [held records](record-format.md#order). Searches, links, custody and subscriptions therefore needed no change.
The price is that the archive's longest delay becomes the age of the oldest shared record, so a search by time filters the rows of that period, at 44 bytes each.

The evidence is stored as blobs, and not as entries and headers: a rollback and the recovery of the commit file take each header of the log for a block that the archive has scanned.

- **A sharer must not pre-empt the author.** If the author's own copy were dropped as a repetition, a member could share a record early, wait until it is purged as a flooder, and so suppress it. The author's copy is listed again, and a disclosure skips the shared one.
- Two shares can bring records of one pack. A disclosure may list a pack once, so it joins their claims.
- The scan reads a share unattended. `{},` decodes to 330 bytes, so a message of 4 MB could have needed over 400 MB. It now has at most 65,536 values, and the lists of one pack.
- A share is imported as it is verified. All or nothing would need a second pass, and each record before a false one is proved anyway.

| Share, on `meridian dev`, one run each | Disclosure | `share --wait` |
| --- | --- | --- |
| One container's 20 DCSA events, from a list of 2,000 | 54 KB | 6.0 s |
| 20 events that were posted one by one | 93 KB | 10.0 s |
| The whole list | 3.9 MB | Queued after 1.2 s; a quarter was saved after 57 s |

What stands in the way: a proof is mostly hashes and signatures, which do not compress.
