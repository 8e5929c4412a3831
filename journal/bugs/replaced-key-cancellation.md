# A newly generated key undid cancellations

**Found by** an independent tester of the clients. After the key file was replaced, a restored outbox sent a cancelled record and confirmed the
cancellation of saved ones. An intact outbox sent a record whose cancellation was unconfirmed.

**Cause.** Tombstones and sent records are found only with the entry secret. Only new requests were checked against the time of its loss.

**Fix.** `decidePast` applies the same horizons to every request, at intake, before sending and before confirming a cancellation. The gap of a
start stays open until the roster has the new key, because the previous key can write until then.

**Test.** `TestReplacedKeyFileLeavesStoredRequestsUnverifiable`, `TestUnconfirmedCancellationSurvivesAKeyChange`.

**Cost.** Requests that are queued when a node stops for the replacement become `unverifiable`: its outbox looks like a backup. `key rotate` is not affected.
