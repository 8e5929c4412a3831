# A replica that became a worker with the same key could never start

**Found by** an independent tester of the operator's tools. The change was saved, and the worker then exited because "the configuration names this server as a replica".

**Cause.** A worker stores nothing, so it checks its settings against the genesis, where its key has the old role. That check is what catches a replica without `data_dir`.

**Fix.** The review of a change refuses a key that has had the other role. A server that is already in this state needs a change to a new key.

**Test.** `TestServerNeedsANewKeyForAnotherRole`. **Cost.** A change of role needs a new key.
