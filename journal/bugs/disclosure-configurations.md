# `verify` named the wrong configuration, and accepted two branches in one file

**Found by** an independent tester of the clients. Every record of a disclosure was attributed to the configuration of the last one. A record that replaced
server keys had certified, placed before a genuine one, thus appeared as certified by the current keys.

**Cause.** The command used the file's final checkpoint for all records. The verifier never compared a message's transitions with the block of the message before it.

**Fix.** Each record carries its own certification. A change at or below an earlier message's block, or another header of the same height, invalidates the file.

**Tests.** `TestFileWithMessagesOfTwoBranchesIsRefused`, and the expected certifications in `TestAuthorAndRecipientProveEachRecordAfterPruning`. **Cost.** None.
