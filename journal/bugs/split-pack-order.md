# Cancellations misordered the rest of a batch

**Found by** an independent tester of the clients. After two records of a queued batch of 70 were cancelled, later records were saved before earlier ones.

**Cause.** Without the first cancelled record, the others compressed less and needed two packs, which inherit one `Order`. The queue broke that tie by the
request's number. The second cancellation replaced the first pack, which thus got the higher number. A key rotation could do the same.

**Fix.** The tie is broken by the sequence number of the first submission, which no replacement changes. That number alone would be wrong, because a batch
groups its items by recipients.

**Test.** `TestCancellationsKeepTheOrderOfASplitPack`. **Cost.** 8 bytes of memory per queued request.
