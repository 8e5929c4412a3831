# Repeats and cancellations when the outbox may be old

## Problem

A node cannot tell downtime from a restored backup. One type with 100 methods handled that doubt in several places, which disagreed:

- A stated time after the start skipped the scan. A copied file had a new modification time, so identical entries were saved twice.
- Only requests that were loaded from disk looked for a tombstone. A repeated request was delivered although it had been cancelled.
- A status came from the outbox, and a list from the archive too. For some seconds a record was both queued and saved.
- In a pause, a restarted node never passes its barrier. It refused cancellations, and sent the record afterwards.

## Decisions

The writer is split by job. The tracker alone builds a status, and looks an unresolved request up in the archive and among the tombstones itself.

A record that skips the scan gets a nonce. A nonce on every record was rejected, because a single record's ID would then change after a lost
disk. A public entry always waits, since its payload links it anyway.

A tombstone derives from the idempotency key and the body. The ID, which it used before, changes with a recipient's key and with packing.

For a cancellation in a pause there were three options:

| Option | Result |
| --- | --- |
| Answer 200 if the outbox shows no attempt | Wrong after a restore or a power loss: the last round before the pause may be certified after it |
| Refuse until the barrier | The record is delivered against the clerk's will |
| **Prove it where possible; otherwise stop all attempts and answer 503** | Never wrong, and the node never sends it |

A caught-up node now answers 409 in place of that 503, since the API promises 200 or 409. It still stores the cancellation.

The proof is one stored number. A process whose attempt window closes, or that stops cleanly, records the tip's height. While
the ledger stays at that height, no process can have made a further attempt. The unconfirmed case needs no new state: the queued tombstone is the stored intent. In return, a
tombstone no longer proves that its record is unsaved, so the archive is read first, and a record that may be in pruned blocks becomes `unverifiable`.

On `meridian dev`, three members were restarted in a pause and cancelled 13 records. With one group down, 11 got 200; the two with 503 had
idempotency keys, at the member that was killed together with the replicas. With no quorum in any group, the six without a key got 200. In both
runs all 13 ended as `cancelled`. Before, 12 were refused at submission and the other one was delivered.
