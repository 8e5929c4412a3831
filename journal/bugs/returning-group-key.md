# A change could bring back an erased group key

**Found by** an independent tester of the operator's tools. `--update` accepted the public file of a retired group key. No replica has its secret, so no later
round could have been decrypted.

**Cause.** A change was reviewed against the current configuration alone.

**Fix.** The review refuses a group key or an operator key that the chain has had before, also with `--allow-pause`. The ledger's own rules are unchanged, since
released chains must stay valid.

**Test.** `TestRetiredKeyCannotReturn`. **Cost.** Undoing a rotation needs a new key.
