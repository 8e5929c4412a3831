# A restore ended the authorship proofs of sealed records

**Found by** an independent tester of the clients. After a restore and a repetition of both requests, a public entry had its proof, and a record got 410.

**Cause.** A repetition that the archive answers is stored without the seeds of its one-time keys.

**Fix.** The proof seals the repeated request again, with the keys of each period and each entry secret, until that yields the saved entry.

**Still open.** Merged packs, records that were sealed again and some after a pruned gap have a random nonce that only the lost outbox knew, so nothing
can derive their keys. Future entries could take their keys from the entry secret and a value in their payload, which changes the sealing.

**Tests.** `TestRepeatedRequestsRegainTheirOneTimeKeys`, `TestKnownIssueMergedRecordsLoseTheirOneTimeKeysInARestore`. **Cost.** Such a proof seals its pack again.
