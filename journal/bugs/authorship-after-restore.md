# A restore ended the authorship proofs of sealed records

**Found by** an independent tester of the clients. After a restore and a repetition of both requests, a public entry had its proof, and a record got 410.

**Cause.** A repetition that the archive answers is stored without the seeds of its one-time keys.

**Fix.** The proof seals the repeated request again, with the keys of each period and each entry secret, until that yields the saved entry.

Records with a nonce needed [a second fix](sealing-nonce.md).

**Tests.** `TestRepeatedRequestsRegainTheirOneTimeKeys`. **Cost.** Such a proof seals its pack again.
