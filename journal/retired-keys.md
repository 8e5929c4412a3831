# Retired keys

A quorum of retired replica keys could certify a receipt of any height, by omitting the later transitions.

| Option | Result |
| --- | --- |
| A verifier type that compares a receipt's transitions with a checkpoint's | The first plan. Disclosures, authorship, stores and catch-up would each have needed their own call |
| The trusted headers travel with the genesis's configuration | Chosen. All verification passes through one function, which checks them |
| Prove each old block by a hash path to the trusted header | It would also protect the period in which the keys were in force, but needs an accumulator in every header, which blocks of version 1 lack |

Comparing transitions was not enough: retired keys could still give a block of their own heights any later round, and so any date.
The check therefore bounds rounds too.

For their own period, only erasure helps. `key rotate` cannot erase, because the old key is needed until the change is saved.
A command alone would be forgotten, so a server rewrites its key files once a block has replaced a key. `key prune` covers
offline copies.

A member's old key file identified its later entries, because rotation kept `entry_secret`. Rotation now replaces it, and
keeps the old secrets only to recognize earlier requests.
